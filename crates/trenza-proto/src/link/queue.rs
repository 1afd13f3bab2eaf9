//! The connections that wait for a link's pacer, by class.

use std::collections::VecDeque;

use crate::{Class, ConnectionHandle};

/// A waiting class earns one byte for this many that higher classes send: over 5% of the link even
/// while three classes wait.
const SHARE_DIVISOR: u32 = 16;
/// Credit with which a class is served out of turn.
const CREDIT_THRESHOLD: u32 = 1200;

#[derive(Clone, Debug, Default)]
struct ClassQueue {
    /// Each connection with the bytes that it had waiting when it joined.
    waiters: VecDeque<(ConnectionHandle, u32)>,
    backlog: u64,
    credit: u32,
}

/// Strict priority between classes, with a minimum share for each, and round robin within one.
#[derive(Clone, Debug, Default)]
pub(crate) struct SendQueue([ClassQueue; 4]);

impl SendQueue {
    pub(crate) fn push(&mut self, class: Class, connection: ConnectionHandle, backlog: u64) {
        let backlog = u32::try_from(backlog).unwrap_or(u32::MAX);
        let queue = &mut self.0[class.index()];
        queue.waiters.push_back((connection, backlog));
        queue.backlog += u64::from(backlog);
    }

    /// The class whose turn it is.
    pub(crate) fn next_class(&self) -> Option<Class> {
        let mut waiting = Class::ALL
            .into_iter()
            .filter(|class| self.waiter_count(*class) > 0);
        let first = waiting.next()?;
        Some(
            waiting
                .find(|class| self.0[class.index()].credit >= CREDIT_THRESHOLD)
                .unwrap_or(first),
        )
    }

    pub(crate) fn pop(&mut self, class: Class) -> Option<ConnectionHandle> {
        let queue = &mut self.0[class.index()];
        let (connection, backlog) = queue.waiters.pop_front()?;
        queue.backlog -= u64::from(backlog);
        Some(connection)
    }

    pub(crate) fn on_sent(&mut self, class: Class, length: usize) {
        let length = length as u32;
        let (served, lower) = self.0[class.index()..].split_at_mut(1);
        served[0].credit = served[0].credit.saturating_sub(length);
        for queue in lower.iter_mut().filter(|queue| !queue.waiters.is_empty()) {
            queue.credit += length.div_ceil(SHARE_DIVISOR);
        }
    }

    pub(crate) fn waiter_count(&self, class: Class) -> usize {
        self.0[class.index()].waiters.len()
    }

    /// Bytes that wait with a higher priority than `class`.
    pub(crate) fn backlog_above(&self, class: Class) -> u64 {
        self.0[..class.index()]
            .iter()
            .map(|queue| queue.backlog)
            .sum()
    }
}
