//! The cases of the comparison and their targets.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::metric::Metric;

/// Links, traffic and a fault, which every stack gets alike.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Case {
    pub name: String,
    pub description: String,
    pub links: Vec<LinkSpec>,
    pub has_feed: bool,
    pub has_video: bool,
    pub transfer: Option<Transfer>,
    pub fault: Option<Fault>,
    /// If not zero, the feed and the transfer have a connection each, beside this many idle ones.
    /// Only Trenza runs such a case.
    pub idle_connection_count: usize,
    /// Measured time, after the warm-up.
    pub duration_s: f64,
    pub checks: Vec<Check>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct LinkSpec {
    /// In each direction.
    pub rate_mbit_s: u64,
    /// Replaces the uplink rate.
    pub uplink_trace: Option<PathBuf>,
    pub rtt_ms: u64,
    pub loss_percent: f64,
    /// At the mean rate.
    pub queue_ms: u64,
}

/// Direction of a stream that sends as fast as it can.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Transfer {
    Upload,
    Download,
}

/// What happens to the first link, without notice to either side.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    BlackHole,
    RebindAddress,
    RebindPort,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Check {
    pub metric: Metric,
    pub target: Option<Target>,
}

/// The value that the median of Trenza's runs must equal or better.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Target {
    Value(f64),
    /// This multiple of the best peer's median.
    BestPeerTimes(f64),
    /// The same stack's median in the named case.
    Case(String),
}

fn build_link(rate_mbit_s: u64, rtt_ms: u64, loss_percent: f64) -> LinkSpec {
    LinkSpec {
        rate_mbit_s,
        uplink_trace: None,
        rtt_ms,
        loss_percent,
        queue_ms: 200,
    }
}

fn build_link_pair(rate_mbit_s: u64, loss_percent: f64) -> Vec<LinkSpec> {
    [30, 60]
        .map(|rtt_ms| build_link(rate_mbit_s, rtt_ms, loss_percent))
        .into()
}

fn build_check(metric: Metric, value: f64) -> Check {
    Check {
        metric,
        target: Some(Target::Value(value)),
    }
}

fn build_peer_check(metric: Metric, factor: f64) -> Check {
    Check {
        metric,
        target: Some(Target::BestPeerTimes(factor)),
    }
}

fn build_observation(metric: Metric) -> Check {
    Check {
        metric,
        target: None,
    }
}

impl Case {
    pub fn has_traces(&self) -> bool {
        self.links.iter().any(|link| link.uplink_trace.is_some())
    }

    fn derive(&self, name: &str, description: &str, checks: Vec<Check>) -> Self {
        Self {
            name: name.into(),
            description: description.into(),
            checks,
            ..self.clone()
        }
    }

    /// The same case on a vehicle with 75 connections and deep modem queues.
    fn derive_crowded(&self) -> Self {
        let description = format!(
            "{} on separate connections out of 75, with 2 s queues",
            self.name
        );
        let mut case = self.derive(
            &format!("{}-75", self.name),
            &description,
            self.checks.clone(),
        );
        case.idle_connection_count = 73;
        case.links.iter_mut().for_each(|link| link.queue_ms = 2000);
        case
    }
}

fn list_feed_cases() -> Vec<Case> {
    use Metric::*;
    let failure = Case {
        links: build_link_pair(10, 1.0),
        has_feed: true,
        fault: Some(Fault::BlackHole),
        duration_s: 10.0,
        ..Case::default()
    };
    let loss = Case {
        links: build_link_pair(10, 3.0),
        has_feed: true,
        duration_s: 100.0,
        ..Case::default()
    };
    let add_upload = |case: &Case| Case {
        transfer: Some(Transfer::Upload),
        ..case.clone()
    };
    let f1 = failure.derive(
        "F1",
        "feed, 1% loss, link A silently fails",
        vec![build_check(WorstAge, 65.0)],
    );
    let f2 = add_upload(&failure).derive(
        "F2",
        "feed and upload, 1% loss, link A silently fails",
        vec![build_check(WorstAge, 65.0), build_check(LongestGap, 125.0)],
    );
    let f3 = loss.derive(
        "F3",
        "feed, 3% loss on both links",
        vec![build_check(P999Age, 40.0)],
    );
    let f4 = add_upload(&loss).derive(
        "F4",
        "feed and upload, 3% loss on both links",
        vec![build_check(P999Age, 50.0), build_check(Rate, 17.0)],
    );
    let (f2_crowded, f4_crowded) = (f2.derive_crowded(), f4.derive_crowded());
    vec![f1, f2, f2_crowded, f3, f4, f4_crowded]
}

fn list_transfer_cases() -> Vec<Case> {
    use Metric::*;
    let build_upload = |links| Case {
        links,
        transfer: Some(Transfer::Upload),
        duration_s: 30.0,
        ..Case::default()
    };
    let cell = build_link(20, 30, 0.0);
    let build_rebinding = |fault| Case {
        links: vec![cell.clone()],
        transfer: Some(Transfer::Download),
        fault: Some(fault),
        duration_s: 6.0,
        ..Case::default()
    };
    let cell_alone = Check {
        metric: Rate,
        target: Some(Target::Case("T1-cell".into())),
    };
    vec![
        build_upload(vec![cell.clone(), build_link(2, 650, 0.0)]).derive(
            "T1",
            "one stream, 20 Mbit/s at 30 ms and 2 Mbit/s at 650 ms",
            vec![cell_alone, build_check(LongestGap, 60.0)],
        ),
        build_upload(vec![cell.clone()]).derive(
            "T1-cell",
            "T1 without the slow link",
            vec![build_observation(Rate)],
        ),
        build_upload(build_link_pair(20, 3.0)).derive(
            "T2",
            "one stream, two 20 Mbit/s links, 3% loss",
            vec![build_check(CapacityShare, 90.0)],
        ),
        build_upload(build_link_pair(20, 5.0)).derive(
            "T2-5",
            "T2 at 5% loss",
            vec![build_check(CapacityShare, 87.0)],
        ),
        build_rebinding(Fault::RebindAddress).derive(
            "R1",
            "download, the only link's IP address changes",
            vec![build_peer_check(RecoveryTime, 1.0)],
        ),
        build_rebinding(Fault::RebindPort).derive(
            "R1-port",
            "download, the only link's port changes",
            vec![build_check(RecoveryTime, 90.0)],
        ),
    ]
}

/// Pairs each uplink trace in `directory` with the next by name.
fn list_trace_cases(directory: &Path) -> Result<Vec<Case>> {
    let entries = directory
        .read_dir()
        .with_context(|| format!("cannot read {}", directory.display()))?;
    let mut paths: Vec<PathBuf> = entries.map_ok(|entry| entry.path()).try_collect()?;
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "up"));
    paths.sort();
    ensure!(
        paths.len() >= 2,
        "{} has {} *.up traces; at least 2 are needed",
        directory.display(),
        paths.len()
    );
    let build_case = |(index, (first, second)): (usize, (&PathBuf, &PathBuf))| {
        let mut links = build_link_pair(10, 0.0);
        for (link, path) in links.iter_mut().zip([first, second]) {
            link.uplink_trace = Some(path.clone());
            link.queue_ms = 1000;
        }
        let [first, second] =
            [first, second].map(|path| path.file_stem().unwrap_or_default().display());
        Case {
            name: format!("C{}", index + 1),
            description: format!("feed, video and upload on {first} and {second}"),
            links,
            has_feed: true,
            has_video: true,
            transfer: Some(Transfer::Upload),
            duration_s: 60.0,
            checks: vec![
                build_peer_check(Metric::P99Age, 0.5),
                build_peer_check(Metric::LateFrames, 0.5),
                build_observation(Metric::Rate),
            ],
            ..Case::default()
        }
    };
    Ok(paths
        .iter()
        .circular_tuple_windows()
        .enumerate()
        .map(build_case)
        .collect())
}

/// Every case; those on recorded traces only if `trace_directory` is given.
pub fn list_cases(trace_directory: Option<&Path>) -> Result<Vec<Case>> {
    let trace_cases = trace_directory.map(list_trace_cases).transpose()?;
    Ok([
        list_feed_cases(),
        list_transfer_cases(),
        trace_cases.unwrap_or_default(),
    ]
    .concat())
}
