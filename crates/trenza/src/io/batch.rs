//! Buffers for many datagrams. A message is a run of datagrams of one size between two addresses.

use std::collections::VecDeque;
use std::slice::ChunksMut;
use std::time::SystemTime;

use memmap2::MmapMut;

use super::Addresses;

/// Most datagrams in one sent message (`UDP_MAX_SEGMENTS` of Linux 4.18).
pub const MAX_SEGMENTS: usize = 64;
/// Largest UDP payload over IPv4, which also bounds a segmented message.
const MAX_MESSAGE_LENGTH: usize = 65_507;
/// Holds any coalesced message. Not a power of two, so that slots use different cache sets.
pub(super) const RECEIVE_SLOT_LENGTH: usize = (64 << 10) + 1600;
/// Received bytes that stay in the second-level cache until the application has read them.
const RECEIVE_BATCH_LENGTH: usize = 256 << 10;
const SEND_BUFFER_LENGTH: usize = 256 << 10;
const SEND_MESSAGE_CAPACITY: usize = 128;

/// Where a message lies in its batch's buffer.
#[derive(Clone, Copy, Debug)]
pub(super) struct Message {
    pub addresses: Addresses,
    pub offset: usize,
    pub length: usize,
    pub segment_size: usize,
}

impl Message {
    pub fn is_segmented(&self) -> bool {
        self.length > self.segment_size
    }

    fn split_segments(self) -> impl Iterator<Item = Self> {
        (0..self.length)
            .step_by(self.segment_size)
            .map(move |start| Self {
                offset: self.offset + start,
                length: self.segment_size.min(self.length - start),
                ..self
            })
    }
}

/// What the kernel recorded when a message entered its socket.
#[derive(Clone, Copy, Debug, Default)]
pub struct Arrival {
    /// The wall clock's time.
    pub time: Option<SystemTime>,
    /// The messages that the socket had dropped until then, modulo 2^32, unless there were none.
    pub total_drop_count: Option<u32>,
}

/// The result of one [`DatagramIo::receive`](super::DatagramIo::receive).
pub struct ReceiveBatch {
    /// Mapped directly: an allocator with huge pages would make all of this sparse buffer resident.
    pub(super) buffer: MmapMut,
    /// Message `n` lies in slot `n` of the buffer.
    pub(super) messages: Vec<Message>,
    /// Slots that the next receive may fill.
    pub(super) slot_count: usize,
    pub(super) last_arrival: Arrival,
}

impl ReceiveBatch {
    /// A batch of up to `message_capacity` messages. Only the pages that datagrams fill use memory.
    pub fn new(message_capacity: usize) -> Self {
        Self {
            buffer: MmapMut::map_anon(message_capacity * RECEIVE_SLOT_LENGTH)
                .expect("out of memory"),
            messages: Vec::with_capacity(message_capacity),
            slot_count: message_capacity,
            last_arrival: Arrival::default(),
        }
    }

    /// The number of messages received.
    pub fn message_count(&self) -> usize {
        self.messages.len()
    }

    /// The number of datagrams received.
    pub fn count_datagrams(&self) -> usize {
        let count_segments =
            |message: &Message| message.length.div_ceil(message.segment_size.max(1));
        self.messages.iter().map(count_segments).sum()
    }

    /// The arrival of the last message. Only the sockets of [`UdpIo::bind_group`](super::UdpIo::bind_group) record it.
    pub fn last_arrival(&self) -> Arrival {
        self.last_arrival
    }

    /// Whether every slot was used, so that more datagrams may be waiting.
    pub fn is_full(&self) -> bool {
        self.messages.len() == self.slot_count
    }

    /// Empties the batch, and allows as many messages of the last batch's size as the cache holds.
    pub fn prepare_receive(&mut self) {
        let length: usize = self.messages.iter().map(|message| message.length).sum();
        let count = (RECEIVE_BATCH_LENGTH * self.messages.len())
            .checked_div(length)
            .unwrap_or(self.slot_count);
        self.slot_count = count.min(self.buffer.len() / RECEIVE_SLOT_LENGTH);
        self.messages.clear();
        self.last_arrival = Arrival::default();
    }

    #[cfg(feature = "xdp")]
    pub(super) fn count_free_slots(&self) -> usize {
        self.slot_count - self.messages.len()
    }

    /// Copies `datagram` into the next free slot.
    ///
    /// # Panics
    /// May panic if the batch is full, or if `datagram` is longer than 65,507 bytes.
    pub fn push(&mut self, addresses: Addresses, datagram: &[u8]) {
        let (offset, length) = (self.messages.len() * RECEIVE_SLOT_LENGTH, datagram.len());
        self.buffer[offset..][..length].copy_from_slice(datagram);
        self.messages.push(Message {
            addresses,
            offset,
            length,
            segment_size: length,
        });
    }

    /// The first datagram of each message.
    pub fn first_datagrams(&self) -> impl Iterator<Item = &[u8]> {
        self.messages.iter().map(|message| {
            &self.buffer[message.offset..][..message.length.min(message.segment_size)]
        })
    }

    /// Every datagram that is not empty, in order of arrival.
    pub fn datagrams(&mut self) -> impl Iterator<Item = (Addresses, &mut [u8])> {
        self.iter_messages()
            .flat_map(|(addresses, datagrams)| datagrams.map(move |datagram| (addresses, datagram)))
    }

    /// The datagrams of each message.
    pub fn iter_messages(&mut self) -> impl Iterator<Item = (Addresses, ChunksMut<'_, u8>)> {
        let slots = self.buffer.chunks_exact_mut(RECEIVE_SLOT_LENGTH);
        self.messages.iter().zip(slots).map(|(message, slot)| {
            let datagrams = slot[..message.length].chunks_mut(message.segment_size.max(1));
            (message.addresses, datagrams)
        })
    }
}

/// Messages for one [`DatagramIo::send`](super::DatagramIo::send), to any number of addresses.
pub struct SendBatch {
    pub(super) buffer: Vec<u8>,
    pub(super) messages: VecDeque<Message>,
}

impl Default for SendBatch {
    fn default() -> Self {
        Self {
            buffer: vec![0; SEND_BUFFER_LENGTH],
            messages: VecDeque::new(),
        }
    }
}

impl SendBatch {
    /// Whether it holds no message.
    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    /// Whether it must be sent or cleared before another message is added.
    pub fn is_full(&self) -> bool {
        self.messages.len() >= SEND_MESSAGE_CAPACITY
            || self.used_length() + MAX_MESSAGE_LENGTH > self.buffer.len()
    }

    /// Room for the largest message, to be filled and then [committed](Self::commit).
    ///
    /// # Panics
    /// May panic if the batch is full.
    pub fn spare_buffer(&mut self) -> &mut [u8] {
        let offset = self.used_length();
        &mut self.buffer[offset..][..MAX_MESSAGE_LENGTH]
    }

    /// Adds the first `length` bytes of the spare buffer as datagrams of `segment_size` bytes; the
    /// last may be shorter.
    pub fn commit(&mut self, addresses: Addresses, length: usize, segment_size: usize) {
        self.messages.push_back(Message {
            addresses,
            offset: self.used_length(),
            length,
            segment_size: segment_size.max(1),
        });
    }

    /// Joins the last two messages if they can be segmented as one.
    pub fn merge_last_messages(&mut self) {
        let mut newest = self.messages.iter_mut().rev();
        let (Some(last), Some(previous)) = (newest.next(), newest.next()) else {
            return;
        };
        let (length, size) = (previous.length + last.length, previous.segment_size);
        let has_equal_segments = previous.length.is_multiple_of(size)
            && (last.segment_size == size || last.length <= size && !last.is_segmented());
        if previous.addresses == last.addresses
            && has_equal_segments
            && length <= MAX_MESSAGE_LENGTH.min(MAX_SEGMENTS * size)
        {
            previous.length = length;
            self.messages.pop_back();
        }
    }

    /// Adds a copy of one datagram.
    ///
    /// # Panics
    /// May panic if the batch is full, or if `datagram` is longer than 65,507 bytes.
    pub fn push(&mut self, addresses: Addresses, datagram: &[u8]) {
        self.spare_buffer()[..datagram.len()].copy_from_slice(datagram);
        self.commit(addresses, datagram.len(), datagram.len());
    }

    /// Every datagram, in order.
    pub fn datagrams(&self) -> impl Iterator<Item = (Addresses, &[u8])> {
        let segments = self
            .messages
            .iter()
            .copied()
            .flat_map(Message::split_segments);
        segments.map(|segment| {
            (
                segment.addresses,
                &self.buffer[segment.offset..][..segment.length],
            )
        })
    }

    /// Drops every message.
    pub fn clear(&mut self) {
        self.messages.clear();
    }

    /// Makes each datagram a message of its own.
    pub(super) fn split_segments(&mut self) {
        self.messages = self
            .messages
            .drain(..)
            .flat_map(Message::split_segments)
            .collect();
    }

    fn used_length(&self) -> usize {
        self.messages
            .back()
            .map_or(0, |last| last.offset + last.length)
    }
}
