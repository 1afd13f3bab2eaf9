//! Whom a node's packet is meant for, when NATs hand addresses from one vehicle to another.

use rustc_hash::FxHashMap;
use trenza_proto::connection_id::{IdCodec, LOCAL_ID_LENGTH};
use trenza_proto::wire::ConnectionId;

use super::client::draw_secret;
use crate::plan::Plan;

/// The vehicles that swap addresses. A connection ID names its vehicle to anyone who has its secret.
#[derive(Default)]
pub struct Addressees {
    /// Each vehicle's codec, and the vehicles whose addresses it may hold.
    vehicles: FxHashMap<usize, (IdCodec, Vec<usize>)>,
}

impl Addressees {
    pub fn record_swap(&mut self, plan: &Plan, pair: [usize; 2]) {
        let list_holders = |vehicle| self.vehicles.get(vehicle).map(|(_, holders)| holders);
        let earlier = pair.iter().filter_map(list_holders).flatten();
        let mut holders: Vec<usize> = earlier.chain(&pair).copied().collect();
        holders.sort_unstable();
        holders.dedup();
        for vehicle in pair {
            let codec = IdCodec::for_client(&draw_secret(plan, vehicle));
            self.vehicles.insert(vehicle, (codec, holders.clone()));
        }
    }

    /// Whether `datagram`, which reaches `vehicle`, is meant for it. One that names no vehicle, such as
    /// a stateless reset, is if the vehicle `has_sent` to the node from that address.
    pub fn is_addressee(
        &self,
        vehicle: usize,
        datagram: &[u8],
        has_sent: impl FnOnce() -> bool,
    ) -> bool {
        let Some((_, holders)) = self.vehicles.get(&vehicle) else {
            return true;
        };
        let issuer = read_connection_id(datagram).and_then(|id| {
            let has_issued = |holder: &&usize| self.vehicles[*holder].0.decode(&id).is_some();
            [vehicle].iter().chain(holders).find(has_issued).copied()
        });
        issuer.map_or_else(has_sent, |issuer| issuer == vehicle)
    }
}

/// The destination connection ID (RFC 8999 section 5).
fn read_connection_id(datagram: &[u8]) -> Option<ConnectionId> {
    let start = if datagram.first()? & 0x80 == 0 { 1 } else { 6 };
    ConnectionId::new(datagram.get(start..start + LOCAL_ID_LENGTH)?)
}
