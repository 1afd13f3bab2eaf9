//! Queues of unreliable datagrams (RFC 9221).

use std::collections::VecDeque;

use bytes::Bytes;
use thiserror::Error;

use crate::wire::{Frame, Writer, varint_length};
use crate::{Class, ClassSet, ConnectionError, Instant};

/// Bytes that a queued datagram counts beyond its length, so that empty ones are limited too.
const ENTRY_OVERHEAD: usize = 64;

/// Why a datagram was not queued.
#[derive(Clone, Debug, Eq, Error, PartialEq)]
#[non_exhaustive]
pub enum SendDatagramError {
    /// The peer did not offer the DATAGRAM extension.
    #[error("the peer does not accept datagrams")]
    Unsupported,
    /// The datagram does not fit in one packet.
    #[error("datagram length {length} exceeds the limit of {limit} bytes")]
    TooLarge {
        /// Length of the datagram.
        length: usize,
        /// Largest length that can be sent now.
        limit: usize,
    },
    /// The connection has ended.
    #[error(transparent)]
    Connection(#[from] ConnectionError),
}

/// Datagrams with their deadlines, oldest first.
#[derive(Debug, Default)]
struct Queue {
    entries: VecDeque<(Bytes, Instant)>,
    byte_count: usize,
}

impl Queue {
    fn push(&mut self, data: Bytes, deadline: Instant) {
        self.byte_count += data.len();
        self.entries.push_back((data, deadline));
    }

    fn pop(&mut self) -> Option<Bytes> {
        let (data, _) = self.entries.pop_front()?;
        self.byte_count -= data.len();
        if self.entries.is_empty() {
            self.entries = VecDeque::new();
        }
        Some(data)
    }

    fn memory_usage(&self) -> usize {
        self.byte_count + self.entries.len() * ENTRY_OVERHEAD
    }
}

/// A connection's datagrams in both directions.
#[derive(Debug, Default)]
pub struct Datagrams {
    /// By class. Absent until the first use, since most connections have none.
    outgoing: Option<Box<[Queue; Class::ALL.len()]>>,
    incoming: Option<Box<Queue>>,
}

impl Datagrams {
    /// Queues `data`. Beyond `limit` bytes, the oldest datagrams of the lowest class are dropped.
    pub fn queue(&mut self, data: Bytes, class: Class, deadline: Instant, limit: usize) {
        let outgoing = self.outgoing.get_or_insert_default();
        outgoing[class.index()].push(data, deadline);
        while outgoing.iter().map(Queue::memory_usage).sum::<usize>() > limit {
            outgoing.iter_mut().rev().find_map(Queue::pop);
        }
    }

    /// The classes that have datagrams to send.
    pub fn pending_classes(&self) -> ClassSet {
        let classes = Class::ALL.into_iter();
        classes.filter(|class| self.backlog(*class) > 0).collect()
    }

    /// Bytes of `class` that wait to be sent, with one for each frame's type.
    pub fn backlog(&self, class: Class) -> u64 {
        self.outgoing.as_ref().map_or(0, |outgoing| {
            let queue = &outgoing[class.index()];
            (queue.byte_count + queue.entries.len()) as u64
        })
    }

    /// Writes the oldest datagram of `class` if it fits, and returns its length.
    ///
    /// Drops datagrams that have expired or whose frame exceeds `max_frame_length`, the room in an
    /// empty packet, since they would block the queue.
    pub fn write_next(
        &mut self,
        now: Instant,
        class: Class,
        writer: &mut Writer<'_>,
        max_frame_length: usize,
    ) -> Option<usize> {
        let queue = &mut self.outgoing.as_mut()?[class.index()];
        loop {
            let (data, deadline) = queue.entries.front()?;
            if *deadline > now {
                if writer.put_frame(&Frame::Datagram(data)) {
                    return queue.pop().map(|data| data.len());
                }
                if 1 + varint_length(data.len() as u64) + data.len() <= max_frame_length {
                    return None;
                }
            }
            queue.pop();
        }
    }

    /// Stores a received datagram, dropping the oldest beyond `limit` bytes. Returns whether the
    /// queue was empty before.
    pub fn on_received(&mut self, data: &[u8], limit: usize) -> bool {
        let incoming = self.incoming.get_or_insert_default();
        let was_empty = incoming.entries.is_empty();
        let data = Bytes::copy_from_slice(data);
        incoming.push(data, Instant::NEVER);
        while incoming.memory_usage() > limit {
            incoming.pop();
        }
        was_empty
    }

    /// Bytes that the received datagrams occupy.
    pub fn received_memory_usage(&self) -> u64 {
        self.incoming.as_deref().map_or(0, Queue::memory_usage) as u64
    }

    /// Removes the oldest received datagram.
    pub fn receive(&mut self) -> Option<Bytes> {
        self.incoming.as_mut()?.pop()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write_length(datagrams: &mut Datagrams, class: Class, room: usize) -> Option<usize> {
        let mut packet = vec![0; room];
        datagrams.write_next(
            Instant::from_nanos(10),
            class,
            &mut Writer::new(&mut packet),
            1200,
        )
    }

    #[test]
    fn expired_and_oversized_datagrams_block_no_queue() {
        let mut datagrams = Datagrams::default();
        for (length, deadline) in [(10, 10), (1400, 11), (1197, 11)] {
            let deadline = Instant::from_nanos(deadline);
            datagrams.queue(vec![0; length].into(), Class::Video, deadline, 10_000);
        }
        assert_eq!(write_length(&mut datagrams, Class::Video, 600), None);
        assert_eq!(write_length(&mut datagrams, Class::Video, 1200), Some(1197));
        assert!(datagrams.pending_classes().is_empty());
    }

    #[test]
    fn overflow_drops_the_oldest_of_the_lowest_class() {
        let mut datagrams = Datagrams::default();
        datagrams.queue(vec![0; 900].into(), Class::Realtime, Instant::NEVER, 2500);
        for length in 1000..1010 {
            datagrams.queue(vec![0; length].into(), Class::Bulk, Instant::NEVER, 2500);
        }
        assert_eq!(
            write_length(&mut datagrams, Class::Realtime, 1200),
            Some(900)
        );
        assert_eq!(write_length(&mut datagrams, Class::Bulk, 1200), Some(1009));
    }

    #[test]
    fn empty_datagrams_count_against_the_limit() {
        let mut datagrams = Datagrams::default();
        for index in 0..1000 {
            assert_eq!(datagrams.on_received(&[], 10 * ENTRY_OVERHEAD), index == 0);
        }
        assert_eq!(std::iter::from_fn(|| datagrams.receive()).count(), 10);
        assert_eq!(datagrams.incoming.unwrap().entries.capacity(), 0);
    }
}
