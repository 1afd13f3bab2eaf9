//! What the two ends of a tunnel are configured with. *Local* is always the vehicle's side.

use std::ops::RangeInclusive;

use ipnet::IpNet;
use trenza_proto::Class;

/// The longest IP packet that the tunnel carries, on any link.
pub const MTU: u16 = 1500;
/// The most hubs with which a vehicle keeps a session.
pub const MAX_HUB_COUNT: usize = 4;
/// The TCP connections of which a vehicle's state file, or a hub, tells that vehicle's next process.
pub(crate) const MAX_RESTORED_COUNT: usize = 128;

/// A protocol that a [`FlowPattern`] can name.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Protocol {
    /// TCP.
    Tcp,
    /// UDP.
    Udp,
    /// ICMP and ICMPv6.
    Icmp,
}

/// Matches the flows that satisfy every field that is set. Only TCP and UDP flows have ports.
#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct FlowPattern {
    /// The transport protocol.
    pub protocol: Option<Protocol>,
    /// The address on the vehicle.
    pub local_address: Option<IpNet>,
    /// The port on the vehicle.
    pub local_port: Option<RangeInclusive<u16>>,
    /// The address behind the hub.
    pub remote_address: Option<IpNet>,
    /// The port behind the hub.
    pub remote_port: Option<RangeInclusive<u16>>,
    /// The differentiated services code point, from 0 to 63.
    pub dscp: Option<u8>,
}

/// Gives both directions of the flows that match `pattern` a class.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Rule {
    /// The flows to which the rule applies.
    pub pattern: FlowPattern,
    /// Their class.
    pub class: Class,
}

/// The settings of the vehicle's end.
#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct VehicleOptions {
    /// The networks that are reached through the tunnel.
    pub routes: Vec<IpNet>,
    /// The first match gives a flow's class. The default is `Standard`.
    pub rules: Vec<Rule>,
    /// The flows that the hub's side may open.
    pub inbound: Vec<FlowPattern>,
}

/// The settings of the hub's end.
#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct HubOptions {
    /// The networks that vehicles may reach.
    pub routes: Vec<IpNet>,
    /// The networks in which those of all vehicles lie. No vehicle can reach them.
    pub vehicle_networks: Vec<IpNet>,
}
