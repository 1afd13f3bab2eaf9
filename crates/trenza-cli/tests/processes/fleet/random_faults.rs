//! Compares the reported state with the age at the service, under faults in a seeded order.

use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rustix::process::Signal;
use trenza_emulator::Direction;

use super::machine_pauses::MachinePauses;
use super::measured_feed::{MeasuredFeed, Route};
use crate::operations::*;

/// The recovery bound of the slower link.
const BOUND: Duration = Duration::from_millis(1170);
/// How long a feed may be past its bound before every node shows it.
const DETECTION_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// An agent records a stall 600 ms past the bound, which shorter pauses of the machine cannot cause.
const MAX_HARMLESS_PAUSE: Duration = Duration::from_millis(500);
/// The states of the alert in docs/monitoring.md.
pub const ALERT_STATES: [&str; 3] = ["stalled", "late", "unknown"];

#[derive(Clone, Copy, Debug)]
enum Fault {
    OneLink,
    Outage,
    DownlinkOutage,
    SlowUplink,
    GatewayCrash,
    GatewayPause,
    ServiceStop,
    ServiceHang,
    ConnectorCrash,
    ConnectorPause,
}

impl Fault {
    /// `index` is that of the feed's gateway, or of a link.
    fn set_active(self, feed: &mut MeasuredFeed, index: usize, is_active: bool) {
        let select = |directions: &'static [Direction]| if is_active { directions } else { &[] };
        let signal = if is_active {
            Signal::STOP
        } else {
            Signal::CONT
        };
        let testbed = &mut feed.testbed;
        match self {
            Self::OneLink => (testbed.network).set_outage(0, index, select(&Direction::BOTH)),
            Self::Outage => feed.set_outages(select(&Direction::BOTH)),
            Self::DownlinkOutage => feed.set_outages(select(&[Direction::Downlink])),
            Self::SlowUplink => feed.set_uplink_rate(if is_active { 8000 } else { 10_000_000 }),
            Self::GatewayCrash if is_active => testbed.gateways[index].kill(),
            Self::GatewayCrash => testbed.gateways[index].start().unwrap(),
            Self::GatewayPause => testbed.gateways[index].send_signal(signal).unwrap(),
            Self::ServiceStop if is_active => feed.service = None,
            Self::ServiceStop => feed.start_service(),
            Self::ServiceHang => feed.is_service_hung.store(is_active, Relaxed),
            Self::ConnectorCrash if is_active => testbed.connectors[0].kill(),
            Self::ConnectorCrash => testbed.connectors[0].start().unwrap(),
            Self::ConnectorPause => testbed.connectors[0].send_signal(signal).unwrap(),
        }
    }
}

/// What the nodes at `indices` and the agent wrongly say about a feed that is past its bound.
fn list_false_claims(feed: &MeasuredFeed, indices: &[usize]) -> Vec<String> {
    let mut claims = Vec::from_iter(feed.is_agent_ready().then(|| "ready".to_owned()));
    let mut has_alert = false;
    for &index in indices {
        let address = feed.testbed.get_gateway_address(index);
        let vehicle = feed.get_vehicle(index);
        if !ALERT_STATES.iter().any(|state| vehicle["state"] == *state) {
            claims.push(vehicle.to_string());
        }
        let metrics = get_http(address, "/metrics").1;
        let is_counted = |state| metrics.contains(&format!("vehicles{{state=\"{state}\"}} 1"));
        has_alert |= ALERT_STATES.into_iter().any(is_counted);
    }
    claims.extend((!has_alert).then(|| "no alert".into()));
    claims
}

/// Takes and returns the number of the vehicle's stalls.
fn check_fault(feed: &mut MeasuredFeed, fault: Fault, duration: Duration, stall_count: u64) -> u64 {
    let index = feed.find_gateway();
    let is_absent = matches!(fault, Fault::GatewayCrash | Fault::GatewayPause);
    let indices = Vec::from_iter((0..2).filter(|other| !is_absent || *other != index));
    let pauses = MachinePauses::start();
    fault.set_active(feed, index, true);
    let start = Instant::now();
    let (mut check_count, mut previous_alert) = (0, true);
    let mut check_claims = |feed: &MeasuredFeed| {
        let age = feed.get_age();
        let mut claims = list_false_claims(feed, &indices);
        sleep(POLL_INTERVAL);
        if age.min(feed.get_age()) > BOUND + DETECTION_TIMEOUT + pauses.get_total() {
            // The nodes are not read at once, so a vehicle that moves may be missed by one sum.
            let has_alert = claims.pop_if(|claim| claim == "no alert").is_none();
            assert!(
                has_alert || previous_alert,
                "{fault:?}: no alert at an age of {age:?}"
            );
            assert!(
                claims.is_empty(),
                "{fault:?} at an age of {age:?}: {claims:#?}"
            );
            (check_count, previous_alert) = (check_count + 1, has_alert);
        }
    };
    // A pause of the machine postpones the checks by its length, and removes none.
    while start.elapsed() < duration + pauses.get_total() {
        check_claims(feed);
    }
    fault.set_active(feed, index, false);
    // The feed stays old for some time after its fault.
    wait_until("a feed within its bound", || {
        check_claims(feed);
        feed.get_age() < BOUND
    });
    feed.wait_until_healthy();
    let new_stall_count = feed.count_stalls();
    let max_age = feed.take_max_age();
    println!(
        "{:?} {fault:?}: age {max_age:.1?}, {check_count} checks, paused for {:.1?}",
        feed.route,
        pauses.get_total()
    );
    if max_age < BOUND && pauses.get_total() < MAX_HARMLESS_PAUSE {
        assert_eq!(
            new_stall_count, stall_count,
            "{fault:?} with an age of {max_age:?}"
        );
    }
    new_stall_count
}

#[test]
fn the_state_agrees_with_the_age_at_the_service() {
    use Fault::*;
    let seed = std::env::var("TRENZA_SEED").map_or(1, |seed| seed.parse().unwrap());
    let mut generator = Xoshiro256PlusPlus::seed_from_u64(seed);
    let routes = [(false, false), (false, true), (true, false), (true, true)];
    let routes = routes.map(|(is_udp, has_connector)| Route::new(is_udp, has_connector));
    let mut runs = Vec::new();
    for route in routes {
        let mut faults = vec![OneLink, Outage, DownlinkOutage, SlowUplink, ServiceStop];
        faults.extend([GatewayCrash, GatewayPause]);
        if route.has_connector {
            faults.extend([ConnectorCrash, ConnectorPause]);
        }
        faults.shuffle(&mut generator);
        runs.extend(
            faults
                .chunks(2)
                .map(|faults| (route, faults.to_vec(), generator.random())),
        );
    }
    runs.extend(routes.map(|route| (route, vec![ServiceHang], generator.random())));
    thread::scope(|scope| {
        for (route, faults, run_seed) in runs {
            let mut generator = Xoshiro256PlusPlus::seed_from_u64(run_seed);
            let run_faults = move || {
                let mut feed = MeasuredFeed::start(route, generator.random(), |_| {});
                let mut stall_count = feed.count_stalls();
                feed.take_max_age();
                for fault in faults {
                    let duration_ms = generator.random_range(8500..11_000);
                    let duration = Duration::from_millis(duration_ms);
                    stall_count = check_fault(&mut feed, fault, duration, stall_count);
                }
            };
            let builder = thread::Builder::new().name(format!("seed {seed}, {route:?}"));
            builder.spawn_scoped(scope, run_faults).unwrap();
        }
    });
}

#[test]
fn the_documented_alert_has_the_checked_states() {
    let states = ALERT_STATES.join("|");
    let alert = format!("`trenza_vehicles{{state=~\"{states}\"}} > 0`");
    assert!(include_str!("../../../../../docs/monitoring.md").contains(&alert));
}
