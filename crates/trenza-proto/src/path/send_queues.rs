//! Returns the frames of an overdue or lost packet to the components that sent them.

use crate::PathId;
use crate::control::ControlQueue;
use crate::packet_space::SentFrame;
use crate::path::Path;
use crate::stream::{SendBuffer, SentStreamFrame, Streams};

/// A connection's sources of frames, borrowed for one operation.
pub(crate) struct SendQueues<'a> {
    pub(crate) streams: &'a mut Streams,
    pub(crate) control: &'a mut ControlQueue,
    /// The CRYPTO stream of 1-RTT packets, while the TLS session is kept.
    pub(crate) crypto: Option<&'a mut SendBuffer>,
    /// The backup path that mirrors `realtime` data now.
    pub(crate) mirror_path: Option<PathId>,
}

impl SendQueues<'_> {
    /// Makes `frames`, which were sent on `path`, pending again.
    pub(crate) fn requeue_frames(&mut self, path: &mut Path, frames: &[SentFrame]) {
        for frame in frames {
            match *frame {
                SentFrame::Stream(frame) => {
                    self.streams.on_lost(frame);
                    if let SentStreamFrame::Data(chunk) = frame
                        && self.mirror_path == Some(path.id())
                    {
                        self.streams.on_mirrored_lost(chunk);
                    }
                }
                SentFrame::Control(control) => self.control.push(control),
                SentFrame::Crypto { offset, length } => {
                    if let Some(crypto) = &mut self.crypto {
                        crypto.on_lost(offset..offset + u64::from(length));
                    }
                }
                SentFrame::Announcement(_) => path.announcement.on_lost(),
            }
        }
    }
}
