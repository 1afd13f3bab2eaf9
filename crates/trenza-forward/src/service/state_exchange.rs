//! Both ends of the control stream between a gateway and a connector.
//!
//! Invariant: a gateway gets the states of all services, but the feed states and delay notices of only
//! the vehicles that it follows. That traffic therefore grows with the fleet, and not with the gateways.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use tokio::time::{Instant, interval, sleep_until};
use trenza::Connection;
use trenza_wire::connector::GatewayRequest;
use trenza_wire::control::{Capability, Message, Subject};
use trenza_wire::protocol::{ControlStream, Stream};

use super::{DelayNotices, Services, StateSource, Topic};

/// How often each connector's service is probed while that of any connector diverts connections.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// The least time between two lists of vehicles, each of which costs a pass over all of them.
const FOLLOW_INTERVAL: Duration = Duration::from_millis(100);
/// Two lists of this many names of 64 bytes fit in a message.
const MAX_NAME_COUNT: usize = 120;

/// A connector's end: sends the local states that the gateway needs on `stream`, and then each change.
pub async fn export_states(services: &Services, stream: Stream) -> Result<Infallible> {
    let (table, connection) = (
        &services.notices.states,
        stream.receive.connection().clone(),
    );
    let mut control = ControlStream::start(stream).await?;
    let mut subscriber = table.create_subscriber();
    subscriber.add_topic(Topic::Vehicle(None));
    let mut subjects = table.list_service_subjects();
    // A service that a reload has removed stays here, since it may still have flows.
    let mut service_names = HashSet::new();
    let (mut vehicles, mut sent_subjects) = (HashMap::new(), HashSet::new());
    let mut alternatives = services.notices.alternatives.create_reports();
    // A gateway of release 0.5 does not say whether it has another connector, so it is presumed to.
    let mut presumes_alternatives = false;
    loop {
        for subject in std::mem::take(&mut subjects) {
            if presumes_alternatives && subject.vehicle.is_none() {
                alternatives.set_report(subject.clone(), true);
            }
            let is_followed =
                (subject.vehicle.as_ref()).is_none_or(|name| vehicles.contains_key(name));
            let state =
                (table.get_state(&subject, Some(StateSource::Local))).filter(|_| is_followed);
            let was_sent = sent_subjects.remove(&subject);
            if state.is_none() && !was_sent {
                continue;
            }
            sent_subjects.extend(state.map(|_| subject.clone()));
            service_names.insert(subject.service.clone());
            (control.send_message(&Message::State { subject, state })).await?;
        }
        let message = tokio::select! {
            changed = subscriber.wait_for_changes() => {
                subjects = changed;
                continue;
            }
            result = control.receive_message() => result?,
        };
        match message {
            Message::Hello { capabilities } => {
                presumes_alternatives = !capabilities.contains(&Capability::Alternatives);
                for service in service_names.iter().filter(|_| presumes_alternatives) {
                    alternatives.set_report(Subject::new(service, None), true);
                }
            }
            Message::Alternative { service, exists } if service_names.contains(&service) => {
                alternatives.set_report(Subject::new(&service, None), exists);
            }
            Message::Probe { service } => {
                let is_accepting = services.probe_service(&service).await;
                (control.send_message(&Message::ProbeResult {
                    service,
                    is_accepting,
                }))
                .await?;
            }
            Message::FollowVehicles { added, removed } => {
                for name in &added {
                    subscriber.add_topic(Topic::Vehicle(Some(name.clone())));
                    let subscription = services.notices.subscribe_connection(name, &connection);
                    vehicles.insert(name.clone(), subscription);
                }
                for name in added.iter().chain(&removed) {
                    let feeds =
                        (service_names.iter()).map(|service| Subject::new(service, Some(name)));
                    subjects.extend(feeds);
                }
                for name in removed {
                    vehicles.remove(&name);
                    subscriber.remove_topic(&Topic::Vehicle(Some(name)));
                }
            }
            _ => {}
        }
    }
}

/// A gateway's end: opens the stream, follows the vehicles that subscribe to `notices`, and holds the
/// connector's states while the stream lasts. `record_probe` gets each service's probe results, and
/// `None` when they no longer apply.
pub async fn import_states(
    notices: &DelayNotices,
    connection: &Connection,
    source: StateSource,
    record_probe: impl Fn(&str, Option<bool>),
) -> Result<Infallible> {
    let stream = Stream::open(connection, &GatewayRequest::Control).await?;
    let mut control = ControlStream::start(stream).await?;
    let mut publisher = notices.states.create_publisher(source);
    // For each of the connector's services, whether a probe awaits its result.
    let mut pending_probes = HashMap::<String, bool>::new();
    // The services for which this connector is an alternative, and those for which it knows of one.
    let (mut alternatives, mut replaceable) =
        (notices.alternatives.create_reports(), HashSet::new());
    // The services whose latest call of `record_probe` had no result. Each call may cost a pass over all.
    let mut cleared_services = HashSet::new();
    let mut timer = interval(PROBE_INTERVAL);
    let (mut vehicles, mut follow_time) = (HashSet::new(), Instant::now());
    let mut vehicle_changes = notices.watch_vehicles();
    vehicle_changes.mark_changed();
    loop {
        let wait_for_vehicles = async {
            sleep_until(follow_time).await;
            vehicle_changes.changed().await
        };
        tokio::select! {
            result = control.receive_message() => match result? {
                Message::State { subject, state } => {
                    publisher.set_state(&subject, state);
                    pending_probes.entry(subject.service).or_default();
                }
                Message::ProbeResult { service, is_accepting } => {
                    record_probe(&service, is_accepting);
                    cleared_services.remove(&service);
                    let sources = notices.states.list_diverting_sources(&service);
                    let exists = is_accepting == Some(true) && !sources.contains(&source);
                    alternatives.set_report(Subject::new(&service, None), exists);
                    pending_probes.insert(service, false);
                }
                _ => {}
            },
            Ok(()) = wait_for_vehicles => {
                let [added, removed] = notices.compare_vehicles(&vehicles, MAX_NAME_COUNT);
                vehicles.extend(added.iter().cloned());
                removed.iter().for_each(|name| _ = vehicles.remove(name));
                match added.len().max(removed.len()) {
                    0 => continue,
                    MAX_NAME_COUNT => vehicle_changes.mark_changed(),
                    _ => follow_time = Instant::now() + FOLLOW_INTERVAL,
                }
                control.send_message(&Message::FollowVehicles { added, removed }).await?;
            }
            _ = timer.tick() => for (service, is_pending) in &mut pending_probes {
                let sources = notices.states.list_diverting_sources(service);
                if sources.is_empty() || sources.contains(&source) {
                    alternatives.set_report(Subject::new(service, None), false);
                }
                let exists = sources.contains(&source) && notices.alternatives.has_alternative(service, None);
                let has_changed = match exists {
                    true => replaceable.insert(service.clone()),
                    false => replaceable.remove(service),
                };
                if has_changed {
                    control.send_message(&Message::Alternative { service: service.clone(), exists }).await?;
                }
                if sources.is_empty() {
                    if cleared_services.insert(service.clone()) {
                        record_probe(service, None);
                    }
                } else if !std::mem::replace(is_pending, true) {
                    control.send_message(&Message::Probe { service: service.clone() }).await?;
                }
            },
        }
    }
}

#[cfg(test)]
mod tests;
