//! Starts, pauses and kills a node's processes on schedule, and samples what they use.

use std::io::{BufRead, BufReader, Write};
use std::net::UdpSocket;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde::Serialize;

use super::clock::Clock;
use super::node::NodeSettings;
use super::system::{ProcessUsage, count_socket_drops, list_sample_times};
use crate::plan::{NodeTransition, Plan};
use crate::time::{Time, to_seconds};

/// A node's process. Dropping it ends the process.
struct Process(trenza_testbed::Process);

impl Process {
    fn write_message(&mut self, message: &impl Serialize) -> Result<()> {
        let input = self
            .0
            .0
            .stdin
            .as_mut()
            .context("the node has no standard input")?;
        Ok(writeln!(input, "{}", serde_json::to_string(message)?)?)
    }

    fn send_signal(&self, signal: Signal) -> Result<()> {
        Ok(kill(Pid::from_raw(self.0.0.id().try_into()?), signal)?)
    }

    /// Waiting closes standard input, at which the node writes out its events and kills itself.
    fn crash(mut self) -> Result<()> {
        let status = self.0.0.wait()?;
        ensure!(
            status.signal() == Some(Signal::SIGKILL as i32),
            "the process ended with {status}"
        );
        Ok(())
    }
}

/// What a node's processes did during the run.
#[derive(Default)]
pub struct NodeRecord {
    /// At each sample time, with the CPU time of earlier processes included.
    pub samples: Vec<ProcessUsage>,
    /// The longest time from a scheduled crash to the exit.
    pub crash_delay: Time,
    /// The datagrams that the sockets of its last process dropped.
    pub dropped_packets: u64,
}

pub struct Supervisor<'a> {
    program: &'a Path,
    pub settings: NodeSettings,
    process: Option<Process>,
    /// Keeps the port, and prevents ICMP errors, while the node is down.
    placeholder: Option<UdpSocket>,
    /// The CPU time of processes that have ended.
    earlier_usage: ProcessUsage,
    record: NodeRecord,
}

impl<'a> Supervisor<'a> {
    /// Starts the node's first process, which chooses the port.
    pub fn start(program: &'a Path, settings: NodeSettings) -> Result<Self> {
        let mut supervisor = Self {
            program,
            settings,
            process: None,
            placeholder: None,
            earlier_usage: ProcessUsage::default(),
            record: NodeRecord::default(),
        };
        supervisor.spawn_process()?;
        Ok(supervisor)
    }

    fn spawn_process(&mut self) -> Result<()> {
        self.placeholder = None;
        let mut command = Command::new(self.program);
        command.arg("node").stdout(Stdio::piped());
        let child = trenza_testbed::Process::spawn_with_stdin(&mut command, Stdio::piped())?;
        let process = self.process.insert(Process(child));
        process.write_message(&self.settings)?;
        let output = process
            .0
            .0
            .stdout
            .take()
            .context("the node has no standard output")?;
        let address = BufReader::new(output)
            .lines()
            .next()
            .context("the node ended at its start")?;
        self.settings.listen = address?.parse()?;
        Ok(())
    }

    /// Follows the plan to its end, or until another thread sets `is_aborted`.
    pub fn run(
        mut self,
        plan: &Plan,
        start: SystemTime,
        is_aborted: &AtomicBool,
    ) -> Result<NodeRecord> {
        let clock = Clock::new(start);
        let node = &plan.nodes[usize::from(self.settings.index)];
        self.process
            .as_mut()
            .context("the node is not running")?
            .write_message(&start)?;
        if node
            .downtimes
            .first()
            .is_some_and(|downtime| downtime.start == 0 && downtime.end > 0)
        {
            self.apply_transition(NodeTransition::Crash, start)?;
        }
        let mut transitions = node.list_transitions().into_iter().peekable();
        for sample_time in
            list_sample_times(plan).take_while(|_| !is_aborted.load(Ordering::Relaxed))
        {
            while let Some((time, transition)) =
                transitions.next_if(|(time, _)| *time < sample_time)
            {
                clock.sleep_until(time);
                self.apply_transition(transition, start)?;
                if transition == NodeTransition::Crash {
                    self.record.crash_delay = self.record.crash_delay.max(clock.now() - time);
                }
            }
            clock.sleep_until(sample_time);
            let usage = self
                .measure_usage()
                .with_context(|| format!("at {} s", to_seconds(sample_time)))?;
            self.record.samples.push(usage);
        }
        if self.process.is_some() {
            self.record.dropped_packets = count_socket_drops(&[self.settings.listen.port()])?;
            self.apply_transition(NodeTransition::Resume, start)?;
            self.apply_transition(NodeTransition::Crash, start)?;
        }
        Ok(self.record)
    }

    fn measure_usage(&mut self) -> Result<ProcessUsage> {
        let Some(Process(child)) = &mut self.process else {
            return Ok(self.earlier_usage);
        };
        if let Some(status) = child.poll_exit()? {
            bail!("the process ended with {status}");
        }
        Ok(self.earlier_usage + ProcessUsage::read(child.0.id())?)
    }

    fn apply_transition(&mut self, transition: NodeTransition, start: SystemTime) -> Result<()> {
        match (transition, &self.process) {
            (NodeTransition::Start, None) => {
                self.spawn_process()?;
                self.process
                    .iter_mut()
                    .try_for_each(|process| process.write_message(&start))
            }
            (NodeTransition::Pause, Some(process)) => process.send_signal(Signal::SIGSTOP),
            (NodeTransition::Resume, Some(process)) => process.send_signal(Signal::SIGCONT),
            (NodeTransition::Crash, Some(_)) => {
                self.earlier_usage = ProcessUsage {
                    resident_bytes: 0,
                    ..self.measure_usage()?
                };
                self.process.take().map_or(Ok(()), Process::crash)?;
                self.placeholder = Some(UdpSocket::bind(self.settings.listen)?);
                Ok(())
            }
            _ => Ok(()),
        }
    }
}
