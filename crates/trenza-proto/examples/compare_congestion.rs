//! Prints how each congestion controller does on emulated links, as a Markdown table.
//!
//! Usage: `compare_congestion <text that a row contains> [<directory of Mahimahi traces>]`

#[path = "../tests/congestion/harness/mod.rs"]
mod harness;

use std::error::Error;
use std::{env, fs, thread};

use harness::{Case, Outcome, cases::list_cases, run_case};
use trenza_emulator::Capacity;
use trenza_proto::CongestionAlgorithm::{self, Competitive, Cubic, MaxFilter, Model};

const SEED_COUNT: u64 = 5;

fn main() -> Result<(), Box<dyn Error>> {
    let filter = env::args().nth(1).unwrap_or_default();
    let mut cases: Vec<_> = list_cases()
        .into_iter()
        .map(|(name, case)| (name.to_owned(), case))
        .collect();
    if let Some(directory) = env::args().nth(2) {
        cases.extend(load_trace_cases(&directory)?);
    }
    println!(
        "| Case | Controller | Utilization % (worst) | Delay ms p50, p95, p99.9 | Drops % | Gap ms | Estimate % | Other flow % | Feed sent % |"
    );
    println!("|{}", " --- |".repeat(9));
    for (name, case) in &cases {
        for algorithm in [Model, Competitive, MaxFilter, Cubic] {
            let label = format!("{name} | {algorithm:?}");
            if label.contains(&filter) {
                println!("| {label} | {} |", measure_case(case, algorithm));
            }
        }
    }
    Ok(())
}

fn load_trace_cases(directory: &str) -> Result<Vec<(String, Case)>, Box<dyn Error>> {
    let mut cases = Vec::new();
    for entry in fs::read_dir(directory).map_err(|error| format!("{directory}: {error}"))? {
        let path = entry?.path();
        if path
            .extension()
            .is_some_and(|end| end == "up" || end == "down")
        {
            let mut case = Case::new(10_000, 40)
                .with_noise(1, 0)
                .with_period(2000..120_000);
            case.link.uplink.capacity = Capacity::Trace {
                trace: fs::read_to_string(&path)?
                    .parse()
                    .map(std::sync::Arc::new)?,
                offset: Default::default(),
                scale: 1.0,
            };
            let name = path.file_name().unwrap_or_default().display();
            cases.push((format!("trace {name}"), case.with_queue(2000)));
        }
    }
    cases.sort_by(|first, second| first.0.cmp(&second.0));
    Ok(cases)
}

/// The table cells, each the median over the seeds.
fn measure_case(case: &Case, algorithm: CongestionAlgorithm) -> String {
    let outcomes: Vec<Outcome> = thread::scope(|scope| {
        let runs: Vec<_> = (0..SEED_COUNT)
            .map(|seed| scope.spawn(move || run_case(case, algorithm, seed)))
            .collect();
        runs.into_iter()
            .map(|run| run.join().expect("a run panicked"))
            .collect()
    });
    let sort_values = |get_value: &dyn Fn(&Outcome) -> f64| {
        let mut values: Vec<_> = outcomes.iter().map(get_value).collect();
        values.sort_by(f64::total_cmp);
        values
    };
    let get_median =
        |get_value: &dyn Fn(&Outcome) -> f64| sort_values(get_value)[outcomes.len() / 2];
    let utilizations = sort_values(&|outcome| outcome.utilization * 100.0);
    let delays = [0.5, 0.95, 0.999].map(|quantile| {
        format!(
            "{:.1}",
            get_median(&|outcome| outcome.get_delay_quantile(quantile))
        )
    });
    format!(
        "{:.1} ({:.1}) | {} | {:.1} | {:.0} | {:.0} | {:.0} | {:.0}",
        utilizations[outcomes.len() / 2],
        utilizations[0],
        delays.join(", "),
        get_median(&|outcome| outcome.congestion_loss * 100.0),
        get_median(&|outcome| outcome.longest_gap.as_secs_f64() * 1e3),
        get_median(&|outcome| outcome.rate_ratio * 100.0),
        get_median(&|outcome| outcome.competitor_utilization * 100.0),
        get_median(&|outcome| outcome.feed_share * 100.0),
    )
}
