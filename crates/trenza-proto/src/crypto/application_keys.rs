//! Protection of 1-RTT packets, and key update (RFC 9001 section 6, multipath section 2.5).

use std::time::Duration;

use rustls::quic::{HeaderProtectionKey, Keys, PacketKey, PacketKeySet, Secrets};
use smallvec::SmallVec;

use super::protection::{check_reserved_bits, decrypt_payload, seal_packet, unprotect_header};
use super::{OpenError, Opened};
use crate::prefetch::prefetch_value;
use crate::wire::{HeaderLayout, KEY_PHASE_BIT};
use crate::{ErrorCode, Instant, PathId, TransportError};

/// Packets below the confidentiality limit that are left for closing the connection.
const CLOSING_RESERVE: i64 = 1 << 12;
/// Paths on which the order of key generations is checked after an update.
const MAX_CHECKED_PATHS: usize = 8;

/// The 1-RTT keys of a connection, shared by all of its paths.
pub struct ApplicationKeys {
    local_header: Box<dyn HeaderProtectionKey>,
    remote_header: Box<dyn HeaderProtectionKey>,
    current: PacketKeySet,
    /// Derived at first use, which saves an idle connection two expanded keys, and then kept, so
    /// that forged Key Phase bits cost one derivation and give one timing sample per generation.
    next: Option<Box<PacketKeySet>>,
    previous: Option<Box<PreviousKey>>,
    secrets: Secrets,
    generation: u64,
    /// Packets that the current key may still seal before an update is due; negative after that.
    packets_until_update: i64,
    failure_count: u64,
    /// When the peer first acknowledged a packet of the current generation, or `NEVER`.
    acknowledged_at: Instant,
    is_update_requested: bool,
}

/// What is needed to read packets that an update has overtaken.
struct PreviousKey {
    key: Box<dyn PacketKey>,
    /// When the first packet of the current generation arrived, or `NEVER`.
    superseded_at: Instant,
    /// For each path, the number of the first packet received with the current key.
    first_numbers: SmallVec<[(PathId, u64); MAX_CHECKED_PATHS]>,
}

impl ApplicationKeys {
    pub(super) fn new(keys: Keys, secrets: Secrets) -> Self {
        Self {
            packets_until_update: compute_update_threshold(&*keys.local.packet),
            local_header: keys.local.header,
            remote_header: keys.remote.header,
            current: PacketKeySet {
                local: keys.local.packet,
                remote: keys.remote.packet,
            },
            next: None,
            previous: None,
            secrets,
            generation: 0,
            failure_count: 0,
            acknowledged_at: Instant::NEVER,
            is_update_requested: false,
        }
    }

    /// Starts loading one direction's keys into the CPU cache.
    pub fn prefetch(&self, is_receiving: bool) {
        if is_receiving {
            prefetch_value(&*self.remote_header);
            prefetch_value(&*self.current.remote);
        } else {
            prefetch_value(&*self.local_header);
            prefetch_value(&*self.current.local);
        }
    }

    /// The Key Phase bit of the next packet.
    pub fn key_phase(&self) -> bool {
        self.generation % 2 == 1
    }

    /// The number of updates so far, modulo 256, to record with each sent packet.
    pub fn generation(&self) -> u8 {
        self.generation as u8
    }

    /// The number of updates so far, by either end.
    pub fn update_count(&self) -> u64 {
        self.generation
    }

    /// Protects `packet`: a short header, a payload and `TAG_LENGTH` spare bytes. Packet number
    /// and payload together take at least 4 bytes.
    #[inline]
    pub fn seal(&mut self, packet: &mut [u8], layout: HeaderLayout, path: PathId, number: u64) {
        self.packets_until_update -= 1;
        seal_packet(
            &*self.local_header,
            &*self.current.local,
            packet,
            layout,
            path,
            number,
        );
    }

    /// Decrypts `packet` in place, and follows a key update by the peer. `expected_number` is
    /// one more than the largest received on `path`.
    #[inline]
    pub fn open(
        &mut self,
        now: Instant,
        packet: &mut [u8],
        packet_number_offset: usize,
        path: PathId,
        expected_number: u64,
    ) -> Result<Opened, OpenError> {
        let opened = unprotect_header(
            &*self.remote_header,
            packet,
            packet_number_offset,
            expected_number,
        )
        .ok_or(OpenError::Undecryptable)?;
        let is_current_phase = (packet[0] & KEY_PHASE_BIT != 0) == self.key_phase();
        if !is_current_phase {
            self.open_other_phase(now, packet, path, &opened)?;
        } else if !decrypt_payload(&*self.current.remote, packet, path, &opened) {
            return Err(self.count_failure());
        } else if let Some(previous) = &mut self.previous {
            previous.on_newer_packet(now, path, opened.number);
        }
        check_reserved_bits(packet[0])?;
        Ok(opened)
    }

    /// Notes that the peer acknowledged a packet that was sealed in `generation`.
    pub fn on_packet_acknowledged(&mut self, now: Instant, generation: u8) {
        if generation == self.generation() {
            self.acknowledged_at = self.acknowledged_at.min(now);
        }
    }

    /// Asks for a key update, which `maintain` starts as soon as it is allowed.
    pub fn request_update(&mut self) {
        self.is_update_requested = true;
    }

    /// Whether `maintain` may have work to do.
    pub fn needs_maintenance(&self) -> bool {
        self.is_update_due() || self.previous.is_some()
    }

    /// Discards the previous key and starts an update when their times have come. Call it before
    /// sending, once the handshake is confirmed. Fails if the current key is exhausted.
    pub fn maintain(&mut self, now: Instant, largest_pto: Duration) -> Result<(), TransportError> {
        let has_elapsed = |start: Instant| start + largest_pto.saturating_mul(3) <= now;
        self.previous
            .take_if(|previous| has_elapsed(previous.superseded_at));
        let may_update =
            self.previous.is_none() && (self.generation == 0 || has_elapsed(self.acknowledged_at));
        if may_update && self.is_update_due() {
            self.advance_generation();
        }
        // An update is due at half of the limit (RFC 9001 section 6.6).
        let packets_left =
            self.packets_until_update + compute_update_threshold(&*self.current.local);
        if packets_left < CLOSING_RESERVE {
            return Err(ErrorCode::AEAD_LIMIT_REACHED
                .with_reason("confidentiality limit reached before a key update was possible"));
        }
        Ok(())
    }

    fn is_update_due(&self) -> bool {
        self.is_update_requested || self.packets_until_update <= 0
    }

    /// The packet is delayed or starts an update. Packet numbers cannot tell which, because each
    /// path has its own, and the peer's three PTOs may be shorter than ours; so try both keys.
    #[cold]
    fn open_other_phase(
        &mut self,
        now: Instant,
        packet: &mut [u8],
        path: PathId,
        opened: &Opened,
    ) -> Result<(), OpenError> {
        if let Some(previous) = &self.previous {
            // A failed attempt erases the ciphertext.
            let original = SmallVec::<[u8; 1536]>::from_slice(packet);
            if decrypt_payload(&*previous.key, packet, path, opened) {
                return previous.check_order(path, opened.number);
            }
            packet.copy_from_slice(&original);
            self.failure_count += 1;
        }
        let next = self
            .next
            .get_or_insert_with(|| Box::new(self.secrets.next_packet_keys()));
        if !decrypt_payload(&*next.remote, packet, path, opened) {
            return Err(self.count_failure());
        }
        self.advance_generation()
            .on_newer_packet(now, path, opened.number);
        Ok(())
    }

    fn advance_generation(&mut self) -> &mut PreviousKey {
        let next = self
            .next
            .take()
            .map_or_else(|| self.secrets.next_packet_keys(), |next| *next);
        let replaced = std::mem::replace(&mut self.current, next);
        self.generation += 1;
        self.packets_until_update = compute_update_threshold(&*self.current.local);
        self.acknowledged_at = Instant::NEVER;
        self.is_update_requested = false;
        self.previous.insert(Box::new(PreviousKey {
            key: replaced.remote,
            superseded_at: Instant::NEVER,
            first_numbers: SmallVec::new(),
        }))
    }

    /// RFC 9001 section 6.6.
    #[cold]
    fn count_failure(&mut self) -> OpenError {
        self.failure_count += 1;
        if self.failure_count <= self.current.remote.integrity_limit() {
            return OpenError::Undecryptable;
        }
        OpenError::Fatal(ErrorCode::AEAD_LIMIT_REACHED.with_reason("integrity limit reached"))
    }
}

impl PreviousKey {
    fn on_newer_packet(&mut self, now: Instant, path: PathId, number: u64) {
        self.superseded_at = self.superseded_at.min(now);
        if self.first_numbers.len() < MAX_CHECKED_PATHS && self.find_first_number(path).is_none() {
            self.first_numbers.push((path, number));
        }
    }

    /// RFC 9001 section 6.4.
    fn check_order(&self, path: PathId, number: u64) -> Result<(), OpenError> {
        if self
            .find_first_number(path)
            .is_some_and(|first| number > first)
        {
            let reason = "a higher packet number is protected with an older key";
            return Err(OpenError::Fatal(
                ErrorCode::KEY_UPDATE_ERROR.with_reason(reason),
            ));
        }
        Ok(())
    }

    fn find_first_number(&self, path: PathId) -> Option<u64> {
        let entry = self.first_numbers.iter().find(|(id, _)| *id == path);
        entry.map(|(_, number)| *number)
    }
}

/// Half of the confidentiality limit, which is unbounded for ChaCha20-Poly1305.
fn compute_update_threshold(key: &dyn PacketKey) -> i64 {
    (key.confidentiality_limit().min(1 << 62) / 2) as i64
}
