//! What the kernel counts and limits: CPU time, memory, dropped packets and open files.

use std::ops::Add;

use anyhow::{Context, Result};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use procfs::{CurrentSI, KernelStats, WithCurrentSystemInfo};
use serde::{Deserialize, Serialize};

use crate::plan::Plan;
use crate::time::{MILLISECOND, Time};

const SAMPLE_INTERVAL: Time = 100 * MILLISECOND;

/// The times at which every thread samples what it watches.
pub fn list_sample_times(plan: &Plan) -> impl Iterator<Item = Time> {
    (0..plan.duration)
        .step_by(SAMPLE_INTERVAL as usize)
        .chain([plan.duration])
}

/// Raises the soft limit on open files to the hard limit.
pub fn raise_file_limit() -> Result<()> {
    let (_, file_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, file_limit, file_limit)?;
    Ok(())
}

/// The hard limit on open files.
pub fn get_file_limit() -> Result<usize> {
    let (_, file_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    Ok(file_limit.try_into().unwrap_or(usize::MAX))
}

/// Makes a panic on any thread end the process, which must not continue without that thread.
pub fn abort_on_panic() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |information| {
        print_panic(information);
        std::process::abort();
    }));
}

/// One line of a backend's `usage` file. CPU times and drops count from the start of the file.
#[derive(Clone, Copy, Default, Deserialize, Serialize)]
pub struct UsageSample {
    pub time_s: u64,
    pub user_s: f64,
    pub kernel_s: f64,
    pub machine_s: f64,
    pub resident_bytes: u64,
    pub connection_count: usize,
    pub dropped_packets: u64,
    /// The CPU time of the services behind a gateway or connector.
    pub services_user_s: f64,
    pub services_kernel_s: f64,
    pub services_dropped_packets: u64,
}

fn convert_ticks(ticks: u64) -> f64 {
    ticks as f64 / procfs::ticks_per_second() as f64
}

/// A process's CPU time in seconds, and its memory.
#[derive(Clone, Copy, Default)]
pub struct ProcessUsage {
    pub user: f64,
    pub kernel: f64,
    pub resident_bytes: u64,
}

impl ProcessUsage {
    pub fn read(process_id: u32) -> Result<Self> {
        let stat = procfs::process::Process::new(process_id.try_into()?)?.stat()?;
        Ok(Self {
            user: convert_ticks(stat.utime),
            kernel: convert_ticks(stat.stime),
            resident_bytes: stat.rss_bytes().get(),
        })
    }
}

impl Add for ProcessUsage {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            user: self.user + other.user,
            kernel: self.kernel + other.kernel,
            resident_bytes: self.resident_bytes + other.resident_bytes,
        }
    }
}

/// The busy time of all cores, in seconds.
pub fn read_machine_time() -> Result<f64> {
    let total = KernelStats::current()?.total;
    Ok(convert_ticks(
        total.user
            + total.nice
            + total.system
            + total.irq.unwrap_or(0)
            + total.softirq.unwrap_or(0),
    ))
}

/// Sums the counter that `parse_line` finds among the fields of each line of a table.
fn sum_lines(path: &str, parse_line: impl Fn(&[&str]) -> Option<u64>) -> Result<u64> {
    let table = std::fs::read_to_string(path).with_context(|| format!("cannot read {path}"))?;
    Ok(table
        .lines()
        .filter_map(|line| parse_line(&line.split_whitespace().collect::<Vec<_>>()))
        .sum())
}

/// The datagrams that the IPv4 sockets on these `ports` of the thread's namespace have dropped at a full buffer.
pub fn count_socket_drops(ports: &[u16]) -> Result<u64> {
    sum_lines("/proc/thread-self/net/udp", |fields| {
        let port = u16::from_str_radix(fields.get(1)?.split_once(':')?.1, 16).ok()?;
        fields
            .last()
            .filter(|_| ports.contains(&port))?
            .parse()
            .ok()
    })
}

/// The packets that the network device `name` has dropped at a full transmit queue.
pub fn count_device_drops(name: &str) -> Result<u64> {
    let status = procfs::net::dev_status()?.remove(name);
    Ok(status
        .with_context(|| format!("device {name} does not exist"))?
        .sent_drop)
}

/// The packets that the whole machine has dropped at a full backlog queue, before any socket.
pub fn count_backlog_drops() -> Result<u64> {
    sum_lines("/proc/net/softnet_stat", |fields| {
        u64::from_str_radix(fields.get(1)?, 16).ok()
    })
}
