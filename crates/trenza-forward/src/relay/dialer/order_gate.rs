//! Restores the order of a vehicle's backlog, whose streams can arrive in any order (journal/order-of-a-backlog.md).
//!
//! Invariant: a stream passes after each earlier one of its chain, unless that has not arrived within
//! [`ARRIVAL_TIMEOUT`]. Once one has been refused, no later one passes.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::sync::Mutex;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::timeout;
use trenza_wire::protocol::OrderTicket;

/// The client of an earlier stream may have aborted it on its way.
const ARRIVAL_TIMEOUT: Duration = Duration::from_secs(5);
/// A forward has one chain at a time. Beyond this number, the least recently used one is forgotten.
const MAX_CHAIN_COUNT: usize = 64;

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
struct Chain {
    next_index: u64,
    first_refused_index: u64,
}

/// The chains of one vehicle.
#[derive(Default)]
pub struct OrderGate(Mutex<VecDeque<(u32, watch::Sender<Chain>)>>);

/// What a connector's next program must know of an [`OrderGate`]. A change needs a new version of its format.
#[derive(Debug, Deserialize, Serialize)]
pub struct OrderSnapshot(Vec<(u32, Chain)>);

impl OrderGate {
    /// `tickets` are those of the streams without a connection, which will wait for their turn again. The
    /// ones that have passed get the indices just before the chain's next, so that they wait for no other.
    pub fn take_snapshot(&self, mut tickets: Vec<&mut OrderTicket>) -> Option<OrderSnapshot> {
        let chains = self.0.lock().unwrap();
        let mut chains = Vec::from_iter(chains.iter().map(|(id, each)| (*id, *each.borrow())));
        tickets.sort_by_key(|ticket| Reverse(ticket.index));
        for ticket in tickets {
            if let Some((_, chain)) = chains.iter_mut().find(|(id, _)| *id == ticket.chain)
                && ticket.index < chain.next_index
            {
                chain.next_index -= 1;
                // It has passed before that refusal, which must not apply to it now.
                if ticket.index < chain.first_refused_index {
                    chain.next_index = chain.next_index.min(chain.first_refused_index - 1);
                }
                ticket.index = chain.next_index;
            }
        }
        (!chains.is_empty()).then_some(OrderSnapshot(chains))
    }

    pub fn restore_snapshot(&self, snapshot: OrderSnapshot) {
        let chains = snapshot.0.into_iter();
        *self.0.lock().unwrap() = chains
            .map(|(id, each)| (id, watch::Sender::new(each)))
            .collect();
    }

    /// Returns false if an earlier stream has been refused. Otherwise the caller must join the service's
    /// queue before it yields.
    pub async fn wait_for_turn(&self, ticket: OrderTicket) -> bool {
        let (chain, index) = (self.find_chain(ticket.chain), ticket.index);
        let mut changes = chain.subscribe();
        let is_due = |each: &Chain| each.next_index >= index || each.first_refused_index < index;
        drop(timeout(ARRIVAL_TIMEOUT, changes.wait_for(is_due)).await);
        chain.send_modify(|each| each.next_index = each.next_index.max(index.saturating_add(1)));
        chain.borrow().first_refused_index > index
    }

    /// The agent will send the stream of `ticket` again, and those that follow it.
    pub fn record_refusal(&self, ticket: OrderTicket) {
        self.find_chain(ticket.chain).send_modify(|each| {
            each.first_refused_index = each.first_refused_index.min(ticket.index);
        });
    }

    fn find_chain(&self, id: u32) -> watch::Sender<Chain> {
        let mut chains = self.0.lock().unwrap();
        let position = chains.iter().position(|(other, _)| *other == id);
        let new_chain = Chain {
            next_index: 0,
            first_refused_index: u64::MAX,
        };
        let (_, chain) = (position.and_then(|position| chains.remove(position)))
            .unwrap_or_else(|| (id, watch::Sender::new(new_chain)));
        chains.truncate(MAX_CHAIN_COUNT - 1);
        chains.push_front((id, chain.clone()));
        chain
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use futures_util::future::join_all;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// The streams of two chains arrive in any order, and one of each is refused.
    async fn pass_chains(seed: u64) {
        let (mut random, gate) = (StdRng::seed_from_u64(seed), &OrderGate::default());
        let (passed, refused_index) = (&RefCell::new(Vec::new()), random.random_range(0..30));
        let streams = (0..60).map(|number| {
            let (chain, index) = (number % 2, u64::from(number / 2));
            let delay = Duration::from_millis(random.random_range(0..50));
            async move {
                tokio::time::sleep(delay).await;
                let ticket = OrderTicket { chain, index };
                match gate.wait_for_turn(ticket).await && index != refused_index {
                    true => passed.borrow_mut().push((chain, index)),
                    false => gate.record_refusal(ticket),
                }
            }
        });
        join_all(Vec::from_iter(streams)).await;
        let mut passed = passed.take();
        passed.sort_by_key(|(chain, _)| *chain);
        let expected = (0..2).flat_map(|chain| (0..refused_index).map(move |index| (chain, index)));
        assert_eq!(passed, Vec::from_iter(expected), "seed {seed}");
    }

    #[tokio::test]
    async fn streams_pass_in_order_until_the_first_refusal() {
        join_all((0..100).map(pass_chains)).await;
    }

    /// Of 30 streams, a random number have passed, and some of those have no connection yet.
    #[tokio::test]
    async fn a_restored_gate_passes_the_remaining_streams_in_order_without_a_timeout() {
        for seed in 0..100 {
            let (mut random, gate) = (StdRng::seed_from_u64(seed), OrderGate::default());
            let (passed_count, mut tickets) = (random.random_range(1..=30), Vec::new());
            for index in 0..30 {
                let ticket = OrderTicket { chain: 1, index };
                assert!(index >= passed_count || gate.wait_for_turn(ticket).await);
                if index >= passed_count || random.random() {
                    tickets.push(ticket);
                }
            }
            let (restored, passed) = (&OrderGate::default(), &RefCell::new(Vec::new()));
            restored.restore_snapshot(gate.take_snapshot(tickets.iter_mut().collect()).unwrap());
            let streams = (tickets.iter().enumerate().rev()).map(|(position, ticket)| async move {
                assert!(restored.wait_for_turn(*ticket).await);
                passed.borrow_mut().push(position);
            });
            let result = timeout(ARRIVAL_TIMEOUT - Duration::from_secs(1), join_all(streams)).await;
            assert!(result.is_ok() && passed.borrow().is_sorted(), "seed {seed}");
        }
    }

    #[tokio::test]
    async fn a_stream_passes_although_an_earlier_one_never_arrives() {
        let ticket = OrderTicket { chain: 0, index: 1 };
        assert!(OrderGate::default().wait_for_turn(ticket).await);
    }
}
