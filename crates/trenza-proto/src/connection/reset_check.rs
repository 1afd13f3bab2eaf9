//! Answering RESET_CHECK, with which a peer that was paused waits for this end's stream resets.
//!
//! An acknowledgment would not show that they have arrived: it bypasses the link's send queue, in
//! which they may wait, and it says nothing about a lost one.

use super::Connection;
use crate::context::EndpointContext;
use crate::control::Control;
use crate::packet::Packet;
use crate::stream::MAX_CHECK_COUNT;

impl Connection {
    pub(super) fn handle_reset_check(
        &mut self,
        context: &EndpointContext,
        path_index: usize,
        token: u32,
    ) {
        self.streams.start_reset_check(token);
        self.queue_reset_answers();
        if let Some(path) = self.paths.get_mut(path_index) {
            path.request_pinned_ack(context.now);
        }
    }

    /// Returns whether a check has finished.
    #[inline]
    pub(super) fn queue_reset_answers(&mut self) -> bool {
        let mut has_finished = false;
        while let Some(token) = self.streams.pop_finished_reset_check() {
            if self.control.list_reset_answers().count() < MAX_CHECK_COUNT {
                self.control.push(Control::ResetCheckDone(token));
            }
            has_finished = true;
        }
        has_finished
    }

    pub(super) fn has_reset_answer(&self) -> bool {
        self.control.list_reset_answers().next().is_some()
    }

    /// They travel with an acknowledgment, since all streams of the peer wait for them.
    pub(super) fn write_reset_answers(
        &mut self,
        context: &mut EndpointContext,
        packet: &mut Packet<'_>,
    ) {
        loop {
            let answer = self.control.list_reset_answers().next();
            match answer.filter(|answer| self.write_control_frame(context, *answer, packet)) {
                Some(answer) => self.control.remove(answer),
                None => return,
            }
        }
    }
}
