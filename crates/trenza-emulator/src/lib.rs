//! A seeded model of a mobile link and its NAT. It knows nothing of the protocol that it carries.
//!
//! ```text
//! client -> MTU, policer -> queue -> rate -> loss -> delay -> NAT -> server    (uplink)
//! client <- delay <- loss <- rate <- queue <- MTU, policer <- NAT <- server    (downlink)
//! ```
//!
//! A [`Link`] has no I/O and no clock: time is the [`Duration`](std::time::Duration) since the start
//! of the run, and must not decrease between polls of one link. A [`Relay`] drives links on real UDP
//! sockets.
//!
//! ```
//! use std::time::Duration;
//! use trenza_emulator::{AddressPool, Direction, Link, LinkConfig, Packet};
//!
//! let config = LinkConfig::new(8_000_000, 30_000_000, Duration::from_millis(40));
//! let pool = AddressPool::new("127.64.0.1".parse()?, 16);
//! let mut link = Link::new(config, Some(pool), 7);
//! let packet = Packet {
//!     source: "10.0.0.2:5000".parse()?,
//!     destination: "127.0.0.1:4433".parse()?,
//!     payload: vec![0; 972],
//! };
//! link.send(Duration::ZERO, Direction::Uplink, packet);
//!
//! let now = link.next_timeout().expect("a packet is in transit");
//! let delivery = link.poll(now).expect("the packet has arrived");
//! assert_eq!(delivery.time, Duration::from_millis(21));
//! assert_eq!(delivery.packet.source, "127.64.0.1:1024".parse()?);
//! # Ok::<(), std::net::AddrParseError>(())
//! ```

mod bottleneck;
mod cell;
mod channel;
mod config;
mod link;
mod nat;
mod packet;
mod policer;
mod profile;
mod relay;
mod schedule;
mod trace;

pub use cell::Cell;
pub use channel::ChannelStats;
pub use config::{
    Bursts, Capacity, ChannelConfig, LinkConfig, Policer, RebindMode, Rebinding, Spoofing,
};
pub use link::Link;
pub use nat::{AddressPool, Nat};
pub use packet::{Delivery, Direction, Packet, Payload};
pub use profile::{LinkProfile, ProfileError};
pub use relay::{Relay, RelayError, RelayLink, RelayRoute, RelayStats};
pub use schedule::{BurstSchedule, RebindSchedule, derive_seed};
pub use trace::{Trace, TraceError};
