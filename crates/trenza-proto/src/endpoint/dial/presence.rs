//! Keeps the dials that repeat in the background from spending data on a gateway that is down.
//!
//! Invariant: after a dial without an answer, such a dial sends that gateway only echo requests until one is answered.
//! A request has 50 bytes, and the Initial packets of a dial about 5,000. See `journal/dead-gateway-raised-idle-usage.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;

use super::Purpose;
use crate::endpoint::Core;
use crate::link::PeerId;
use crate::{DialId, FourTuple, Instant};

const REQUEST_INTERVAL: Duration = Duration::from_millis(750);
/// After this absence, a request follows only each `LONG_REQUEST_INTERVAL`. A dial of 3 s still sends two.
const LONG_ABSENCE: Duration = Duration::from_secs(120);
const LONG_REQUEST_INTERVAL: Duration = Duration::from_millis(2500);
/// Covers an RTT of 3 s.
const MAX_PENDING_COUNT: usize = 4;
/// Another QUIC stack ignores echo requests, so it is dialled again after this time.
const REDIAL_INTERVAL: Duration = Duration::from_secs(1800);

/// A gateway that has not answered since `dial` started to try it.
struct Absence {
    dial: DialId,
    start_time: Instant,
    next_request_time: Instant,
    request_count: usize,
    /// The latest requests, oldest first.
    nonces: Vec<(FourTuple, [u8; 8])>,
}

#[derive(Default)]
pub(in crate::endpoint) struct Absences(BTreeMap<PeerId, Absence>);

impl Purpose {
    /// Whether the dial is repeated for as long as its gateway is down, while no flow waits for it.
    pub(super) fn is_periodic(self) -> bool {
        matches!(self, Self::Placement | Self::Notification)
    }
}

impl Absences {
    /// Whether the periodic `dial` may start a handshake with `gateway`.
    pub(super) fn permits_attempt(&self, core: &Core, dial: DialId, gateway: PeerId) -> bool {
        (self.0.get(&gateway)).is_none_or(|absence| {
            absence.dial == dial
                || absence.start_time + REDIAL_INTERVAL <= core.context.now
                || core.is_answering(gateway)
        })
    }

    pub(super) fn record_attempt(&mut self, now: Instant, dial: DialId, gateway: PeerId) {
        let absence = Absence {
            dial,
            start_time: now,
            next_request_time: now,
            request_count: 0,
            nonces: Vec::new(),
        };
        self.0.insert(gateway, absence);
    }

    /// A handshake with `gateway` has been confirmed.
    pub(super) fn record_handshake(&mut self, gateway: PeerId) {
        self.0.remove(&gateway);
    }

    /// Asks `gateway` on the next of its `routes`, if a request is due.
    pub(super) fn request_echo(&mut self, core: &mut Core, gateway: PeerId, routes: &[FourTuple]) {
        let (now, Some(absence)) = (core.context.now, self.0.get_mut(&gateway)) else {
            return;
        };
        if now < absence.next_request_time || routes.is_empty() {
            return;
        }
        let (route, nonce) = (
            routes[absence.request_count % routes.len()],
            core.context.rng.random(),
        );
        absence.request_count += 1;
        absence.next_request_time = now
            + match now - absence.start_time < LONG_ABSENCE {
                true => REQUEST_INTERVAL,
                false => LONG_REQUEST_INTERVAL,
            };
        if absence.nonces.len() == MAX_PENDING_COUNT {
            absence.nonces.remove(0);
        }
        absence.nonces.push((route, nonce));
        core.send_echo_request(route, &nonce);
    }

    /// Returns whether the reply has ended an absence.
    pub(in crate::endpoint) fn handle_echo_reply(
        &mut self,
        route: FourTuple,
        nonce: &[u8; 8],
    ) -> bool {
        let previous_count = self.0.len();
        (self.0).retain(|_, absence| !absence.nonces.contains(&(route, *nonce)));
        self.0.len() < previous_count
    }
}
