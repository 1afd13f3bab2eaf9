//! The status as OpenMetrics text. Labels come only from the configuration or from fixed lists,
//! never from a peer, so the number of series does not grow with the fleet.

use std::borrow::Borrow;
use std::fmt;
use std::sync::LazyLock;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType::{self, Counter, Gauge};
use prometheus_client::registry::Registry;
use strum::VariantArray;
use trenza_wire::control::ServiceState;
use trenza_wire::status::{
    AgentStatus, BillingStatus, ConnectionState, ConnectorStatus, CredentialStatus, GatewayStatus,
    LinkState, LinkStatus, RealtimeStatus, ResumableStatus, ServiceStatus, SpoolStatus, Status,
    Traffic, TransportStatus, TunnelStatus, UdpStatus, UploadStatus, VehicleState, count_vehicles,
};

use crate::config::{Name, Protocol};

type Labels = Vec<(&'static str, String)>;

/// Name, type, help text, and how to read the value from a `T`.
type Definition<T> = (&'static str, MetricType, &'static str, fn(&T) -> f64);

#[rustfmt::skip]
const TRANSPORT: &[Definition<TransportStatus>] = &[
    ("connections", Gauge, "QUIC connections", |t| t.connection_count as f64),
    ("handshakes", Counter, "Completed handshakes", |t| t.handshake_count as f64),
    ("refusals", Counter, "Connections refused at a limit or when draining", |t| t.refusal_count as f64),
    ("retries", Counter, "Handshakes beyond retry_threshold", |t| t.retry_count as f64),
    ("overload_packets", Counter, "Packets that a gateway sent while it was overloaded", |t| t.overload_packet_count as f64),
    ("throttled_packets", Counter, "Packets that arrived on connections that a limit on buffered bytes throttles", |t| t.throttled_packet_count as f64),
    ("internal_errors", Counter, "Internal errors that closed one connection", |t| t.internal_error_count as f64),
    ("migrations", Counter, "Paths that moved to another address", |t| t.migration_count as f64),
    ("dropped_packets", Counter, "Invalid or repeated packets", |t| t.dropped_packet_count as f64),
    ("sent_bytes", Counter, "UDP payload sent", |t| t.sent_bytes as f64),
    ("received_bytes", Counter, "UDP payload received", |t| t.received_bytes as f64),
];

#[rustfmt::skip]
const REALTIME: &[Definition<RealtimeStatus>] = &[
    ("realtime_age_seconds", Gauge, "Age of the oldest unconfirmed realtime byte", |r| r.age_ms / 1000.0),
    ("realtime_late", Gauge, "1 if that age is past the recovery bound, or the feed's service fails", |r| r.late.into()),
    ("realtime_uses_backup", Gauge, "1 if a backup link carries that data", |r| r.uses_backup.into()),
];

#[rustfmt::skip]
const CREDENTIALS: &[Definition<CredentialStatus>] = &[
    ("certificate_remaining_seconds", Gauge, "Time until this process's certificate expires", |c| c.expires_in_s as f64),
    ("certificate_expires_soon", Gauge, "1 if that is within 30 days, and its automatic renewal is overdue or absent", |c| c.expires_soon.into()),
    ("certificate_expiring_peers", Gauge, "Connected peers whose certificates expire soon", |c| c.expiring_peer_count as f64),
    ("certificate_refusals", Counter, "Handshakes in which a client's certificate was refused", |c| c.refusal_count as f64),
    ("certificate_revocations", Gauge, "Certificates in the revocation lists in force", |c| c.revoked_count as f64),
    ("certificate_renewals", Counter, "Renewals of an agent's certificate", |c| c.renewal.as_ref().map_or(0.0, |r| r.renewal_count as f64)),
    ("certificate_renewal_failures", Counter, "Failed attempts at such a renewal", |c| c.renewal.as_ref().map_or(0.0, |r| r.failure_count as f64)),
    ("certificate_server_unreachable", Gauge, "1 if a gateway's latest poll of its certificate_server failed", |c| c.certificate_server.as_ref().is_some_and(|s| s.last_error.is_some()).into()),
    ("system_clock_ignored", Gauge, "1 if the system clock is implausible", |c| c.ignores_system_clock.into()),
];

#[rustfmt::skip]
const UPLOADS: &[Definition<UploadStatus>] = &[
    ("uploads_active", Gauge, "Uploads in progress", |u| u.active_count as f64),
    ("uploads_waiting", Gauge, "Those that wait for a gateway's memory", |u| u.waiting_count as f64),
    ("uploads_saved", Counter, "Receipts", |u| u.saved_count as f64),
    ("uploads_saved_bytes", Counter, "Size of the files with a receipt", |u| u.saved_bytes as f64),
    ("uploads_failed_attempts", Counter, "Attempts without a receipt", |u| u.failed_attempt_count as f64),
    ("upload_store_unavailable", Gauge, "1 while a gateway's store refuses uploads", |u| u.store_error.is_some().into()),
];

#[rustfmt::skip]
const TRAFFIC: &[Definition<Traffic>] = &[
    ("service_active", Gauge, "Open TCP connections or UDP streams", |t| t.active_count as f64),
    ("service_blocked", Gauge, "TCP connections whose bytes wait for their reader", |t| t.blocked_count as f64),
    ("service_opened", Counter, "TCP connections or UDP streams", |t| t.opened_count as f64),
    ("service_failed", Counter, "Those that ended with an error", |t| t.failed_count as f64),
    ("service_sent_bytes", Counter, "Payload sent into the tunnel", |t| t.sent_bytes as f64),
    ("service_received_bytes", Counter, "Payload received from the tunnel", |t| t.received_bytes as f64),
    ("service_dropped_datagrams", Counter, "Datagrams given up", |t| t.dropped_datagram_count as f64),
];
#[rustfmt::skip]
const INSTANCE: &[Definition<u32>] = &[("agent_instance", Gauge, "A random number for each process, which shows a restart between two scrapes", |id| *id as f64)];

#[rustfmt::skip]
const DROPPED_MESSAGES: &[Definition<u64>] = &[("service_dropped_messages", Counter, "TCP messages given up after their sender had closed", |n| *n as f64)];

#[rustfmt::skip]
const UDP: &[Definition<UdpStatus>] = &[
    ("service_udp_port_utilization", Gauge, "Use of the source ports; flows are refused at 1", |u| u.source_port_utilization),
    ("service_udp_refused_flows", Counter, "Attempts that got no source port", |u| u.refused_flow_count as f64),
    ("service_udp_warnings", Gauge, "Warnings in the service's status", |u| u.warnings.len() as f64),
];

#[rustfmt::skip]
const BILLING: &[Definition<BillingStatus>] = &[
    ("link_monthly_used_bytes", Gauge, "IP bytes of both directions in the billing month", |b| b.used_bytes as f64),
    ("link_monthly_limit_bytes", Gauge, "The link's monthly_limit, or 0 without one", |b| b.limit_bytes.unwrap_or(0) as f64),
    ("link_monthly_limit_reached", Gauge, "1 if the link carries only realtime traffic", |b| b.limit_reached.into()),
];

#[rustfmt::skip]
const LINK: &[Definition<LinkStatus>] = &[
    ("link_healthy", Gauge, "1 if the link works", |l| (l.state == LinkState::Healthy).into()),
    ("link_undersized", Gauge, "1 if the link passes only small packets", |l| l.undersized.into()),
    ("link_rtt_seconds", Gauge, "Smoothed round-trip time", |l| l.rtt_ms / 1000.0),
    ("link_loss_ratio", Gauge, "Share of sent packets that are lost", |l| l.loss_rate.into()),
    ("link_capacity_bytes_per_second", Gauge, "Estimated uplink rate", |l| l.capacity_bits_per_s as f64 / 8.0),
    ("link_sent_bytes", Counter, "IP bytes sent to all gateways", |l| l.sent_bytes as f64),
    ("link_received_bytes", Counter, "IP bytes received from all gateways", |l| l.received_bytes as f64),
    ("link_failures", Counter, "Times that the link failed", |l| l.failure_count as f64),
];

#[rustfmt::skip]
const FORWARD: &[Definition<ConnectionState>] = &[
    ("forward_connected", Gauge, "1 if the forward has a connection with a working link", |s| (*s == ConnectionState::Connected).into()),
];

#[rustfmt::skip]
const RESUMABLE: &[Definition<ResumableStatus>] = &[
    ("resumable_streams", Gauge, "Resumable streams", |r| r.stream_count as f64),
    ("resumable_attachments", Gauge, "Their attachments", |r| r.attachment_count as f64),
    ("resumable_moves", Counter, "Times that a stream moved to another attachment", |r| r.move_count as f64),
    ("resumable_hedges", Counter, "Times that a stream began to send through a second gateway", |r| r.hedge_count as f64),
    ("resumable_hedged_bytes", Counter, "Bytes sent through a second gateway", |r| r.hedged_bytes as f64),
    ("resumable_duplicate_bytes", Counter, "Bytes received twice and discarded", |r| r.duplicate_bytes as f64),
];

#[rustfmt::skip]
const CONNECTOR: &[Definition<ConnectorStatus>] = &[
    ("connector_gateways", Gauge, "Gateways that are connected", |c| c.gateway_count as f64),
    ("connector_vehicles", Gauge, "Vehicles that have a stream", |c| c.vehicle_count as f64),
];

#[rustfmt::skip]
const CONNECTORS: &[Definition<usize>] = &[("connectors", Gauge, "Addresses of connectors", |n| *n as f64)];

#[rustfmt::skip]
const SPOOL: &[Definition<SpoolStatus>] = &[
    ("spool_pending_files", Gauge, "Files without a receipt", |s| s.pending_count as f64),
    ("spool_pending_bytes", Gauge, "Their size", |s| s.pending_bytes as f64),
    ("spool_failed_files", Gauge, "Those whose latest upload failed", |s| s.failed_count as f64),
];

#[rustfmt::skip]
const TUNNEL: &[Definition<TunnelStatus>] = &[
    ("tunnel_up", Gauge, "1 if the IP tunnel has its routes, and an agent has a connector", |t| t.up.into()),
    ("tunnel_warnings", Gauge, "Warnings in the tunnel's status", |t| t.warnings.len() as f64),
    ("tunnel_peers", Gauge, "An agent's connectors, or a connector's vehicles", |t| t.peer_count as f64),
    ("tunnel_flows", Gauge, "Flows that have a stream of their own", |t| t.flow_count as f64),
    ("tunnel_streams", Gauge, "Open streams", |t| t.stream_count as f64),
    ("tunnel_queued_bytes", Gauge, "Bytes that the other end has not confirmed", |t| t.queued_bytes as f64),
    ("tunnel_sent_packets", Counter, "IP packets from the device into the tunnel", |t| t.sent.packet_count as f64),
    ("tunnel_sent_bytes", Counter, "Their size", |t| t.sent.bytes as f64),
    ("tunnel_received_packets", Counter, "IP packets from the tunnel to the device", |t| t.received.packet_count as f64),
    ("tunnel_received_bytes", Counter, "Their size", |t| t.received.bytes as f64),
    ("tunnel_marked_packets", Counter, "Packets that got ECN's congestion mark", |t| t.marked_count as f64),
    ("tunnel_connector_changes", Counter, "Changes of the connector through which an agent sends", |t| t.connector_change_count as f64),
    ("tunnel_route_restores", Counter, "Times that removed routes or rules were restored", |t| t.restore_count as f64),
];

#[rustfmt::skip]
const TUNNEL_DROPS: &[Definition<u64>] = &[("tunnel_dropped_packets", Counter, "IP packets that the tunnel dropped", |n| *n as f64)];

#[rustfmt::skip]
const READY: &[Definition<Status>] = &[("ready", Gauge, "1 if /readyz succeeds", |s| s.is_ready().into())];
const VEHICLES: &[Definition<usize>] = &[("vehicles", Gauge, "Vehicles", |n| *n as f64)];
#[rustfmt::skip]
const UNVERIFIED_VEHICLES: &[Definition<usize>] = &[("vehicles_unverified", Gauge, "Vehicles whose feed has no measurement at its service", |n| *n as f64)];
#[rustfmt::skip]
const SERVICE_STATE: &[Definition<bool>] = &[("service_state", Gauge, "1 for the state that is measured at the service", |is_set| (*is_set).into())];
#[rustfmt::skip]
const INTERRUPTED_FEEDS: &[Definition<usize>] = &[("feeds_interrupted", Gauge, "Vehicles whose feed is late, or that fell silent with a feed in the last 10 minutes", |n| *n as f64)];
#[rustfmt::skip]
const NODES: &[Definition<usize>] = &[("nodes_unreachable", Gauge, "Peers that do not answer this node", |n| *n as f64)];
#[rustfmt::skip]
const EVENT_STORE: &[Definition<Option<String>>] = &[("event_store_unavailable", Gauge, "1 while events are kept only in memory", |error| error.is_some().into())];
const LINKS: &[Definition<usize>] = &[("links", Gauge, "Links of all vehicles", |n| *n as f64)];
#[rustfmt::skip]
const STALLS: &[Definition<u64>] = &[("vehicle_stalls", Counter, "Times that a vehicle lost every link", |n| *n as f64)];

pub fn encode_metrics(status: Status) -> Result<String, fmt::Error> {
    let mut registry = Registry::with_prefix("trenza");
    registry.register_collector(Box::new(StatusCollector(status)));
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry)?;
    Ok(text)
}

#[derive(Debug)]
struct StatusCollector(Status);

impl Collector for StatusCollector {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let (status, mut writer) = (&self.0, MetricWriter(encoder));
        writer.write_unlabelled(READY, status)?;
        writer.write_unlabelled(CREDENTIALS, status.credentials())?;
        if let Some(tunnel) = status.tunnel() {
            writer.write_unlabelled(TUNNEL, tunnel)?;
            let drops = (tunnel.dropped.iter())
                .map(|(reason, count)| (build_label("reason", reason), count));
            writer.write(TUNNEL_DROPS, drops)?;
        }
        let (transport, uploads) = match status {
            Status::Agent(agent) => {
                writer.write_agent(agent)?;
                (&agent.transport, &agent.uploads)
            }
            Status::Gateway(gateway) => {
                writer.write_gateway(gateway)?;
                (&gateway.transport, &gateway.uploads)
            }
            Status::Connector(connector) => return writer.write_connector(connector),
        };
        writer.write_unlabelled(TRANSPORT, transport)?;
        writer.write_unlabelled(UPLOADS, uploads)
    }
}

struct MetricWriter<'a>(DescriptorEncoder<'a>);

impl MetricWriter<'_> {
    fn write_agent(&mut self, agent: &AgentStatus) -> fmt::Result {
        static INSTANCE_ID: LazyLock<u32> = LazyLock::new(rand::random);
        self.write_unlabelled(INSTANCE, &INSTANCE_ID)?;
        self.write_unlabelled(REALTIME, &agent.realtime)?;
        self.write_unlabelled(EVENT_STORE, &agent.event_store_error)?;
        let links = agent.links.iter();
        self.write(
            BILLING,
            links
                .clone()
                .map(|l| (build_label("link", &l.name), &l.billing)),
        )?;
        self.write(LINK, links.map(|l| (build_label("link", &l.name), &l.link)))?;
        let build_labels = |service: &Name, listen, protocol| {
            let service = build_label("service", service);
            [
                service,
                build_label("listen", listen),
                build_label("protocol", protocol),
            ]
            .concat()
        };
        let forwards =
            (agent.forwards.iter()).map(|f| (build_labels(&f.service, f.listen, f.protocol), f));
        let states = forwards.clone();
        self.write(
            FORWARD,
            states.map(|(labels, f)| (labels, &f.connection.state)),
        )?;
        self.write_service_states((forwards.clone()).map(|(labels, f)| (labels, f.service_state)))?;
        let streams = forwards.clone();
        self.write(RESUMABLE, streams.map(|(labels, f)| (labels, &f.resumable)))?;
        self.write(
            TRAFFIC,
            forwards.clone().map(|(labels, f)| (labels, &f.traffic)),
        )?;
        let removed = (agent.removed_forwards.iter()).map(|f| {
            (
                build_labels(&f.service, f.listen, Protocol::Tcp),
                f.dropped_message_count,
            )
        });
        let counts = forwards.map(|(labels, f)| (labels, f.traffic.dropped_message_count));
        self.write(DROPPED_MESSAGES, counts.chain(removed))?;
        self.write(SPOOL, agent.spool.iter().map(|spool| (Vec::new(), spool)))
    }

    fn write_gateway(&mut self, gateway: &GatewayStatus) -> fmt::Result {
        let vehicles = gateway.vehicles.iter().filter(|vehicle| vehicle.is_counted);
        let counts = count_vehicles(vehicles.clone());
        self.write(
            VEHICLES,
            counts.map(|(state, count)| (build_label("state", state), count)),
        )?;
        let unverified = vehicles.clone().filter(|vehicle| vehicle.is_unverified());
        self.write_unlabelled(UNVERIFIED_VEHICLES, &unverified.count())?;
        let interrupted = vehicles
            .clone()
            .filter(|vehicle| vehicle.has_interrupted_feed());
        self.write_unlabelled(INTERRUPTED_FEEDS, &interrupted.count())?;
        let unreachable = gateway.nodes.iter().filter(|node| !node.answering);
        self.write_unlabelled(NODES, &unreachable.count())?;
        self.write_unlabelled(EVENT_STORE, &gateway.event_store_error)?;
        let counts = LinkState::VARIANTS.iter().map(|state| {
            let connected = vehicles
                .clone()
                .filter(|vehicle| vehicle.connection_count > 0);
            let states = connected.flat_map(|vehicle| {
                // A silent vehicle's last report still calls its links healthy.
                let is_silent = vehicle.state == VehicleState::Stalled;
                vehicle.links.iter().map(move |link| {
                    if is_silent {
                        LinkState::Failed
                    } else {
                        link.state
                    }
                })
            });
            let count = states.filter(|other| other == state).count();
            (build_label("state", state), count)
        });
        self.write(LINKS, counts)?;
        self.write_unlabelled(REALTIME, &gateway.realtime)?;
        self.write_unlabelled(STALLS, &gateway.stall_count)?;
        let counts = ConnectionState::VARIANTS.iter().map(|state| {
            let connectors = gateway.connectors.iter();
            (
                build_label("state", state),
                connectors.filter(|c| c.state == *state).count(),
            )
        });
        self.write(CONNECTORS, counts)?;
        self.write_services(&gateway.services)
    }

    fn write_connector(&mut self, connector: &ConnectorStatus) -> fmt::Result {
        self.write_unlabelled(CONNECTOR, connector)?;
        self.write_unlabelled(RESUMABLE, &connector.resumable)?;
        self.write_unlabelled(TRANSPORT, &connector.transport)?;
        self.write_services(&connector.services)
    }

    fn write_services(&mut self, services: &[ServiceStatus]) -> fmt::Result {
        let services = services
            .iter()
            .map(|s| (build_label("service", &s.name), s));
        let states = (services.clone())
            .filter_map(|(labels, s)| Some((labels, s.condition.as_ref()?.service_state)));
        self.write_service_states(states)?;
        let udp_services =
            (services.clone()).filter_map(|(labels, s)| Some((labels, s.udp.as_ref()?)));
        self.write(UDP, udp_services)?;
        self.write(
            TRAFFIC,
            services.clone().map(|(labels, s)| (labels, &s.traffic)),
        )?;
        self.write(
            DROPPED_MESSAGES,
            services.map(|(labels, s)| (labels, s.traffic.dropped_message_count)),
        )
    }

    /// Writes one series for each possible state, so that none appears or vanishes at a change.
    fn write_service_states(
        &mut self,
        states: impl Iterator<Item = (Labels, ServiceState)>,
    ) -> fmt::Result {
        let series = states.flat_map(|(labels, current)| {
            ServiceState::VARIANTS.iter().map(move |state| {
                (
                    [labels.clone(), build_label("state", state)].concat(),
                    *state == current,
                )
            })
        });
        self.write(SERVICE_STATE, series)
    }

    fn write_unlabelled<T>(&mut self, definitions: &[Definition<T>], source: &T) -> fmt::Result {
        self.write(definitions, [(Vec::new(), source)].into_iter())
    }

    fn write<T>(
        &mut self,
        definitions: &[Definition<T>],
        sources: impl Iterator<Item = (Labels, impl Borrow<T>)>,
    ) -> fmt::Result {
        let sources: Vec<_> = sources.collect();
        for &(name, metric_type, help, get_value) in definitions {
            let mut family = self.0.encode_descriptor(name, help, None, metric_type)?;
            for (labels, source) in &sources {
                let value = get_value(source.borrow());
                let mut metric = family.encode_family(labels)?;
                match metric_type {
                    Counter => metric.encode_counter::<NoLabelSet, f64, f64>(&value, None)?,
                    _ => metric.encode_gauge(&value)?,
                }
            }
        }
        Ok(())
    }
}

fn build_label(key: &'static str, value: impl ToString) -> Labels {
    vec![(key, value.to_string())]
}
