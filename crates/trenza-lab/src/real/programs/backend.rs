//! Starts, pauses, upgrades and kills the processes of a gateway or connector, and samples what they use.

use std::collections::VecDeque;
use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Result, ensure};
use rustix::process::Signal;
use toml::toml;
use trenza_testbed::Node;

use super::application::Application;
use super::config::format_path;
use super::cpu_limit::CpuLimit;
use super::services::Services;
use super::tunnel::ConnectorHost;
use crate::namespace::{Namespace, run_in};
use crate::plan::NodeTransition;
use crate::real::system::{ProcessUsage, UsageSample, count_socket_drops, read_machine_time};
use crate::time::{MILLISECOND, NEVER, Period, SECOND, Time, to_seconds};

/// A backend outlives the run by this long, so that no vehicle with a slower clock sees it end.
pub const END_MARGIN: Time = SECOND;
const POLL_INTERVAL: Time = 20 * MILLISECOND;

/// A gateway or connector with its services.
pub struct BackendProgram {
    pub application: &'static Application,
    pub services: Services,
    pub node: Node,
    pub subcommand: &'static str,
    /// The host of a connector with a tunnel.
    pub host: Option<ConnectorHost>,
    /// Its UDP port.
    pub port: u16,
    /// The executable until the first upgrade, if it is not the node's own.
    pub initial_program: Option<PathBuf>,
    /// The changes that this process causes, in order.
    pub transitions: VecDeque<(Time, NodeTransition)>,
    /// When to send SIGTERM. The program is started again as soon as it has exited.
    pub upgrade_times: VecDeque<Time>,
    /// `None` without a `node_capacity` fault.
    pub cpu_limit: Option<CpuLimit>,
    /// A gateway's `drain_timeout_s`.
    pub drain_timeout_s: Option<u32>,
    /// The state directory of a process that starts at a given time.
    pub locate_state: Box<dyn Fn(Time) -> PathBuf>,
    /// The records are written beside this file.
    pub events_path: PathBuf,
}

/// What the processes have used so far, those that have ended included.
#[derive(Clone, Copy, Default)]
struct Totals {
    usage: ProcessUsage,
    dropped_packets: u64,
}

impl BackendProgram {
    /// Runs until the plan ends, or until the program has exited after a SIGTERM to this process.
    pub fn supervise(mut self) -> Result<()> {
        let (clock, end) = (
            self.application.clock,
            self.application.plan.duration + END_MARGIN,
        );
        let is_terminated = Arc::new(AtomicBool::new(false));
        signal_hook::flag::register(signal_hook::consts::SIGTERM, Arc::clone(&is_terminated))?;
        let mut usage_file = File::create(self.events_path.with_extension("usage"))?;
        let mut drain_file = File::create(self.events_path.with_extension("drains"))?;
        let mut crash_file = File::create(self.events_path.with_extension("crashes"))?;
        if let Some(timeout_s) = self.drain_timeout_s {
            self.node
                .merge_config(toml! { drain_timeout_s = timeout_s })?;
        }
        let (mut earlier, mut drain_start) = (Totals::default(), None);
        let (initial_machine_s, mut time_s) = (read_machine_time()?, clock.now().div_ceil(SECOND));
        let (mut latest, mut is_paused) = (earlier, false);
        while time_s * SECOND <= end {
            let now = clock.now();
            let is_stopping = is_terminated.load(Ordering::Relaxed);
            let (scheduled_time, transition) = self
                .transitions
                .pop_front_if(|(time, _)| *time <= now)
                .unzip();
            match (transition, self.node.process.is_some()) {
                (Some(NodeTransition::Start), false) => self.spawn_process()?,
                (Some(NodeTransition::Pause), true) => self.node.send_signal(Signal::STOP)?,
                (Some(NodeTransition::Resume), true) => self.node.send_signal(Signal::CONT)?,
                (Some(NodeTransition::Crash), true) => {
                    self.node.send_signal(Signal::KILL)?;
                    self.host.iter().try_for_each(ConnectorHost::delete_route)?;
                    (earlier, drain_start) = (self.reap_process(earlier, latest)?, None);
                    writeln!(
                        crash_file,
                        "{}",
                        clock.now() - scheduled_time.unwrap_or(now)
                    )?;
                }
                _ => {}
            }
            is_paused = transition.map_or(is_paused, |each| each == NodeTransition::Pause);
            let limit_time = match (&mut self.cpu_limit, &self.node.process) {
                (Some(limit), Some(process)) if !is_paused => limit.enforce_limit(now, process)?,
                _ => NEVER,
            };
            let is_upgrade = self
                .upgrade_times
                .pop_front_if(|time| *time < now)
                .is_some();
            if (is_upgrade || is_stopping) && self.node.process.is_some() && drain_start.is_none() {
                self.node.send_signal(Signal::TERM)?;
                (self.initial_program, drain_start) = (None, Some(now));
            }
            if let Some(start) = drain_start
                && self.has_exited()?
            {
                (earlier, drain_start) = (self.reap_process(earlier, latest)?, None);
                self.record_drain(start..clock.now(), &mut drain_file)?;
                if !is_stopping {
                    self.spawn_process()?;
                }
            }
            match &self.node.process {
                None if is_stopping => break,
                Some(_) if drain_start.is_none() => self.node.ensure_running()?,
                _ => {}
            }
            self.services.ensure_running()?;
            if now > time_s * SECOND {
                latest = self.measure_totals(earlier)?;
                let sample =
                    self.create_sample(time_s, latest, read_machine_time()? - initial_machine_s)?;
                usage_file.write_all((serde_json::to_string(&sample)? + "\n").as_bytes())?;
                time_s += 1;
            }
            let next_transition = self.transitions.front().map_or(NEVER, |(time, _)| *time);
            clock.sleep_until(
                (now + POLL_INTERVAL)
                    .min(next_transition)
                    .min(limit_time)
                    .min(time_s * SECOND + 1),
            );
        }
        Ok(())
    }

    fn spawn_process(&mut self) -> Result<()> {
        let state_directory = format_path(&(self.locate_state)(self.application.clock.now()))?;
        self.node
            .merge_config(toml! { state_directory = state_directory })?;
        let mut command = self.node.create_command(self.subcommand);
        if let Some(program) = &self.initial_program {
            let arguments = Vec::from_iter(command.get_args().map(ToOwned::to_owned));
            command = Command::new(program);
            command.args(arguments);
        }
        let process = run_in(self.get_namespace(), || {
            self.node.spawn_logged(&mut command)
        })?;
        if let Some(host) = &self.host {
            host.add_route(self.application.clock.now())?;
        }
        // An operator kills the program itself. If its services ended first, it would pass on their resets.
        std::fs::write(
            self.events_path.with_file_name("pid"),
            process.0.id().to_string(),
        )?;
        self.node.process = Some(process);
        Ok(())
    }

    fn get_namespace(&self) -> Option<&Namespace> {
        self.host.as_ref().map(|host| &host.namespace)
    }

    /// Whether the process has ended after a drain. Its counters stay readable until it is reaped.
    fn has_exited(&self) -> Result<bool> {
        let Some(process) = &self.node.process else {
            return Ok(false);
        };
        let stat = procfs::process::Process::new(process.0.id().try_into()?)?.stat()?;
        let has_exited = stat.state()? == procfs::process::ProcState::Zombie;
        ensure!(
            !has_exited || stat.exit_code == Some(0),
            "the {} failed after SIGTERM:\n{}",
            self.subcommand,
            self.node.read_log()
        );
        Ok(has_exited)
    }

    /// Returns the totals with those of the process that has ended. Its sockets are already closed,
    /// so their drops are those of the `latest` sample.
    fn reap_process(&mut self, earlier: Totals, latest: Totals) -> Result<Totals> {
        let usage = ProcessUsage {
            resident_bytes: 0,
            ..self.measure_totals(earlier)?.usage
        };
        self.node.kill();
        Ok(Totals { usage, ..latest })
    }

    fn record_drain(&self, drain: Period, file: &mut File) -> Result<()> {
        let (start_s, end_s) = (to_seconds(drain.start), to_seconds(drain.end));
        println!(
            "The {} on port {} drained from {start_s:.1} s to {end_s:.1} s",
            self.subcommand, self.port
        );
        let timeout = self.drain_timeout_s.map_or(NEVER, |timeout_s| {
            drain.start + Time::from(timeout_s) * SECOND
        });
        if timeout <= drain.end {
            writeln!(file, "{}", serde_json::to_string(&(timeout..drain.end))?)?;
        }
        Ok(())
    }

    fn measure_totals(&self, earlier: Totals) -> Result<Totals> {
        let Some(process) = &self.node.process else {
            return Ok(earlier);
        };
        Ok(Totals {
            usage: earlier.usage + ProcessUsage::read(process.0.id())?,
            dropped_packets: earlier.dropped_packets
                + run_in(self.get_namespace(), || count_socket_drops(&[self.port]))?,
        })
    }

    fn create_sample(&self, time_s: u64, totals: Totals, machine_s: f64) -> Result<UsageSample> {
        let services = ProcessUsage::read(std::process::id())?;
        Ok(UsageSample {
            time_s,
            user_s: totals.usage.user,
            kernel_s: totals.usage.kernel,
            machine_s,
            resident_bytes: totals.usage.resident_bytes,
            connection_count: self.services.count_connections(),
            dropped_packets: totals.dropped_packets,
            services_user_s: services.user,
            services_kernel_s: services.kernel,
            services_dropped_packets: self.services.count_drops()?,
        })
    }
}
