//! The application's handles of streams.

mod receipts;
mod receive;
mod send;
mod sink;

pub use receipts::{ReceiptReader, ReceiptSender};
pub(crate) use receive::with_shared_buffer;
pub use receive::{ReadExactError, ReadToEndError, RecvStream};
pub use send::SendStream;
pub use sink::StreamSink;
