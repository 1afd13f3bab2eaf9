//! Session tickets that any node with the same secret can open.

use std::collections::HashSet;
use std::fmt;
use std::sync::{Arc, Mutex, PoisonError};

use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::ProducesTickets;
use rustls::time_provider::TimeProvider;

use super::PeerVerifier;
use crate::crypto::SealingKey;
use crate::wire::Reader;

/// Keys change with the wall clock, so nodes rotate together without talking to each other.
const KEY_PERIOD_SECONDS: u32 = 60 * 60;
/// The most that TLS allows. Tickets are needed when a node fails, days after they were issued.
const LIFETIME_SECONDS: u32 = 7 * 24 * 60 * 60;

/// A ticket is the number of its key period, then the sealed session.
pub(super) struct Ticketer {
    secret: [u8; 32],
    verifier: PeerVerifier,
    clock: Arc<dyn TimeProvider>,
    verified: Mutex<VerifiedChains>,
}

/// The chains found valid in one second. A vehicle resumes all its connections at once, and
/// within a second the result cannot change, so it pays for one signature check.
#[derive(Default)]
struct VerifiedChains {
    second: u64,
    encodings: HashSet<Vec<u8>>,
}

impl Ticketer {
    pub(super) fn new(
        secret: [u8; 32],
        verifier: PeerVerifier,
        clock: Arc<dyn TimeProvider>,
    ) -> Self {
        Self {
            secret,
            verifier,
            clock,
            verified: Mutex::default(),
        }
    }

    fn derive_key(&self, period: [u8; 4]) -> SealingKey {
        SealingKey::derive(&self.secret, &[b"session ticket", &period[..]].concat())
    }

    /// rustls takes the client's chain from the ticket without verifying it again.
    fn verify_chain(&self, encoding: &[u8], now: UnixTime) -> Option<()> {
        let lock_verified = || {
            let mut verified = self.verified.lock().unwrap_or_else(PoisonError::into_inner);
            if std::mem::replace(&mut verified.second, now.as_secs()) != now.as_secs() {
                verified.encodings.clear();
            }
            verified
        };
        if !lock_verified().encodings.contains(encoding) {
            self.verifier
                .verify_vehicle(&parse_chain(encoding)?, now)
                .ok()?;
            lock_verified().encodings.insert(encoding.to_vec());
        }
        Some(())
    }
}

impl ProducesTickets for Ticketer {
    fn enabled(&self) -> bool {
        true
    }

    fn lifetime(&self) -> u32 {
        LIFETIME_SECONDS
    }

    fn encrypt(&self, session: &[u8]) -> Option<Vec<u8>> {
        let period = compute_period(self.clock.current_time()?).to_be_bytes();
        Some(
            self.derive_key(period)
                .seal(&period, rand::random(), &[], session),
        )
    }

    fn decrypt(&self, ticket: &[u8]) -> Option<Vec<u8>> {
        let now = self.clock.current_time()?;
        let (period, sealed) = ticket.split_first_chunk()?;
        // The issuing node's clock may be one period ahead.
        let age = (compute_period(now) + 1).checked_sub(u32::from_be_bytes(*period))?;
        if age > LIFETIME_SECONDS / KEY_PERIOD_SECONDS {
            return None;
        }
        let session = self.derive_key(*period).open(&[], sealed)?;
        self.verify_chain(find_client_chain(&session)?, now)?;
        Some(session)
    }
}

impl fmt::Debug for Ticketer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Ticketer").finish_non_exhaustive()
    }
}

fn compute_period(time: UnixTime) -> u32 {
    (time.as_secs() / u64::from(KEY_PERIOD_SECONDS)) as u32
}

/// The chain within rustls's encoding of `ServerSessionValue`, whose fields are private. If that
/// encoding changes, verification fails, every handshake is a full one, and the tests say so.
fn find_client_chain(session: &[u8]) -> Option<&[u8]> {
    let mut reader = Reader::new(session);
    if reader.read_u8()? == 1 {
        let _server_name = read_vector::<1>(&mut reader)?;
    }
    let _version_and_suite = reader.read_array::<4>()?;
    let _secret = read_vector::<1>(&mut reader)?;
    let [_extended_master_secret, 1] = reader.read_array()? else {
        return None;
    };
    read_vector::<3>(&mut reader)
}

fn parse_chain(encoding: &[u8]) -> Option<Vec<CertificateDer<'_>>> {
    let mut reader = Reader::new(encoding);
    let mut chain = Vec::new();
    while !reader.is_empty() {
        chain.push(read_vector::<3>(&mut reader)?.into());
    }
    Some(chain)
}

/// A TLS vector whose length takes `N` bytes (RFC 8446 section 3.4).
fn read_vector<'a, const N: usize>(reader: &mut Reader<'a>) -> Option<&'a [u8]> {
    let length = reader
        .read_array::<N>()?
        .iter()
        .fold(0, |length, byte| length << 8 | usize::from(*byte));
    reader.read_slice(length)
}
