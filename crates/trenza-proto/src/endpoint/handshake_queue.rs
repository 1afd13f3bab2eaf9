//! Initial datagrams that wait for their handshake to start, `realtime` first.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::net::SocketAddr;
use std::time::Duration;

use smallvec::{SmallVec, smallvec};

use crate::keyed_map::{HashKey, KeyedMap};
use crate::wire::ConnectionId;
use crate::{Class, FourTuple, Instant};

/// The length of the client's first destination ID tells the server the class, before any decryption.
const INITIAL_ID_LENGTH: usize = 16;
const REALTIME_ID_LENGTH: usize = 17;
/// Ends the `realtime` ID of a client that has found no gateway since its start. A draining one accepts it.
pub(super) const LAST_RESORT_SUFFIX: [u8; 4] = *b"last";
/// Any client can claim to be `realtime`, so the others get one start after this many.
const MAX_REALTIME_RUN: u32 = 7;
/// Enough for a usual ClientHello. The client sends the rest of a longer one again.
const MAX_DATAGRAMS: usize = 4;
/// After this wait the newest handshake starts first. In order of arrival, each would start just as its
/// client times out.
const MAX_FIFO_WAIT: Duration = Duration::from_millis(1500);
const MAX_WAIT: Duration = Duration::from_secs(3);

pub(super) fn get_initial_id_length(class: Class) -> usize {
    match class {
        Class::Realtime => REALTIME_ID_LENGTH,
        _ => INITIAL_ID_LENGTH,
    }
}

pub(super) fn is_realtime_id(original_destination: &ConnectionId) -> bool {
    original_destination.len() == REALTIME_ID_LENGTH
}

pub(super) fn is_last_resort_id(original_destination: &ConnectionId) -> bool {
    is_realtime_id(original_destination) && original_destination.ends_with(&LAST_RESORT_SUFFIX)
}

type Key = (ConnectionId, SocketAddr);
pub(super) type Datagrams = SmallVec<[(FourTuple, Vec<u8>); 1]>;

/// The datagrams of one handshake leave together. A retransmission that waited by itself would
/// start a second handshake after the first has ended.
pub(super) struct HandshakeQueue {
    datagrams: KeyedMap<Key, Datagrams>,
    datagram_count: usize,
    realtime: VecDeque<(Instant, Key)>,
    others: VecDeque<(Instant, Key)>,
    realtime_run: u32,
}

impl HandshakeQueue {
    pub(super) fn new(hash_key: HashKey) -> Self {
        Self {
            datagrams: KeyedMap::with_hasher(hash_key),
            datagram_count: 0,
            realtime: VecDeque::new(),
            others: VecDeque::new(),
            realtime_run: 0,
        }
    }

    pub(super) fn datagram_count(&self) -> usize {
        self.datagram_count
    }

    pub(super) fn has_realtime(&self) -> bool {
        !self.realtime.is_empty()
    }

    /// Of the handshakes that are not `realtime`.
    pub(super) fn get_longest_wait(&self, now: Instant) -> Duration {
        now - self.others.front().map_or(now, |(time, _)| *time)
    }

    pub(super) fn push(
        &mut self,
        now: Instant,
        route: FourTuple,
        destination: ConnectionId,
        is_realtime: bool,
        datagram: &[u8],
    ) {
        let key = (destination, route.remote);
        match self.datagrams.entry(key) {
            Entry::Occupied(entry) if entry.get().len() == MAX_DATAGRAMS => return,
            Entry::Occupied(entry) => entry.into_mut().push((route, datagram.to_vec())),
            Entry::Vacant(entry) => {
                entry.insert(smallvec![(route, datagram.to_vec())]);
                match is_realtime {
                    true => self.realtime.push_back((now, key)),
                    false => self.others.push_back((now, key)),
                }
            }
        }
        self.datagram_count += 1;
    }

    pub(super) fn pop(&mut self, now: Instant) -> Option<Datagrams> {
        let is_expired = |(time, _): &mut (Instant, Key)| now - *time > MAX_WAIT;
        while let Some((_, key)) = (self.realtime.pop_front_if(is_expired))
            .or_else(|| self.others.pop_front_if(is_expired))
        {
            self.take_datagrams(key);
        }
        let is_realtime_next = !self.realtime.is_empty()
            && (self.realtime_run < MAX_REALTIME_RUN || self.others.is_empty());
        let queue = if is_realtime_next {
            self.realtime_run = MAX_REALTIME_RUN.min(self.realtime_run + 1);
            &mut self.realtime
        } else {
            self.realtime_run = 0;
            &mut self.others
        };
        let oldest = queue.pop_front_if(|(time, _)| now - *time <= MAX_FIFO_WAIT);
        let (_, key) = oldest.or_else(|| queue.pop_back())?;
        self.take_datagrams(key)
    }

    fn take_datagrams(&mut self, key: Key) -> Option<Datagrams> {
        let datagrams = self.datagrams.remove(&key)?;
        self.datagram_count -= datagrams.len();
        Some(datagrams)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::InterfaceId;

    fn push_initial(queue: &mut HandshakeQueue, class: Class, index: u8) {
        let route = FourTuple {
            interface: InterfaceId(0),
            local_ip: None,
            remote: ([127, 0, 0, 1], 1).into(),
        };
        let id = ConnectionId::new(&vec![index; get_initial_id_length(class)]).unwrap();
        queue.push(
            Instant::ZERO + Duration::from_millis(index.into()),
            route,
            id,
            is_realtime_id(&id),
            &[index],
        );
    }

    #[test]
    fn realtime_goes_first_without_starving_the_others() {
        let mut queue = HandshakeQueue::new(HashKey([0; 16]));
        (100..103).for_each(|index| push_initial(&mut queue, Class::Bulk, index));
        (0..9).for_each(|index| push_initial(&mut queue, Class::Realtime, index));
        let order: Vec<u8> =
            std::iter::from_fn(|| Some(queue.pop(Instant::ZERO)?[0].1[0])).collect();
        assert_eq!(order, [0, 1, 2, 3, 4, 5, 6, 100, 7, 8, 101, 102]);
    }

    #[test]
    fn long_queue_starts_the_newest_and_drops_the_expired() {
        let mut queue = HandshakeQueue::new(HashKey([0; 16]));
        (0..5).for_each(|index| push_initial(&mut queue, Class::Standard, index));
        let now = Instant::ZERO + MAX_WAIT + Duration::from_millis(2);
        let order: Vec<u8> = std::iter::from_fn(|| Some(queue.pop(now)?[0].1[0])).collect();
        assert_eq!((order, queue.datagram_count()), (vec![4, 3, 2], 0));
    }

    #[test]
    fn retransmissions_leave_with_the_first_datagram() {
        let mut queue = HandshakeQueue::new(HashKey([0; 16]));
        for index in [1, 2, 1, 1, 1, 1] {
            push_initial(&mut queue, Class::Standard, index);
        }
        assert_eq!(queue.pop(Instant::ZERO).unwrap().len(), MAX_DATAGRAMS);
        assert_eq!(queue.datagram_count(), 1);
    }
}
