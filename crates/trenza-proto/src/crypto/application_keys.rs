//! Protection of 1-RTT packets, and key update (RFC 9001 section 6, multipath section 2.5).

use std::time::Duration;

use rustls::quic::{HeaderProtectionKey, Keys, PacketKey, PacketKeySet, Secrets};
use smallvec::SmallVec;
use subtle::{ConditionallySelectable, ConstantTimeGreater};

use super::protection::{check_reserved_bits, decrypt_payload, seal_packet, unprotect_header};
use super::{OpenError, Opened};
use crate::prefetch::prefetch_value;
use crate::wire::{HeaderLayout, KEY_PHASE_BIT};
use crate::{ErrorCode, Instant, PathId, TransportError};

/// Packets below the confidentiality limit that are left for closing the connection.
const CLOSING_RESERVE: i64 = 1 << 12;
/// Paths on which the order of key generations is checked after an update.
const MAX_CHECKED_PATHS: usize = 8;

// The indexes of the keys among which `select_key` chooses.
const CURRENT_KEY: u8 = 0;
const PREVIOUS_KEY: u8 = 1;
const NEXT_KEY: u8 = 2;

/// The 1-RTT keys of a connection, shared by all of its paths.
pub struct ApplicationKeys {
    local_header: Box<dyn HeaderProtectionKey>,
    remote_header: Box<dyn HeaderProtectionKey>,
    current: PacketKeySet,
    /// Derived ahead of use, and never while a packet is opened (RFC 9001 sections 6.3 and 9.5). It
    /// is absent from a peer's update to the next `maintain`, which precedes the acknowledgment
    /// that the peer needs before another update.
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

/// The state for reading packets that were sent before a key update and arrive after it.
struct PreviousKey {
    key: Box<dyn PacketKey>,
    /// When the first packet of the current generation arrived, or `NEVER`.
    superseded_at: Instant,
    /// Three PTOs after `superseded_at`, as of the last `maintain`, which an idle receiver omits.
    expiry: Instant,
    /// For each path, the number of the first packet received with the current key.
    first_numbers: SmallVec<[(PathId, u64); MAX_CHECKED_PATHS]>,
}

impl ApplicationKeys {
    pub(crate) fn new(keys: Keys, mut secrets: Secrets) -> Self {
        Self {
            packets_until_update: compute_update_threshold(&*keys.local.packet),
            local_header: keys.local.header,
            remote_header: keys.remote.header,
            current: PacketKeySet {
                local: keys.local.packet,
                remote: keys.remote.packet,
            },
            next: Some(Box::new(secrets.next_packet_keys())),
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
        let (index, key) = self.select_key(now, packet[0], path, opened.number);
        if !decrypt_payload(key, packet, path, &opened) {
            return Err(self.count_failure());
        }
        if index == NEXT_KEY {
            self.advance_generation();
        }
        match &mut self.previous {
            Some(previous) if index == PREVIOUS_KEY => previous.check_order(path, opened.number)?,
            Some(previous) => previous.on_newer_packet(now, path, opened.number),
            None => {}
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

    /// Derives the next keys, discards the previous one and starts an update when each is due. Call
    /// it before sending, once the handshake is confirmed. Fails if the current key is exhausted.
    pub fn maintain(&mut self, now: Instant, largest_pto: Duration) -> Result<(), TransportError> {
        let delay = largest_pto.saturating_mul(3);
        self.derive_next_keys();
        self.previous.take_if(|previous| {
            previous.expiry = previous.superseded_at + delay;
            previous.expiry <= now
        });
        let may_update = self.previous.is_none()
            && (self.generation == 0 || self.acknowledged_at + delay <= now);
        if may_update && self.is_update_due() {
            self.advance_generation();
            self.derive_next_keys();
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

    fn derive_next_keys(&mut self) {
        self.next
            .get_or_insert_with(|| Box::new(self.secrets.next_packet_keys()));
    }

    fn is_update_due(&self) -> bool {
        self.is_update_requested || self.packets_until_update <= 0
    }

    /// Selects the only key that is tried, and gives its index too. No branch depends on the Key
    /// Phase bit in `first_byte` or on `number`, which are secret (RFC 9001 sections 6.5 and 9.5).
    #[inline]
    fn select_key(
        &self,
        now: Instant,
        first_byte: u8,
        path: PathId,
        number: u64,
    ) -> (u8, &dyn PacketKey) {
        let other_index = match (&self.previous, &self.next) {
            (_, None) => PREVIOUS_KEY,
            (Some(previous), _) if now < previous.expiry => {
                // Each path has its own packet numbers. On a path without a packet of the current
                // generation, the other phase is taken for a delayed packet.
                let first_number = previous.find_first_number(path).unwrap_or(u64::MAX);
                u8::conditional_select(&PREVIOUS_KEY, &NEXT_KEY, number.ct_gt(&first_number))
            }
            _ => NEXT_KEY,
        };
        let current = &*self.current.remote;
        let keys = [
            current,
            self.previous
                .as_ref()
                .map_or(current, |previous| &*previous.key),
            self.next.as_ref().map_or(current, |next| &*next.remote),
        ];
        let is_other_phase = u8::from(first_byte & KEY_PHASE_BIT != 0) ^ u8::from(self.key_phase());
        let index = u8::conditional_select(&CURRENT_KEY, &other_index, is_other_phase.into());
        (index, keys[usize::from(index)])
    }

    #[cold]
    fn advance_generation(&mut self) {
        let Some(next) = self.next.take() else {
            return;
        };
        let replaced = std::mem::replace(&mut self.current, *next);
        self.generation += 1;
        self.packets_until_update = compute_update_threshold(&*self.current.local);
        self.acknowledged_at = Instant::NEVER;
        self.is_update_requested = false;
        self.previous = Some(Box::new(PreviousKey {
            key: replaced.remote,
            superseded_at: Instant::NEVER,
            expiry: Instant::NEVER,
            first_numbers: SmallVec::new(),
        }));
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tls::tests::Cluster;

    /// Opens forged packets, whose Key Phase bits and packet numbers are random once unprotected.
    fn assert_uniform_rejection(keys: &mut ApplicationKeys) {
        let has_next_keys = keys.next.is_some();
        for byte in 0..64 {
            let failure_count = keys.failure_count;
            let result = keys.open(Instant::ZERO, &mut [byte; 40], 1, PathId(0), 0);
            assert_eq!(result, Err(OpenError::Undecryptable));
            assert_eq!(keys.failure_count, failure_count + 1);
            assert_eq!(keys.next.is_some(), has_next_keys);
        }
    }

    #[test]
    fn forged_packet_costs_one_decryption_and_no_key_derivation() {
        let [mut keys, _] = Cluster::new().connect().unwrap().keys;
        assert_uniform_rejection(&mut keys);
        keys.advance_generation();
        assert_uniform_rejection(&mut keys);
        keys.maintain(Instant::ZERO, Duration::from_secs(1))
            .unwrap();
        assert_uniform_rejection(&mut keys);
    }
}

#[cfg(test)]
mod forgery_tests;
