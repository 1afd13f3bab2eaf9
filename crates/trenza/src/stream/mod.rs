//! The application's handles of streams.

mod open;
mod receipts;
mod receive;
mod send;

pub use receipts::{ReceiptReader, ReceiptSender};
pub use receive::{ReadExactError, ReadToEndError, RecvStream};
pub use send::SendStream;
