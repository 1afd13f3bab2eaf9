//! Limits a process's CPU time by suspending it for milliseconds, which needs neither root nor a cgroup.

use std::time::Duration;

use anyhow::Result;
use nix::time::ClockId;
use nix::unistd::Pid;
use rustix::process::Signal;
use trenza_testbed::Process;

use crate::plan::CapacitySchedule;
use crate::time::{MILLISECOND, NEVER, Time, to_seconds};

const POLL_INTERVAL: Time = 2 * MILLISECOND;
/// A process saves its unused time for this long, as under a cgroup's quota with this period.
const QUOTA_PERIOD: Time = 20 * MILLISECOND;

#[derive(Default)]
pub struct CpuLimit {
    schedule: CapacitySchedule,
    /// The process of the latest update, and its CPU time then.
    latest: (u32, Time),
    update_time: Time,
    total_cpu_time: Time,
    /// The nanoseconds of CPU time that the process may still use. It is suspended while this is negative.
    credit: f64,
}

impl CpuLimit {
    pub fn new(schedule: CapacitySchedule) -> Self {
        Self {
            schedule,
            ..Self::default()
        }
    }

    /// Suspends or resumes `process`, which is not paused otherwise. Returns when that is next needed.
    pub fn enforce_limit(&mut self, now: Time, process: &Process) -> Result<Time> {
        let id = process.0.id();
        let clock = ClockId::pid_cpu_clock_id(Pid::from_raw(id.try_into()?))?;
        let cpu_time = Duration::from(clock.now()?).as_nanos() as Time;
        let (previous_id, previous_time) = std::mem::replace(&mut self.latest, (id, cpu_time));
        let used_time = cpu_time - previous_time * Time::from(previous_id == id);
        self.total_cpu_time += used_time;
        let interval = now - std::mem::replace(&mut self.update_time, now);
        let (limit, was_suspended) = (
            self.schedule.update_limit(now, self.total_cpu_time),
            self.credit < 0.0,
        );
        self.credit = limit.map_or(0.0, |rate| {
            let credit = self.credit + rate * to_seconds(interval) - used_time as f64;
            credit.min(rate * to_seconds(QUOTA_PERIOD))
        });
        if self.credit < 0.0 {
            process.send_signal(Signal::STOP)?;
        } else if was_suspended {
            process.send_signal(Signal::CONT)?;
        }
        Ok(limit.map_or(NEVER, |_| now + POLL_INTERVAL))
    }
}
