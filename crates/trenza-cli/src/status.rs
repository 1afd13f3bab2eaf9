//! Presents a [`Status`] as a text report, as metrics and as the fleet page.

mod certificates;
pub mod command;
pub mod events;
pub mod http;
mod metrics;
mod text;

pub use self::certificates::describe_expiry;
