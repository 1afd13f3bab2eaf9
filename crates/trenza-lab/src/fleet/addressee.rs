//! Identifies the vehicle that a node's packet is for, when NATs reassign addresses between vehicles.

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

    /// Whether `datagram`, which reaches `vehicle`, is meant for it. For one that names no vehicle, such as
    /// a stateless reset, `is_answer` decides, given all that may have held the address.
    pub fn is_addressee(
        &self,
        vehicle: usize,
        datagram: &[u8],
        is_answer: impl FnOnce(&[usize]) -> bool,
    ) -> bool {
        let Some((_, holders)) = self.vehicles.get(&vehicle) else {
            return true;
        };
        let issuer = read_connection_id(datagram).and_then(|id| {
            // A foreign codec accepts one ID in 65,536, with a random slot. The issuer's slots are low.
            let decode_slot = |holder: &usize| {
                Some((self.vehicles[holder].0.decode(&id)?.handle.index(), *holder))
            };
            holders
                .iter()
                .filter_map(decode_slot)
                .min()
                .map(|(_, holder)| holder)
        });
        issuer.map_or_else(|| is_answer(holders), |issuer| issuer == vehicle)
    }
}

/// The destination connection ID (RFC 8999 section 5).
fn read_connection_id(datagram: &[u8]) -> Option<ConnectionId> {
    let start = if datagram.first()? & 0x80 == 0 { 1 } else { 6 };
    ConnectionId::new(datagram.get(start..start + LOCAL_ID_LENGTH)?)
}

#[cfg(test)]
mod tests {
    use trenza_proto::connection_id::LocalId;

    use super::*;
    use crate::explore::generate_scenario;

    #[test]
    fn id_that_two_codecs_accept_counts_for_its_issuer() {
        let plan = Plan::new(generate_scenario(0), 1.0, None).unwrap();
        let mut addressees = Addressees::default();
        addressees.record_swap(&plan, [0, 1]);
        let [other, issuer] =
            [0, 1].map(|vehicle| IdCodec::for_client(&draw_secret(&plan, vehicle)));
        let decode_body = |body: u128| {
            let bytes = [
                [LOCAL_ID_LENGTH as u8 - 1].as_slice(),
                &body.to_be_bytes(),
                &[0],
            ]
            .concat();
            issuer.decode(&ConnectionId::new(&bytes)?)
        };
        let mut local_ids = (0..).filter_map(decode_body);
        let local = local_ids
            .find(|local| local.handle.index() < 1 << 19)
            .unwrap();
        let mut ids = (0..).map(|sequence| issuer.encode(LocalId { sequence, ..local }));
        let id = ids.find(|id| other.decode(id).is_some()).unwrap();
        let packet = [&[0x40], &*id].concat();
        assert!(addressees.is_addressee(1, &packet, |_| false));
        assert!(!addressees.is_addressee(0, &packet, |_| true));
    }

    #[test]
    fn packet_counts_for_the_vehicle_that_issued_its_connection_id() {
        let plan = Plan::new(generate_scenario(0), 1.0, None).unwrap();
        let mut addressees = Addressees::default();
        addressees.record_swap(&plan, [0, 1]);
        addressees.record_swap(&plan, [1, 2]);
        let build_packet = |vehicle| {
            let codec = IdCodec::for_client(&draw_secret(&plan, vehicle));
            // One ID in 65,536 has a codec's format.
            let mut packets = (0u128..).map(|body| {
                [
                    [0x40, LOCAL_ID_LENGTH as u8 - 1].as_slice(),
                    &body.to_be_bytes(),
                    &[0],
                ]
                .concat()
            });
            packets
                .find(|packet| codec.decode(&read_connection_id(packet).unwrap()).is_some())
                .unwrap()
        };
        for is_answer in [false, true] {
            let is_addressee = |packet: Vec<u8>| addressees.is_addressee(2, &packet, |_| is_answer);
            assert!(is_addressee(build_packet(2)));
            assert!(!is_addressee(build_packet(1)) && !is_addressee(build_packet(0)));
            assert_eq!(is_addressee(vec![0x40; 40]), is_answer);
        }
    }
}
