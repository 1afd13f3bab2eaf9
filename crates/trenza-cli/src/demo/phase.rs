//! The faults that the demo goes through.

use trenza_emulator::{Direction, RebindMode};
use trenza_testbed::Testbed;

use self::LinkState::{Outage, Rebound, Up, UplinkOutage};

/// What the emulator does to a link. The agent is never told.
#[derive(Clone, Copy, PartialEq, strum::Display)]
pub enum LinkState {
    #[strum(to_string = "up")]
    Up,
    #[strum(to_string = "DOWN")]
    Outage,
    #[strum(to_string = "ONE-WAY")]
    UplinkOutage,
    #[strum(to_string = "rebound")]
    Rebound,
}

pub struct Phase {
    pub description: &'static str,
    /// Wi-Fi, cellular A, cellular B and satellite.
    pub states: [LinkState; 4],
    /// Whether the first vehicle's gateway gets SIGKILL.
    pub kills_gateway: bool,
}

pub const PHASES: [Phase; 7] = [
    Phase {
        description: "At the station: all links work",
        states: [Up; 4],
        kills_gateway: false,
    },
    Phase {
        description: "Driving off: Wi-Fi fails silently",
        states: [Outage, Up, Up, Up],
        kills_gateway: false,
    },
    Phase {
        description: "Both carriers' NATs change the address and port",
        states: [Outage, Rebound, Rebound, Up],
        kills_gateway: false,
    },
    Phase {
        description: "Cellular A loses its uplink only",
        states: [Outage, UplinkOutage, Up, Up],
        kills_gateway: false,
    },
    Phase {
        description: "No cellular coverage: satellite alone, with an RTT of 650 ms",
        states: [Outage, Outage, Outage, Up],
        kills_gateway: false,
    },
    Phase {
        description: "Cellular coverage returns, at new addresses",
        states: [Outage, Rebound, Rebound, Up],
        kills_gateway: false,
    },
    Phase {
        description: "The gateway of ambulance-001 is killed",
        states: [Outage, Up, Up, Up],
        kills_gateway: true,
    },
];

pub const DRAIN: Phase = Phase {
    description: "Back at the station: finishing the transfers",
    states: [Up; 4],
    kills_gateway: false,
};

impl Phase {
    pub fn apply(&self, testbed: &mut Testbed) {
        let network = &mut testbed.network;
        for vehicle_index in 0..testbed.agents.len() {
            for (link_index, state) in self.states.into_iter().enumerate() {
                let directions: &[_] = match state {
                    Up | Rebound => &[],
                    Outage => &Direction::BOTH,
                    UplinkOutage => &[Direction::Uplink],
                };
                if state == Rebound {
                    network.update_link(vehicle_index, link_index, |link, now| {
                        link.rebind(now, RebindMode::AddressAndPort)
                    });
                }
                network.set_outage(vehicle_index, link_index, directions);
            }
        }
    }
}
