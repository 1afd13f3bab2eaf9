//! Checks that a weak link is no worse than a dead one, by running each case both ways.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use itertools::{Itertools, iproduct};
use rayon::prelude::*;

use crate::plan::Plan;
use crate::report::Report;
use crate::scenario::{
    BlockedDirection, Fault, FaultKind, FlowDirection, Interface, LinkProfile, Scenario,
};
use crate::simulation::simulate;
use crate::stack::table::{build_table, format_figure};

const WEAK_START_S: f64 = 12.0;
const WEAK_DURATION_S: f64 = 30.0;
const OTHER_FAILURE_S: f64 = 9.0;
const FADE_STEP_COUNT: u32 = 30;
const MAX_EXTRA_AGE_MS: f64 = 200.0;
const MAX_METERED_RATIO: f64 = 1.1;

/// How a link is weak.
#[derive(Clone, Copy, Debug, strum::Display)]
enum Weakness {
    #[strum(to_string = "{0}_kbit_s")]
    Rate(f64),
    #[strum(to_string = "{0}_percent_loss")]
    Loss(f64),
    #[strum(to_string = "{0}_percent_loss_at_200_ms")]
    LossAndDelay(f64),
    #[strum(to_string = "{0}_ms_rtt")]
    Delay(f64),
    /// The rate falls geometrically to 16 kbit/s, and the loss rises linearly by this percentage.
    #[strum(to_string = "fade_to_{0}_percent_loss")]
    Fade(f64),
}

impl Weakness {
    fn list_all() -> Vec<Self> {
        [
            &[16.0, 48.0, 72.0, 96.0, 128.0, 180.0, 250.0].map(Self::Rate)[..],
            &[5.0, 10.0, 20.0, 35.0, 50.0].map(Self::Loss),
            &[10.0, 25.0, 50.0].map(Self::LossAndDelay),
            &[1000.0, 2000.0, 6000.0].map(Self::Delay),
            &[0.0, 40.0].map(Self::Fade),
        ]
        .concat()
    }

    /// The overrides of `profile`, which divide the weak period equally.
    fn list_steps(self, profile: &LinkProfile) -> Vec<LinkProfile> {
        let create_step = |rate, random_loss_percent, rtt_ms| LinkProfile {
            uplink_kbit_s: rate,
            downlink_kbit_s: rate,
            random_loss_percent,
            rtt_ms,
            ..LinkProfile::default()
        };
        match self {
            Self::Rate(rate) => vec![create_step(Some(rate), None, None)],
            Self::Loss(percent) => vec![create_step(None, Some(percent), None)],
            Self::LossAndDelay(percent) => vec![create_step(None, Some(percent), Some(200.0))],
            Self::Delay(rtt_ms) => vec![create_step(None, None, Some(rtt_ms))],
            Self::Fade(percent) => Vec::from_iter((1..=FADE_STEP_COUNT).map(|step| {
                let progress = f64::from(step) / f64::from(FADE_STEP_COUNT);
                let rate = (profile.uplink_kbit_s).map(|rate| rate * (16.0 / rate).powf(progress));
                let loss = (profile.random_loss_percent).map(|loss| loss + percent * progress);
                create_step(rate, loss, None)
            })),
        }
    }
}

fn create_fault(link: Interface, at_s: f64, duration_s: Option<f64>, kind: FaultKind) -> Fault {
    Fault {
        links: Some(vec![link]),
        ..Fault::new(at_s, duration_s, kind)
    }
}

fn create_black_hole(link: Interface, at_s: f64, duration_s: Option<f64>) -> Fault {
    let kind = FaultKind::BlackHole {
        direction: BlockedDirection::Both,
        rebind_on_end: false,
    };
    create_fault(link, at_s, duration_s, kind)
}

/// `base` with its first modem weak, or else dead for the same period.
fn derive_scenario(base: &Scenario, weakness: Option<Weakness>) -> Scenario {
    let (mut scenario, link) = (base.clone(), Interface::CellularA);
    let Some(weakness) = weakness else {
        scenario.name += "_dead";
        let fault = create_black_hole(link, WEAK_START_S, Some(WEAK_DURATION_S));
        scenario.faults.push(fault);
        return scenario;
    };
    scenario.name += &format!("_{weakness}");
    let steps = weakness.list_steps(&base.link_profiles["cell_a"]);
    let step_s = WEAK_DURATION_S / steps.len() as f64;
    for (index, values) in steps.into_iter().map(Box::new).enumerate() {
        let at_s = WEAK_START_S + index as f64 * step_s;
        let fault = create_fault(link, at_s, Some(step_s), FaultKind::SetLink { values });
        scenario.faults.push(fault);
    }
    scenario
}

/// The values of the checks in `base.toml`.
#[derive(Clone, Copy)]
struct Figures {
    median_age_ms: f64,
    tail_age_ms: f64,
    metered_bytes: f64,
    violation_count: f64,
}

/// The options of `sweep-weak-links`.
#[derive(Args)]
pub struct SweepArguments {
    /// Runs only the cases whose name contains one of these texts.
    pub filters: Vec<String>,
    /// The vehicles in each run.
    #[arg(long, default_value_t = 20)]
    pub vehicle_count: u32,
    /// The seed of each run.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Also accepts this many metered bytes for each vehicle above the dead link's. Beside a working
    /// modem, that costs about 400 bytes, so one repeated keep-alive is more than 10%.
    #[arg(long, default_value_t = 0)]
    pub metered_tolerance_bytes: u32,
    /// Where each run is written as a scenario file that replays with `run --simulate`.
    #[arg(long)]
    pub output_directory: Option<PathBuf>,
}

impl SweepArguments {
    /// Returns the table of all cases, and whether each is within the limits.
    pub fn run_sweep(&self) -> Result<(String, bool)> {
        let mut rows = Vec::new();
        for base in self.list_bases()? {
            let mut scenarios = (Weakness::list_all().into_iter())
                .map(|weakness| derive_scenario(&base, Some(weakness)))
                .filter(|scenario| self.is_selected(&scenario.name))
                .collect_vec();
            if scenarios.is_empty() {
                continue;
            }
            scenarios.insert(0, derive_scenario(&base, None));
            let runs = scenarios
                .par_iter()
                .map(|scenario| self.measure_run(scenario));
            let figures: Vec<_> = runs.collect::<Result<_>>()?;
            let cases = scenarios.into_iter().zip(&figures).skip(1);
            rows.extend(cases.map(|(scenario, weak)| {
                evaluate_case(
                    scenario.name,
                    *weak,
                    figures[0],
                    self.metered_tolerance_bytes,
                )
            }));
        }
        ensure!(!rows.is_empty(), "no case matches {:?}", self.filters);
        let is_success = rows.iter().all(|(_, is_within_limits)| *is_within_limits);
        let header = [
            "Case",
            "Median ms",
            "p99.9 ms (dead)",
            "Metered kB (dead)",
            "Stalls (dead)",
            "Missed",
        ];
        let cells = rows.into_iter().map(|(cells, _)| cells);
        let table = build_table(header.map(String::from), cells);
        Ok((table.to_string(), is_success))
    }

    fn is_selected(&self, name: &str) -> bool {
        self.filters.is_empty() || self.filters.iter().any(|filter| name.contains(filter))
    }

    /// The monitor in each direction, with the second modem dead and working.
    fn list_bases(&self) -> Result<Vec<Scenario>> {
        let mut base = Scenario::parse(include_str!("base.toml"))?;
        base.seed = self.seed;
        base.vehicle_groups[0].vehicle_count = self.vehicle_count;
        base.validate()?;
        let directions = [
            ("uplink", FlowDirection::Uplink),
            ("downlink", FlowDirection::Downlink),
        ];
        let variants = iproduct!([("alone", true), ("paired", false)], directions);
        let scenarios = variants.map(|((layout, is_alone), (name, direction))| {
            let mut scenario = base.clone();
            scenario.name = format!("{layout}_{name}");
            if let Some(monitor) = scenario.traffic_profiles.get_mut("monitor") {
                monitor.direction = direction;
            }
            let failure = create_black_hole(Interface::CellularB, OTHER_FAILURE_S, None);
            scenario.faults.extend(is_alone.then_some(failure));
            scenario
        });
        Ok(scenarios.collect())
    }

    fn measure_run(&self, scenario: &Scenario) -> Result<Figures> {
        if let Some(directory) = &self.output_directory {
            let path = directory.join(&scenario.name).with_extension("toml");
            let text = toml::to_string(scenario)?;
            std::fs::create_dir_all(directory)
                .and_then(|()| std::fs::write(&path, text))
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        let plan = Plan::new(scenario.clone(), 1.0, None)?;
        let report = Report::new(&plan, simulate(&plan)?, None);
        let get_value = |index: usize| report.checks[index].value.unwrap_or(f64::INFINITY);
        Ok(Figures {
            median_age_ms: get_value(0),
            tail_age_ms: get_value(1),
            metered_bytes: get_value(2),
            violation_count: get_value(3),
        })
    }
}

/// The case's table row, and whether it is within the limits.
fn evaluate_case(
    name: String,
    weak: Figures,
    dead: Figures,
    tolerance_bytes: u32,
) -> (Vec<String>, bool) {
    let metered_limit = (MAX_METERED_RATIO * dead.metered_bytes)
        .max(dead.metered_bytes + f64::from(tolerance_bytes));
    let misses = [
        (weak.tail_age_ms > dead.tail_age_ms + MAX_EXTRA_AGE_MS).then_some("age"),
        (weak.metered_bytes > metered_limit).then_some("metered"),
    ];
    let misses = misses.into_iter().flatten().join(", ");
    let is_within_limits = misses.is_empty();
    let format_pair = |get_value: fn(Figures) -> f64| {
        let [weak, dead] = [weak, dead].map(get_value).map(format_figure);
        format!("{weak} ({dead})")
    };
    let cells = vec![
        name,
        format_figure(weak.median_age_ms),
        format_pair(|figures| figures.tail_age_ms),
        format_pair(|figures| figures.metered_bytes / 1000.0),
        format!("{} ({})", weak.violation_count, dead.violation_count),
        misses,
    ];
    (cells, is_within_limits)
}
