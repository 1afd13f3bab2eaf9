//! Waking a reader once for several packets, like TCP's PSH flag.
//!
//! A STREAM frame without a Length field fills its packet. Our senders never end their buffered data
//! with one, so it announces more. See `journal/worker-batching.md`.

use super::{StreamEvent, Streams};
use crate::wire::StreamFrame;

impl Streams {
    /// Records whether the reader should get `frame`, which has been handled, without delay.
    pub fn update_urgency(&mut self, frame: StreamFrame<'_>, has_length: bool) {
        let StreamFrame::Data {
            id,
            offset,
            data,
            fin,
        } = frame
        else {
            return self.release_events();
        };
        let Some(stream) = self.table.streams.get_mut(&id) else {
            return;
        };
        let half = &mut stream.receive;
        if has_length || fin {
            half.push_offset = half.push_offset.max(offset + data.len() as u64);
        }
        // A full packet may fill the gap before such a frame.
        self.has_urgent_event |= half.is_size_known || half.push_offset > half.buffer.read_offset();
    }

    /// Ends the deferral of the events so far.
    pub fn release_events(&mut self) {
        self.has_urgent_event = true;
    }

    /// Whether [`Streams::poll_event`] would return one.
    pub fn has_events(&self) -> bool {
        !self.events.is_empty()
    }

    /// Whether every event only concerns data of which more is on its way.
    pub fn can_defer_events(&self) -> bool {
        !self.has_urgent_event
            && self.has_events()
            && self
                .events
                .iter()
                .all(|event| matches!(event, StreamEvent::Opened(_) | StreamEvent::Readable(_)))
    }
}
