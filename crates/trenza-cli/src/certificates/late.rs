//! Which expired vehicles a gateway admits for a late renewal.
//!
//! An admitted vehicle's forwards dial again after each close, and only a refused handshake makes it back off.
//! So a vehicle is admitted only while the server answers, and one that fails to renew is refused for a while.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use rustls::pki_types::UnixTime;
use tokio::time::Instant;
use trenza::PeerIdentity;

/// A pause begins once a vehicle has connected in this many separate seconds.
const MAX_ACTIVE_SECOND_COUNT: u32 = 30;
const MIN_PAUSE: Duration = Duration::from_secs(120);
const MAX_PAUSE: Duration = Duration::from_hours(1);

/// By name. An entry stays after its grant has ended, so that none ends between a handshake and its check.
#[derive(Default)]
pub struct LateRenewals(HashMap<String, Entry>);

struct Entry {
    /// A certificate must have expired before this time.
    grant_time: UnixTime,
    is_granted: bool,
    active_second_count: u32,
    /// When a connection last added to that count.
    count_time: Option<Instant>,
    pause: Duration,
    pause_end: Option<Instant>,
}

impl LateRenewals {
    /// Takes the server's `grants`. A new one ends a pause.
    pub fn set_grants(&mut self, grants: BTreeMap<String, u64>) {
        (self.0.values_mut()).for_each(|entry| entry.is_granted = false);
        for (name, time_s) in grants {
            let grant_time = UnixTime::since_unix_epoch(Duration::from_secs(time_s));
            match self.0.get_mut(&name) {
                Some(entry) if entry.grant_time >= grant_time => entry.is_granted = true,
                _ => drop(self.0.insert(name, Entry::new(grant_time))),
            }
        }
    }

    pub fn list_admitted(&self, now: Instant) -> HashMap<String, UnixTime> {
        let admitted = (self.0.iter())
            .filter(|(_, entry)| entry.is_granted && entry.pause_end.is_none_or(|end| end <= now));
        HashMap::from_iter(admitted.map(|(name, entry)| (name.clone(), entry.grant_time)))
    }

    /// Whether only a late renewal admits `identity`, which has expired.
    pub fn is_late(&self, identity: &PeerIdentity) -> bool {
        (self.0.get(identity.name())).is_some_and(|entry| identity.not_after < entry.grant_time)
    }

    pub fn record_connection(&mut self, name: &str, now: Instant) {
        let is_due = |entry: &&mut Entry| {
            (entry.count_time).is_none_or(|time| now >= time + Duration::from_secs(1))
        };
        let Some(entry) = self.0.get_mut(name).filter(is_due) else {
            return;
        };
        entry.count_time = Some(now);
        entry.active_second_count += 1;
        if entry.active_second_count >= MAX_ACTIVE_SECOND_COUNT {
            entry.pause = (entry.pause * 4).clamp(MIN_PAUSE, MAX_PAUSE);
            (entry.active_second_count, entry.pause_end) = (0, Some(now + entry.pause));
        }
    }
}

impl Entry {
    fn new(grant_time: UnixTime) -> Self {
        Self {
            grant_time,
            is_granted: true,
            active_second_count: 0,
            count_time: None,
            pause: Duration::ZERO,
            pause_end: None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_vehicle_that_never_renews_is_admitted_for_one_percent_of_a_day() {
        let (mut late, start) = (LateRenewals::default(), Instant::now());
        let (mut now, mut admitted_s) = (start, 0);
        while now < start + Duration::from_hours(24) {
            late.set_grants([("van".into(), 100)].into());
            if late.list_admitted(now).contains_key("van") {
                admitted_s += 1;
                (0..75).for_each(|_| late.record_connection("van", now));
            }
            now += Duration::from_secs(1);
        }
        assert!((24 * 30..864).contains(&admitted_s), "{admitted_s}");
        assert!(late.list_admitted(now).is_empty());
        late.set_grants([("van".into(), 101)].into());
        assert!(!late.list_admitted(now).is_empty());
    }
}
