//! The order in which a listener's connections open their streams (journal/service-queue.md).
//!
//! Invariant: a position's turn comes once every earlier one has been dropped. The runtime would
//! wake the connections that wait for one route in a random order.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::{Arc, Mutex};
use std::task::{Poll, Waker};

type Wakers = Arc<Mutex<BTreeMap<u64, Option<Waker>>>>;

#[derive(Default)]
pub struct OpenOrder {
    wakers: Wakers,
    next_index: u64,
}

/// Drop it once the connection has its stream.
pub struct OpenPosition {
    wakers: Wakers,
    index: u64,
}

impl OpenOrder {
    pub fn take_position(&mut self) -> OpenPosition {
        self.next_index += 1;
        self.insert_position(self.next_index)
    }

    /// For a caller that numbers the positions itself. No other one may have `index`.
    pub fn insert_position(&self, index: u64) -> OpenPosition {
        let wakers = Arc::clone(&self.wakers);
        wakers.lock().unwrap().insert(index, None);
        OpenPosition { wakers, index }
    }

    pub fn is_empty(&self) -> bool {
        self.wakers.lock().unwrap().is_empty()
    }
}

impl OpenPosition {
    pub fn index(&self) -> u64 {
        self.index
    }

    pub fn wait_for_turn(&self) -> impl Future<Output = ()> {
        poll_fn(|context| {
            let mut wakers = self.wakers.lock().unwrap();
            if wakers.keys().next() == Some(&self.index) {
                return Poll::Ready(());
            }
            wakers.insert(self.index, Some(context.waker().clone()));
            Poll::Pending
        })
    }
}

impl Drop for OpenPosition {
    fn drop(&mut self) {
        let mut wakers = self.wakers.lock().unwrap();
        wakers.remove(&self.index);
        if let Some(waker) = wakers.values_mut().next().and_then(Option::take) {
            waker.wake();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn turns_follow_the_positions_although_some_are_dropped_early() {
        let (mut order, indexes) = (OpenOrder::default(), Arc::new(Mutex::new(Vec::new())));
        let positions = Vec::from_iter((0..9).map(|index| (index, order.take_position())));
        let tasks = positions.into_iter().rev().map(|(index, position)| {
            let indexes = Arc::clone(&indexes);
            tokio::spawn(async move {
                if index % 3 != 1 {
                    position.wait_for_turn().await;
                    indexes.lock().unwrap().push(index);
                }
            })
        });
        futures_util::future::join_all(tasks).await;
        assert_eq!(*indexes.lock().unwrap(), [0, 2, 3, 5, 6, 8]);
    }
}
