//! A gateway's end of an agent's control stream.

use std::collections::HashMap;
use std::convert::Infallible;

use anyhow::{Result, ensure};
use trenza_forward::service::{StateSource, Topic, Vehicle};
use trenza_wire::control::{Capability, Message, Subject};
use trenza_wire::protocol::{ControlStream, Stream};

use crate::config::{ClassName, Name};
use crate::gateway::Node;
use crate::gateway::connectors::ConnectorReporter;

/// These bound the memory that one connection can make a gateway use.
pub const MAX_STREAM_COUNT: usize = 1024;
const MAX_SUBSCRIPTION_COUNT: usize = 4;

/// Sends the state of each service to which `vehicle` subscribes, and of its feed, at each change.
/// It does the same for the connector process that the vehicle has asked about.
pub async fn serve_stream(
    node: &Node,
    vehicle: &Vehicle,
    class: ClassName,
    stream: Stream,
) -> Result<Infallible> {
    let mut control = ControlStream::start(stream).await?;
    let (table, connectors) = (&node.services.notices.states, &node.connector_services);
    let (mut subscriber, mut route_changes) =
        (table.create_subscriber(), connectors.watch_changes());
    let list_subjects = |service: &Name| {
        [None, Some(&*vehicle.name)].map(|name| Subject::new(service.as_str(), name))
    };
    let (mut services, mut sent_states) = (Vec::new(), HashMap::new());
    let mut reporter = ConnectorReporter::new(connectors);
    let mut alternatives = node.services.notices.alternatives.create_reports();
    // An agent of release 0.5 does not say whether it has another gateway, so it is presumed to.
    let mut presumes_alternatives = false;
    let mut refusals = vehicle.connector_refusals.subscribe();
    let mut is_stopping = node.is_stopping.subscribe();
    is_stopping.mark_changed();
    loop {
        tokio::task::consume_budget().await;
        tokio::select! {
            result = control.receive_message() => {
                let service = match result? {
                    Message::Hello { capabilities } => {
                        presumes_alternatives = !capabilities.contains(&Capability::Alternatives);
                        continue;
                    }
                    Message::Subscribe { service } => service,
                    Message::Alternative { service, exists } => {
                        let is_subscribed = services.iter().any(|each: &Name| each.as_str() == service);
                        alternatives.set_report(Subject::new(&service, Some(&vehicle.name)), exists && is_subscribed);
                        continue;
                    }
                    Message::Probe { service } => {
                        let is_accepting = Some(Box::pin(probe_service(node, vehicle, class, &service)).await?);
                        control.send_message(&Message::ProbeResult { service, is_accepting }).await?;
                        continue;
                    }
                    Message::QueryConnector { service, instance } => {
                        let report = reporter.answer_query(service.try_into()?, instance);
                        control.send_message(&Message::Connector(report)).await?;
                        continue;
                    }
                    message @ (Message::QueryEvents { .. } | Message::Events { .. }) => {
                        return Box::pin(node.fleet.events.serve_stream(&vehicle.name, control, message)).await;
                    }
                    _ => continue,
                };
                ensure!(
                    services.len() < MAX_SUBSCRIPTION_COUNT,
                    "a control stream has more than {MAX_SUBSCRIPTION_COUNT} subscriptions"
                );
                let service = Name::try_from(service)?;
                for subject in list_subjects(&service) {
                    subscriber.add_topic(Topic::Subject(subject));
                }
                let subject = Subject::new(service.as_str(), Some(&vehicle.name));
                alternatives.set_report(subject, presumes_alternatives);
                services.push(service);
            }
            report = reporter.wait_for_change() => {
                control.send_message(&Message::Connector(report)).await?;
            }
            _ = subscriber.wait_for_changes() => {}
            Ok(()) = is_stopping.changed() => {
                if *is_stopping.borrow() {
                    control.send_message(&Message::Stopping).await?;
                }
            }
            result = refusals.changed() => result?,
            result = route_changes.changed() => result?,
        }
        for service in &services {
            let destination = match connectors.has_service(service) {
                true => (connectors.select_address(service, vehicle)).map(StateSource::Connector),
                false => Some(StateSource::Local),
            };
            for subject in list_subjects(service) {
                let state = table.get_state(&subject, destination);
                if sent_states.insert(subject.clone(), state) != Some(state) {
                    (control.send_message(&Message::State { subject, state })).await?;
                }
            }
        }
    }
}

/// A direct service must answer the probe, and have a socket of `class`. One behind connectors needs only a
/// connected one.
async fn probe_service(
    node: &Node,
    vehicle: &Vehicle,
    class: ClassName,
    service: &str,
) -> Result<bool> {
    let (name, connectors) = (
        Name::try_from(service.to_owned())?,
        &node.connector_services,
    );
    Ok(match connectors.has_service(&name) {
        true => connectors.select_address(&name, vehicle).is_some(),
        false => {
            node.services.capacity.has_capacity(class)
                && node.services.probe_service(service).await == Some(true)
        }
    })
}
