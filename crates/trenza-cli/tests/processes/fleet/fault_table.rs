//! Each fault of the manual shows in the vehicle's state, the stall's cause, a metric and the alerts, and
//! all of them recover. No counter decreases meanwhile.

mod deployment;

use std::thread::sleep;
use std::time::{Duration, Instant};

use serde_json::Value;
use trenza_testbed::{Node, WAIT_TIMEOUT};

use self::deployment::Deployment;
use self::deployment::Fault::{self, *};
use self::deployment::Traffic::{self, *};
use super::alert_rules::{Scrape, check_alerts};
use super::events::read_time_ms;
use super::find_vehicle;

const MIN_FAULT_DURATION: Duration = Duration::from_secs(8);
const PARALLEL_COUNT: usize = 9;
const NAME: &str = "vehicle-0";

struct Row {
    traffics: &'static [Traffic],
    fault: Fault,
    /// The vehicle has one of these states. It is empty if no gateway can say.
    states: &'static [&'static str],
    /// The longest stall has only these causes, and later perhaps a reset. With "", there may be none.
    causes: &'static [&'static str],
    failed_links: &'static [&'static str],
    /// The sum over all processes of the series that begin so, and its value.
    metric: (&'static str, f64),
    alerts: &'static [&'static str],
}

const FEEDS: &[Traffic] = &[Forward, Tunnel];
const ALL: &[Traffic] = &[Forward, Tunnel, Upload];
const INTERRUPTED: (&str, f64) = ("trenza_feeds_interrupted", 1.0);
const STALLED: (&str, f64) = (r#"trenza_vehicles{state="stalled"}"#, 1.0);
const UNREACHABLE: (&str, f64) = ("trenza_nodes_unreachable", 1.0);
const TIMELY: &[&str] = &["healthy", "degraded"];

#[rustfmt::skip]
const ROWS: &[Row] = &[
    Row { traffics: ALL, fault: LinkOutage, states: &["degraded"], causes: &[""], failed_links: &[], metric: ("trenza_link_healthy", 1.0), alerts: &[] },
    Row { traffics: FEEDS, fault: CoverageLoss, states: &["stalled"], causes: &["no_link"], failed_links: &["a", "b"], metric: INTERRUPTED, alerts: &["FeedInterrupted"] },
    Row { traffics: &[Upload], fault: CoverageLoss, states: &["stalled"], causes: &["no_link"], failed_links: &["a", "b"], metric: STALLED, alerts: &[] },
    Row { traffics: FEEDS, fault: SlowLinks, states: &["late"], causes: &["slow_link", "no_link"], failed_links: &[], metric: INTERRUPTED, alerts: &["FeedInterrupted"] },
    Row { traffics: ALL, fault: GatewayPause, states: TIMELY, causes: &["", "gateway"], failed_links: &[], metric: UNREACHABLE, alerts: &["NodeUnreachable", "ProcessDown"] },
    Row { traffics: &[DirectForward], fault: GatewayPause, states: TIMELY, causes: &["gateway"], failed_links: &[], metric: UNREACHABLE, alerts: &["NodeUnreachable", "ProcessDown"] },
    Row { traffics: ALL, fault: AllGatewaysCrash, states: &[], causes: &["no_link"], failed_links: &[], metric: ("trenza_forward_connected", 0.0), alerts: &["NoGateway", "ProcessDown"] },
    Row { traffics: FEEDS, fault: ConnectorPause, states: &["late"], causes: &["connector"], failed_links: &[], metric: INTERRUPTED, alerts: &["ConnectorUnreachable", "FeedInterrupted", "ProcessDown"] },
    Row { traffics: &[Forward], fault: ServiceHang, states: &["late"], causes: &["service"], failed_links: &[], metric: INTERRUPTED, alerts: &["FeedInterrupted", "ServiceFailing"] },
    Row { traffics: &[Tunnel], fault: ServiceHang, states: &["late"], causes: &["service"], failed_links: &[], metric: INTERRUPTED, alerts: &["FeedInterrupted"] },
    Row { traffics: FEEDS, fault: ServiceStop, states: &["late"], causes: &["connection"], failed_links: &[], metric: INTERRUPTED, alerts: &["FeedInterrupted"] },
    Row { traffics: FEEDS, fault: AgentPause, states: &["stalled"], causes: &["agent_pause"], failed_links: &[], metric: INTERRUPTED, alerts: &["FeedInterrupted"] },
    Row { traffics: FEEDS, fault: AgentCrash, states: &["stalled"], causes: &["agent_restart"], failed_links: &[], metric: INTERRUPTED, alerts: &["FeedInterrupted"] },
    Row { traffics: &[Upload], fault: AgentCrash, states: &["stalled"], causes: &[""], failed_links: &[], metric: STALLED, alerts: &[] },
    Row { traffics: &[Upload], fault: StoreFailure, states: TIMELY, causes: &[""], failed_links: &[], metric: ("trenza_upload_store_unavailable", 2.0), alerts: &["UploadStoreUnavailable"] },
    Row { traffics: &[Upload], fault: LinkInSpool, states: TIMELY, causes: &[""], failed_links: &[], metric: ("trenza_spool_failed_files", 1.0), alerts: &["SpoolFailing"] },
];

/// Repeats `check` until it passes.
#[track_caller]
fn wait_for_success<T>(mut check: impl FnMut() -> Result<T, String>) -> T {
    let start = Instant::now();
    loop {
        match check() {
            Ok(value) => return value,
            Err(error) => assert!(start.elapsed() < 2 * WAIT_TIMEOUT, "{error}"),
        }
        sleep(Duration::from_millis(500));
    }
}

fn ensure_equal<T: PartialEq + std::fmt::Debug>(
    name: &str,
    value: T,
    allowed: &[T],
) -> Result<(), String> {
    (allowed.contains(&value).then_some(()))
        .ok_or(format!("{name} is {value:?}, expected one of {allowed:?}"))
}

fn sum_series(scrapes: &[Scrape], prefix: &str) -> f64 {
    let series = scrapes.iter().flatten();
    (series
        .filter(|(name, _)| name.starts_with(prefix))
        .map(|(_, value)| value))
    .sum()
}

struct Observer {
    deployment: Deployment,
    /// The latest scrapes of the running processes.
    previous: [Scrape; 4],
}

impl Observer {
    fn scrape_processes(&mut self) -> [Scrape; 4] {
        let scrapes = self.deployment.scrape_processes();
        for (previous, scrape) in self.previous.iter_mut().zip(&scrapes) {
            for (series, value) in scrape.iter().filter(|(name, _)| name.contains("_total")) {
                let old_value = previous.insert(series.clone(), *value).unwrap_or(0.0);
                assert!(
                    *value >= old_value,
                    "{series} fell from {old_value} to {value}"
                );
            }
        }
        scrapes
    }

    fn check_state(&self, states: &[&str]) -> Result<Value, String> {
        let vehicle = find_vehicle(self.deployment.get_spare_gateway(), NAME);
        let state = vehicle["state"].as_str().unwrap_or_default();
        ensure_equal(&format!("the state of {vehicle}"), state, states)?;
        Ok(vehicle)
    }

    /// Returns the scrapes once the traffic flows, every process is ready, and no alert fires.
    fn wait_until_healthy(&mut self, traffic: Traffic) -> [Scrape; 4] {
        let metric = match traffic {
            Upload => "trenza_uploads_saved_total",
            _ => "trenza_ready",
        };
        let start_value = sum_series(&self.scrape_processes(), metric);
        wait_for_success(|| {
            let vehicle = self.check_state(&["healthy"])?;
            let scrapes = self.scrape_processes();
            let is_flowing = match traffic {
                Upload => sum_series(&scrapes, metric) > start_value,
                _ => vehicle["report"]["feed"]["age_ms"].is_u64(),
            };
            ensure_equal("is_flowing", is_flowing, &[true])?;
            ensure_equal("trenza_ready", sum_series(&scrapes, "trenza_ready"), &[4.0])?;
            check_alerts(&scrapes, &scrapes, &[]).map(|()| scrapes)
        })
    }
}

fn check_stall(gateway: &Node, start_ms: i64, row: &Row) -> Result<(), String> {
    let mut command = gateway.create_command("events");
    let output = command.args([NAME, "--json"]).output().unwrap();
    let events: Vec<Value> = serde_json::from_slice(&output.stdout).unwrap_or_default();
    let get_number = |event: &Value, key: &str| event[key].as_i64().unwrap_or(0);
    // A busy machine can add short stalls with any cause.
    let stalls = events.into_iter().filter(|event| {
        let duration_ms = get_number(event, "duration_ms");
        let is_expected = row.causes.iter().any(|cause| event["cause"] == *cause);
        (duration_ms > 3000 || is_expected) && get_number(event, "time_ms") + duration_ms > start_ms
    });
    let Some(stall) = stalls.max_by_key(|event| get_number(event, "duration_ms")) else {
        return ensure_equal("the cause without a stall", "", row.causes);
    };
    let name = stall.to_string();
    ensure_equal(&name, &stall["has_ended"], &[&true.into()])?;
    ensure_equal(&name, stall["cause"].as_str().unwrap(), row.causes)?;
    let later_causes = stall["later_causes"].as_array().into_iter().flatten();
    for cause in later_causes.filter(|cause| *cause != "connection") {
        ensure_equal(&name, cause.as_str().unwrap(), row.causes)?;
    }
    println!("{:?}: {}", row.fault, stall["description"]);
    let links = stall["failed_links"]
        .as_array()
        .cloned()
        .unwrap_or_default();
    let has_links = row
        .failed_links
        .iter()
        .all(|link| links.contains(&(*link).into()));
    ensure_equal(&name, has_links, &[true])
}

fn check_row(traffic: Traffic, row: &Row) {
    let mut observer = Observer {
        deployment: Deployment::start(traffic),
        previous: Default::default(),
    };
    let before = observer.wait_until_healthy(traffic);
    let start_ms = read_time_ms();
    observer.deployment.set_fault(row.fault, true);
    match row.fault {
        AllGatewaysCrash => observer.previous[..2].fill(Scrape::new()),
        AgentCrash => observer.previous[3].clear(),
        _ => {}
    }
    sleep(MIN_FAULT_DURATION);
    wait_for_success(|| {
        if !row.states.is_empty() {
            observer.check_state(row.states)?;
        }
        let (scrapes, (metric, expected)) = (observer.scrape_processes(), row.metric);
        ensure_equal(metric, sum_series(&scrapes, metric), &[expected])?;
        check_alerts(&before, &scrapes, row.alerts)
    });
    observer.deployment.set_fault(row.fault, false);
    observer.wait_until_healthy(traffic);
    for gateway in &observer.deployment.network.gateways {
        wait_for_success(|| check_stall(gateway, start_ms, row));
    }
}

#[test]
#[ignore = "needs root, and takes 100 s"]
fn each_fault_shows_in_the_state_the_history_the_metrics_and_the_alerts() {
    let cases = (ROWS.iter()).flat_map(|row| row.traffics.iter().map(move |each| (*each, row)));
    let mut failures = Vec::new();
    for chunk in Vec::from_iter(cases).chunks(PARALLEL_COUNT) {
        let threads = Vec::from_iter(chunk.iter().map(|&(traffic, row)| {
            let name = format!("{:?} with {traffic:?}", row.fault);
            let builder = std::thread::Builder::new().name(name.clone());
            (
                name,
                builder.spawn(move || check_row(traffic, row)).unwrap(),
            )
        }));
        failures.extend(
            (threads.into_iter()).filter_map(|(name, thread)| thread.join().err().map(|_| name)),
        );
    }
    assert!(failures.is_empty(), "{failures:?}");
}
