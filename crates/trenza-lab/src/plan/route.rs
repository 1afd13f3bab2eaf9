//! How each flow travels when the shipped programs carry it.

use super::Plan;
use crate::scenario::{FaultKind, FlowClass, FlowDirection, TrafficProfile, is_selected};

/// A gateway saves and confirms an upload in parts of this many bytes (docs/stored-formats.md).
pub const PART_BYTES: u64 = 1 << 20;
const BULK_PRIORITY: u8 = 3;

/// What carries a flow.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Route {
    /// Streams of the library.
    Library,
    /// A forward to a service that each gateway connects to.
    Direct(Protocol),
    /// A forward to a service behind a connector.
    Connector(Protocol),
    /// The IP tunnel, with the applications' own TCP or UDP from end to end.
    Tunnel(Protocol),
    /// The agent's uploads, which end in the gateways' store.
    Store,
}

/// The protocol of a forward, as in the programs' configuration keys.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq, strum::Display)]
#[strum(serialize_all = "lowercase")]
pub enum Protocol {
    /// One connection for each flow.
    Tcp,
    /// One source port for each flow.
    Udp,
}

impl Route {
    /// The protocol of the flow's sockets, if it has any.
    pub fn protocol(self) -> Option<Protocol> {
        match self {
            Self::Direct(protocol) | Self::Connector(protocol) | Self::Tunnel(protocol) => {
                Some(protocol)
            }
            Self::Library | Self::Store => None,
        }
    }

    /// Whether the applications know which node carries the flow, and see that node's crash as an error.
    pub fn has_known_node(self) -> bool {
        matches!(self, Self::Library | Self::Direct(Protocol::Tcp))
    }
}

impl Plan {
    /// Whether the vehicles and connectors have an IP tunnel.
    pub fn has_tunnel(&self) -> bool {
        !self.tunnel_classes.is_empty()
    }

    /// The route of the flows of `profile`.
    pub fn select_route(&self, profile: &TrafficProfile) -> Route {
        let Some(connector_classes) = &self.connector_classes else {
            return Route::Library;
        };
        let class = profile.pattern.class();
        let has_paused_reader = self.scenario.faults.iter().any(|fault| {
            matches!(&fault.kind, FaultKind::ReaderPause { classes } if is_selected(classes, &class))
        });
        // Only TCP lets a service send first, or stop reading one vehicle's flow.
        let needs_tcp = profile.direction == FlowDirection::Downlink || has_paused_reader;
        let protocol = match class {
            FlowClass::Video if !needs_tcp => Protocol::Udp,
            _ => Protocol::Tcp,
        };
        // The agent uploads only in the `bulk` class.
        let is_stored =
            class == FlowClass::Upload && profile.priority == BULK_PRIORITY && !needs_tcp;
        if self.tunnel_classes.contains(&class) {
            Route::Tunnel(protocol)
        } else if connector_classes.contains(&class) {
            Route::Connector(protocol)
        } else if is_stored {
            Route::Store
        } else {
            Route::Direct(protocol)
        }
    }
}
