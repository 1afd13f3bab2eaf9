//! `trenza demo`: a cluster and three vehicles whose links and gateways fail, with every byte verified.

mod display;
mod phase;
mod uploader;
mod vehicle;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use trenza_testbed::{LinkSpec, Node, Service, Testbed, TestbedConfig, WAIT_TIMEOUT};

use self::display::Display;
use self::phase::PHASES;
use self::vehicle::Vehicle;

const GATEWAY_COUNT: u8 = 3;
const VEHICLE_COUNT: u8 = 3;
const LOSS_PERCENT: f64 = 3.0;
/// A shorter run shortens the phases; a longer one repeats them.
const MAX_PHASE_DURATION: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct Arguments {
    /// For how long the vehicles send.
    #[arg(long, value_name = "SECONDS", default_value_t = 30, value_parser = clap::value_parser!(u32).range(1..))]
    duration_s: u32,
    /// The source of the links' random losses.
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

struct Demo {
    vehicles: Vec<Vehicle>,
    display: Display,
    is_interrupted: Arc<AtomicBool>,
    testbed: Testbed,
    /// When gateways were killed.
    crash_times: Vec<Instant>,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let mut demo = Demo::start(arguments.seed)?;
    demo.run_phases(Duration::from_secs(arguments.duration_s.into()))?;
    demo.drain_traffic()?;
    demo.display.clear();
    demo.report_result()
}

impl Demo {
    fn start(seed: u64) -> Result<Self> {
        // Ending through the normal path removes the temporary directory.
        let is_interrupted = Arc::new(AtomicBool::new(false));
        for signal in [SIGHUP, SIGINT, SIGTERM] {
            signal_hook::flag::register(signal, is_interrupted.clone())?;
        }
        let display = Display::new();
        display.print_line(&format!(
            "Starting a connector, {GATEWAY_COUNT} gateways and {VEHICLE_COUNT} ambulances. Each ambulance sends a\n\
             monitor feed, video and uploads over four emulated links with {LOSS_PERCENT}% loss."
        ));
        let mut testbed = Testbed::new(TestbedConfig {
            program: std::env::current_exe()?,
            gateway_count: GATEWAY_COUNT,
            vehicle_count: VEHICLE_COUNT,
            links: LinkSpec::list_vehicle_links(LOSS_PERCENT / 100.0),
            seed,
        })?;
        testbed.add_connectors(1)?;
        testbed.configure_peers()?;
        testbed.start()?;
        let vehicles = (0..testbed.agents.len()).map(|index| Vehicle::start(&testbed, index));
        let vehicles: Vec<_> = vehicles.collect::<Result<_>>()?;
        display.print_introduction(&testbed, &vehicles);
        Ok(Self {
            vehicles,
            display,
            is_interrupted,
            testbed,
            crash_times: Vec::new(),
        })
    }

    fn run_phases(&mut self, duration: Duration) -> Result<()> {
        let start = Instant::now();
        let phase_duration = (duration / PHASES.len() as u32).min(MAX_PHASE_DURATION);
        for (phase, number) in PHASES.iter().cycle().zip(1..) {
            if start.elapsed() >= duration {
                break;
            }
            self.display.start_phase(phase);
            phase.apply(&mut self.testbed);
            if phase.kills_gateway {
                self.kill_gateway()?;
            }
            while start.elapsed() < (phase_duration * number).min(duration) {
                self.poll()?;
            }
        }
        Ok(())
    }

    /// Kills the first vehicle's gateway, and restarts the one that was killed before it.
    fn kill_gateway(&mut self) -> Result<()> {
        let index = self.testbed.find_gateway(0, Service::Monitor)?;
        let gateways = &mut self.testbed.gateways;
        let mut stopped = gateways.iter_mut().filter(|node| node.process.is_none());
        stopped.try_for_each(Node::start)?;
        gateways[index].kill();
        self.crash_times.push(Instant::now());
        Ok(())
    }

    /// Lets the data that has been generated arrive. What does not arrive fails the demo.
    fn drain_traffic(&mut self) -> Result<()> {
        self.display.start_phase(&phase::DRAIN);
        phase::DRAIN.apply(&mut self.testbed);
        self.vehicles.iter_mut().for_each(Vehicle::stop);
        let start = Instant::now();
        while !self.vehicles.iter().all(Vehicle::is_drained) && start.elapsed() < WAIT_TIMEOUT {
            self.poll()?;
        }
        Ok(())
    }

    fn poll(&mut self) -> Result<()> {
        thread::sleep(POLL_INTERVAL);
        ensure!(!self.is_interrupted.load(Ordering::Relaxed), "interrupted");
        for node in self
            .testbed
            .gateways
            .iter_mut()
            .filter(|gateway| gateway.process.is_some())
            .chain(&mut self.testbed.connectors)
            .chain(&mut self.testbed.agents)
        {
            node.ensure_running()?;
        }
        for vehicle in &mut self.vehicles {
            vehicle.uploader.poll(&self.testbed)?;
        }
        self.display.update(&self.testbed, &self.vehicles);
        Ok(())
    }

    fn report_result(&self) -> Result<()> {
        self.display.print_summary(&self.testbed, &self.vehicles);
        let vehicles = self.vehicles.iter();
        let failures: Vec<_> = vehicles
            .flat_map(|vehicle| vehicle.list_failures(&self.testbed, &self.crash_times))
            .collect();
        if failures.is_empty() {
            self.display.print_line(
                "PASS: every byte arrived intact and in order, every upload was saved,\n\
                 no connection closed, and no feed stalled for 1 s + 3 RTT of a working link,\n\
                 except video for under 5 s while it left a killed gateway.",
            );
            return Ok(());
        }
        for failure in &failures {
            self.display.print_line(&format!("FAIL: {failure}"));
        }
        anyhow::bail!("{} checks failed", failures.len())
    }
}
