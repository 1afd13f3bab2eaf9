//! What the daemons do with a certificate server: renewal, and the distribution of revocation lists.
//!
//! Invariant: the server's absence delays only renewals, lists, and for up to 3 s a gateway's start.

mod check;
mod late;
mod lists;
mod relay;
mod renewal;
mod subscription;

pub use self::check::find_warning;
pub use self::lists::{ListInbox, ListSource, receive_lists, send_lists_to_connector};
pub use self::relay::Relay;
pub use self::renewal::Renewer;
