//! Whether a store is available (journal/failed-store-was-available.md).
//!
//! Invariant: it is available only while its latest probe has succeeded and is recent, and no upload
//! has failed in it since the last successful write.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use super::heartbeat::STALL_TIMEOUT_S;
use crate::error::{NameConflict, SaveError, ShareExceeded};

/// The interval between a failed write and a probe that may clear it. Senders repeat their attempts
/// meanwhile, so that a fault which only uploads meet stays visible.
const WRITE_PROBE_DELAY: Duration = Duration::from_secs(60);

/// No method blocks.
#[derive(Default)]
pub struct Health(Mutex<State>);

#[derive(Default)]
struct State {
    probe_error: Option<String>,
    /// An upload's error, and the time from which a probe may clear it.
    upload_failure: Option<(String, Instant)>,
    /// Calls of [`Health::count_second`] since the last probe or I/O, so that a pause counts as one.
    silent_duration_s: u32,
    is_low_on_space: bool,
}

impl Health {
    pub fn get_error(&self) -> Option<String> {
        let state = self.0.lock().unwrap();
        let upload_error = || Some(state.upload_failure.as_ref()?.0.clone());
        (state.silent_duration_s >= STALL_TIMEOUT_S)
            .then(|| format!("upload_store has not answered for {STALL_TIMEOUT_S} s or more"))
            .or_else(|| state.probe_error.clone())
            .or_else(upload_error)
    }

    /// Returns whether the store counts as blocked.
    pub fn count_second(&self, has_io: bool) -> bool {
        let mut state = self.0.lock().unwrap();
        state.silent_duration_s = if has_io {
            0
        } else {
            state.silent_duration_s.saturating_add(1)
        };
        state.silent_duration_s >= STALL_TIMEOUT_S
    }

    pub fn record_probe(&self, error: Option<String>) {
        let mut state = self.0.lock().unwrap();
        // The probes have seen the fault behind the failed uploads, and its end.
        if state.probe_error.is_some() && error.is_none() {
            state.upload_failure = None;
        }
        (state.probe_error, state.silent_duration_s) = (error, 0);
    }

    pub fn set_low_on_space(&self, is_low_on_space: bool) {
        self.0.lock().unwrap().is_low_on_space = is_low_on_space;
    }

    pub fn needs_write_probe(&self) -> bool {
        let state = self.0.lock().unwrap();
        (state.upload_failure.as_ref()).is_some_and(|(_, time)| *time <= Instant::now())
    }

    pub fn record_write_probe(&self, has_succeeded: bool) {
        let (failure, now) = (&mut self.0.lock().unwrap().upload_failure, Instant::now());
        match failure {
            Some((_, time)) if !has_succeeded => *time = now + WRITE_PROBE_DELAY,
            _ => drop(failure.take_if(|(_, time)| *time <= now)),
        }
    }

    /// A successful write ends this failure at once.
    pub fn record_timeout(&self, error: &anyhow::Error) {
        self.0.lock().unwrap().upload_failure = Some((error.to_string(), Instant::now()));
    }

    pub fn record_upload<T>(&self, result: &Result<T, SaveError>, has_several_parts: bool) {
        let mut state = self.0.lock().unwrap();
        let reason = match result {
            Ok(_) => return state.upload_failure = None,
            Err(SaveError::Store(error)) if !error.is::<NameConflict>() => format!("{error:#}"),
            Err(SaveError::Damaged(Some(error))) => error.to_string(),
            Err(SaveError::DiskFull(error))
                if error
                    .get_ref()
                    .is_some_and(|each| each.is::<ShareExceeded>()) =>
            {
                return;
            }
            Err(SaveError::DiskFull(error)) if !has_several_parts || state.is_low_on_space => {
                error.to_string()
            }
            Err(_) => return,
        };
        let error = format!("the latest upload has failed in upload_store: {reason}");
        state.upload_failure = Some((error, Instant::now() + WRITE_PROBE_DELAY));
    }
}

#[cfg(test)]
mod tests {
    use anyhow::anyhow;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn every_fault_shows_until_evidence_of_its_end() {
        for seed in 0..200 {
            let (mut random, health) = (StdRng::seed_from_u64(seed), Health::default());
            let (mut has_probe_error, mut has_failure, mut is_timeout) = (false, false, false);
            let mut is_blocked = false;
            for _ in 0..50 {
                match random.random_range(0..8) {
                    0 => {
                        health.record_probe(Some("read-only".into()));
                        (has_probe_error, is_blocked) = (true, false);
                    }
                    1 => {
                        health.record_probe(None);
                        has_failure &= !has_probe_error;
                        (has_probe_error, is_blocked) = (false, false);
                    }
                    2 => {
                        health.record_upload::<()>(&Err(anyhow!("I/O error").into()), false);
                        (has_failure, is_timeout) = (true, false);
                    }
                    3 => {
                        health.record_upload(&Ok(()), false);
                        has_failure = false;
                    }
                    4 => {
                        health.record_timeout(&anyhow!("timeout"));
                        (has_failure, is_timeout) = (true, true);
                    }
                    5 => {
                        assert_eq!(health.needs_write_probe(), has_failure && is_timeout);
                        health.record_write_probe(true);
                        has_failure &= !is_timeout;
                    }
                    6 => (0..STALL_TIMEOUT_S).for_each(|_| is_blocked = health.count_second(false)),
                    _ => {
                        let conflict = anyhow!(NameConflict("taken".into()));
                        health.record_upload::<()>(&Err(conflict.into()), false);
                        let no_space = std::io::Error::from_raw_os_error(libc::ENOSPC);
                        health.record_upload::<()>(&Err(no_space.into()), true);
                    }
                }
                let is_unavailable = has_probe_error || has_failure || is_blocked;
                assert_eq!(health.get_error().is_some(), is_unavailable, "seed {seed}");
            }
        }
    }
}
