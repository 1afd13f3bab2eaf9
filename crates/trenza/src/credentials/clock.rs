//! The time against which certificates are verified, on a host whose clock may be unset or wrong
//! (journal/certificate-time.md).
//!
//! That time is never earlier than the start of the endpoint's own certificate, or than the latest time that a
//! gateway has confirmed in a handshake. A later confirmation may lower it. While the system clock is ignored, a
//! certificate that starts after the known time is accepted, and one that has expired by then is refused.
//!
//! One clock that is ahead locks no vehicle out: a gateway's certificate that seems expired is accepted if it is
//! valid both at the time that its gateway states and by the vehicle's system clock. If that clock is outside the
//! own certificate's validity, the gateway's time suffices after [`LOCKOUT_DURATION`] without a gateway.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use rustls::pki_types::UnixTime;
use rustls::time_provider::TimeProvider;

use super::pem::read_state_file;
use super::write_state_file;
use crate::PeerIdentity;

/// A step of the system clock counts once it has lasted this long.
const STEP_DELAY: Duration = Duration::from_secs(30);
/// A smaller difference between two clocks is drift, rounding or delay.
const TOLERANCE: Duration = Duration::from_secs(2);
/// The system clock counts as unset if it is this far behind a gateway's.
const MAX_LAG: Duration = Duration::from_secs(600);
/// A clock that is further past the own certificate's expiry is wrong, or else no gateway accepts
/// that certificate anyway.
const MAX_EXPIRED_DURATION: Duration = Duration::from_secs(365 * 24 * 3600);
/// After this long without a connected peer, a confirmation that the system clock cannot contradict may be wrong.
const LOCKOUT_DURATION: Duration = Duration::from_secs(10);
/// The confirmed time is saved whenever it has advanced by this much.
const SAVE_INTERVAL: Duration = Duration::from_secs(3600);
/// Holds the confirmed time in seconds since 1970, in decimal.
const FILE_NAME: &str = "confirmed-time";

#[derive(Debug)]
pub(crate) struct Clock {
    start: Instant,
    state_directory: Option<PathBuf>,
    estimator: Mutex<Estimator>,
    /// What this process last wrote to the file.
    saved_time: Mutex<Option<Duration>>,
}

/// The clock's logic. Each `*_epoch` is what one source implies for the Unix time at `Clock::start`.
#[derive(Debug, Default)]
struct Estimator {
    /// From the system clock, without its latest step while that is recent.
    system_epoch: Duration,
    /// The uptime at which that step was first seen.
    step_uptime: Option<Duration>,
    /// From the latest gateway that has confirmed the time.
    confirmed_epoch: Option<Duration>,
    /// Whether that confirmation has reached this process, and is not from the file.
    has_live_confirmation: bool,
    /// The uptime at which a peer was last seen connected.
    connected_uptime: Duration,
    /// The validity period of the endpoint's own certificate.
    not_before: Duration,
    not_after: Duration,
    /// The latest `thisUpdate` of a revocation list. It never makes the system clock implausible, because
    /// the authority's clock may have been ahead.
    signed_time: Duration,
}

#[derive(Debug, PartialEq)]
enum Estimate {
    System(Duration),
    /// The system clock is implausible, and the true time is this or later.
    LowerBound(Duration),
}

impl Clock {
    /// A clock for the owner of `identity`, which keeps confirmations in `state_directory`.
    pub fn new(identity: &PeerIdentity, state_directory: Option<&Path>) -> Self {
        let clock = Self {
            start: Instant::now(),
            state_directory: state_directory.map(Path::to_owned),
            estimator: Mutex::new(Estimator {
                system_epoch: read_system_time(),
                confirmed_epoch: state_directory.and_then(load_confirmed_time),
                ..Estimator::default()
            }),
            saved_time: Mutex::default(),
        };
        clock.set_identity(identity);
        clock
    }

    pub fn set_identity(&self, identity: &PeerIdentity) {
        self.set_validity(identity.find_not_before(), identity.not_after);
    }

    pub fn set_validity(&self, not_before: UnixTime, not_after: UnixTime) {
        let mut estimator = self.estimator.lock();
        estimator.not_before = Duration::from_secs(not_before.as_secs());
        estimator.not_after = Duration::from_secs(not_after.as_secs());
    }

    /// Takes the `times` at which authorities have signed. One after the own certificate's expiry is wrong,
    /// or else no peer accepts that certificate anyway.
    pub fn set_signed_times(&self, times: impl Iterator<Item = UnixTime>) {
        let mut estimator = self.estimator.lock();
        let times = times.map(|time| Duration::from_secs(time.as_secs()));
        estimator.signed_time = times
            .filter(|time| *time <= estimator.not_after)
            .max()
            .unwrap_or_default();
    }

    pub fn now(&self) -> UnixTime {
        let (Estimate::System(time) | Estimate::LowerBound(time)) = self.estimate_time();
        UnixTime::since_unix_epoch(time)
    }

    /// Whether the system clock is ignored, so that [`Self::now`] may be far behind the true time.
    pub fn is_lower_bound(&self) -> bool {
        matches!(self.estimate_time(), Estimate::LowerBound(_))
    }

    /// Whether a gateway has stated the time to this process.
    pub fn is_confirmed(&self) -> bool {
        self.estimator.lock().has_live_confirmation
    }

    /// The earliest that the true time may be, if the system clock or one gateway's is ahead.
    pub fn get_earliest_time(&self) -> UnixTime {
        UnixTime::since_unix_epoch(
            self.estimator
                .lock()
                .get_earliest_time(self.start.elapsed()),
        )
    }

    /// Takes the `expiries` of the connected peers' certificates, and the time that an authenticated gateway has
    /// `confirmed`, even if an earlier one's was later.
    pub fn update_peers(
        &self,
        expiries: impl Iterator<Item = UnixTime>,
        mut confirmed: Option<Duration>,
    ) {
        let (mut estimator, uptime) = (self.estimator.lock(), self.start.elapsed());
        for expiry in expiries {
            estimator.connected_uptime = uptime;
            confirmed.take_if(|time| {
                estimator.is_disputed(uptime, *time, Duration::from_secs(expiry.as_secs()))
            });
        }
        if let Some(time) = confirmed {
            estimator.confirm_time(uptime, time);
        }
    }

    /// Writes the confirmed time if the file is out of date. It blocks.
    pub fn save_confirmed_time(&self) {
        let estimator = self.estimator.lock();
        let epoch = (estimator.confirmed_epoch).filter(|_| estimator.has_live_confirmation);
        drop(estimator);
        let (Some(directory), Some(epoch)) = (&self.state_directory, epoch) else {
            return;
        };
        let (time, mut saved) = (epoch + self.start.elapsed(), self.saved_time.lock());
        if saved.is_none_or(|saved| time + TOLERANCE < saved || time > saved + SAVE_INTERVAL) {
            *saved = Some(time);
            if let Err(error) =
                write_state_file(directory, FILE_NAME, &format!("{}\n", time.as_secs()))
            {
                tracing::warn!(?directory, %error, "cannot write {FILE_NAME}");
            }
        }
    }

    fn estimate_time(&self) -> Estimate {
        let mut estimator = self.estimator.lock();
        estimator.estimate_time(self.start.elapsed(), read_system_time())
    }
}

impl TimeProvider for Clock {
    fn current_time(&self) -> Option<UnixTime> {
        Some(self.now())
    }
}

impl Estimator {
    fn confirm_time(&mut self, uptime: Duration, time: Duration) {
        self.confirmed_epoch = Some(time.saturating_sub(uptime));
        self.has_live_confirmation = true;
    }

    /// Whether `time` contradicts an earlier gateway's, and would end the connections with a certificate that
    /// expires at `expiry`. Either clock may be the wrong one.
    fn is_disputed(&self, uptime: Duration, time: Duration, expiry: Duration) -> bool {
        let confirmed = self.confirmed_epoch.unwrap_or_default() + uptime;
        self.has_live_confirmation
            && time > confirmed + MAX_LAG
            && (confirmed..time).contains(&expiry)
    }

    fn get_earliest_time(&self, uptime: Duration) -> Duration {
        let system_time = self.system_epoch + uptime;
        match self.confirmed_epoch {
            // Whoever has an expired key gains nothing against a vehicle whose clock is right.
            _ if (self.not_before..=self.not_after).contains(&system_time) => system_time,
            Some(epoch) if uptime < self.connected_uptime + LOCKOUT_DURATION => {
                (epoch + uptime).max(self.signed_time)
            }
            _ => self.not_before.max(self.signed_time),
        }
    }

    fn estimate_time(&mut self, uptime: Duration, system_time: Duration) -> Estimate {
        let confirmed = self.confirmed_epoch.map(|epoch| epoch + uptime);
        let floor = self.not_before.max(confirmed.unwrap_or_default());
        let has_live_confirmation = self.has_live_confirmation;
        let is_plausible = |time: Duration| {
            time >= self.not_before
                && time + MAX_LAG >= floor
                && (time <= self.not_after + MAX_EXPIRED_DURATION || confirmed.is_none())
                && (time <= self.not_after.max(floor + MAX_LAG) || !has_live_confirmation)
        };
        let mut time = self.system_epoch + uptime;
        if time.abs_diff(system_time) <= TOLERANCE
            || !is_plausible(time)
            || time > self.not_after
            || uptime >= *self.step_uptime.get_or_insert(uptime) + STEP_DELAY
        {
            (self.system_epoch, self.step_uptime) = (system_time.saturating_sub(uptime), None);
            time = system_time;
        }
        match is_plausible(time) {
            true => Estimate::System(time.max(floor)),
            false => Estimate::LowerBound(floor.max(self.signed_time)),
        }
    }
}

fn read_system_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// An unreadable file counts as absent, and the next confirmation replaces it.
fn load_confirmed_time(directory: &Path) -> Option<Duration> {
    let text = String::from_utf8(read_state_file(&directory.join(FILE_NAME)).ok()?).ok()?;
    Some(Duration::from_secs(text.trim().parse::<u32>().ok()?.into()))
}

#[cfg(test)]
mod tests {
    use super::Estimate::{LowerBound, System};
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// The certificate is valid from 10,000 s to 90,000 s.
    fn create_estimator(system_time_s: u32) -> Estimator {
        Estimator {
            system_epoch: system_time_s * SECOND,
            not_before: 10_000 * SECOND,
            not_after: 90_000 * SECOND,
            ..Estimator::default()
        }
    }

    #[test]
    fn a_step_counts_only_once_it_has_lasted() {
        let mut estimator = create_estimator(20_000);
        for (uptime_s, system_time_s, expected_s) in [
            (1, 900_000, 20_001),
            (4, 20_004, 20_004),
            (40, 0, 20_040),
            (41, 20_041, 20_041),
            (50, 30_000, 20_050),
            (80, 30_030, 30_030),
        ] {
            let estimate = estimator.estimate_time(uptime_s * SECOND, system_time_s * SECOND);
            assert_eq!(estimate, System(expected_s * SECOND), "at {uptime_s} s");
        }
    }

    #[test]
    fn an_unset_clock_follows_the_certificate_and_the_latest_confirmation() {
        let mut estimator = create_estimator(0);
        assert_eq!(
            estimator.estimate_time(SECOND, SECOND),
            LowerBound(10_000 * SECOND)
        );
        for (confirmed_s, expected_s) in [(50_000, 50_004), (20_000, 20_004)] {
            estimator.confirm_time(SECOND, confirmed_s * SECOND);
            assert_eq!(
                estimator.estimate_time(5 * SECOND, 5 * SECOND),
                LowerBound(expected_s * SECOND)
            );
        }
        assert_eq!(
            estimator.estimate_time(6 * SECOND, 30_000 * SECOND),
            System(30_000 * SECOND)
        );
    }
}
