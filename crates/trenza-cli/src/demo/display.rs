//! The demo's output: a table that a terminal redraws in place, and that a file gets every second.

use std::fmt::Write as _;
use std::io::{self, Write as _};
use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressDrawTarget, ProgressStyle};
use trenza_emulator::Direction;
use trenza_testbed::Testbed;

use super::phase::{PHASES, Phase};
use super::vehicle::Vehicle;

pub struct Display {
    /// Hidden unless standard output is a terminal.
    table: ProgressBar,
    phase: &'static Phase,
    start: Option<Instant>,
    last_update: Instant,
    /// The uplink bytes of each link of each vehicle at `last_update`.
    delivered_bytes: Vec<u64>,
}

impl Display {
    pub fn new() -> Self {
        let style = ProgressStyle::with_template("{msg}").expect("the template is valid");
        Self {
            table: ProgressBar::with_draw_target(None, ProgressDrawTarget::stdout())
                .with_style(style),
            phase: &PHASES[0],
            start: None,
            last_update: Instant::now(),
            delivered_bytes: Vec::new(),
        }
    }

    pub fn print_line(&self, text: &str) {
        // The exit status still gives the result if the reader has closed the pipe.
        let _ = self.table.suspend(|| writeln!(io::stdout(), "{text}"));
    }

    pub fn print_introduction(&self, testbed: &Testbed, vehicles: &[Vehicle]) {
        self.print_line(
            "\nEach gateway's page shows the whole fleet. The gateways and their vehicles:",
        );
        for index in 0..testbed.gateways.len() {
            let connected = vehicles
                .iter()
                .filter(|vehicle| vehicle.gateway_index == index);
            let names: Vec<_> = connected
                .map(|vehicle| testbed.agents[vehicle.index].name.as_str())
                .collect();
            let address = testbed.get_gateway_address(index);
            self.print_line(format!("  http://{address}/  {}", names.join(", ")).trim_end());
        }
        self.print_line(
            "\nAge is that of the backend's newest monitor sample. Links show their Mbit/s.\n",
        );
    }

    pub fn start_phase(&mut self, phase: &'static Phase) {
        self.phase = phase;
        let seconds = self
            .start
            .get_or_insert_with(Instant::now)
            .elapsed()
            .as_secs();
        self.print_line(&format!("[{seconds:>3} s] {}", phase.description));
    }

    pub fn update(&mut self, testbed: &Testbed, vehicles: &[Vehicle]) {
        let interval = Duration::from_millis(if self.table.is_hidden() { 1000 } else { 250 });
        if self.last_update.elapsed() < interval {
            return;
        }
        let rates = self.measure_rates(testbed);
        let mut text = format!("  {:<13} {:>7}", "vehicle", "age");
        for link in &testbed.network.links {
            let _ = write!(text, "  {:>12}", link.name);
        }
        for (vehicle, rates) in vehicles.iter().zip(rates.chunks(self.phase.states.len())) {
            let report = vehicle.monitor.get_report();
            let age = match report.end {
                Some(_) => "ended".to_owned(),
                None => format!("{} ms", report.newest_message_time.elapsed().as_millis()),
            };
            let _ = write!(
                text,
                "\n  {:<13} {age:>7}",
                testbed.agents[vehicle.index].name
            );
            for (state, rate) in self.phase.states.iter().zip(rates) {
                let _ = write!(text, "  {state:>7} {rate:>4.1}");
            }
        }
        if self.table.is_hidden() {
            self.print_line(&text);
        } else {
            self.table.set_message(format!("\n{text}"));
        }
    }

    pub fn clear(&self) {
        self.table.finish_and_clear();
    }

    pub fn print_summary(&self, testbed: &Testbed, vehicles: &[Vehicle]) {
        self.print_line(
            "\n                  monitor sample age         longest  verified      uploads",
        );
        self.print_line(
            "  vehicle         median      p99      max       gap     video        saved",
        );
        for vehicle in vehicles {
            let monitor = vehicle.monitor.get_report();
            let [median, p99, max] =
                [0.5, 0.99, 1.0].map(|quantile| monitor.ages.value_at_quantile(quantile) / 1000);
            self.print_line(&format!(
                "  {:<13} {median:>5} ms {p99:>5} ms {max:>5} ms {:>6} ms {:>6.1} MB {:>9.1} MB",
                testbed.agents[vehicle.index].name,
                monitor.max_gap.as_millis(),
                vehicle.video.get_report().verified_bytes as f64 / 1e6,
                vehicle.uploader.saved_bytes() as f64 / 1e6,
            ));
        }
        self.print_line("");
    }

    /// The uplink Mbit/s of every link since the last call.
    fn measure_rates(&mut self, testbed: &Testbed) -> Vec<f64> {
        let totals: Vec<_> = testbed.network.relay.update_links(|links, _| {
            links
                .iter()
                .map(|link| link.stats(Direction::Uplink).delivered_bytes)
                .collect()
        });
        self.delivered_bytes.resize(totals.len(), 0);
        let seconds = self.last_update.elapsed().as_secs_f64();
        let pairs = totals.iter().zip(&self.delivered_bytes);
        let rates = pairs
            .map(|(total, previous)| (total - previous) as f64 * 8e-6 / seconds)
            .collect();
        (self.delivered_bytes, self.last_update) = (totals, Instant::now());
        rates
    }
}
