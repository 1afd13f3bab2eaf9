use super::*;

const IPV4: Families = Families {
    ipv4: true,
    ipv6: false,
};
const IPV6: Families = Families {
    ipv4: false,
    ipv6: true,
};
const INTERFACE: InterfaceId = InterfaceId(0);

fn get_address(index: u8) -> SocketAddr {
    ([192, 0, 2, index], 4433).into()
}

fn get_ipv6_address() -> SocketAddr {
    "[2001:db8::1]:4433".parse().unwrap()
}

fn get_time(seconds: u64) -> Instant {
    Instant::ZERO + Duration::from_secs(seconds)
}

fn build_directory(entries: &[&[SocketAddr]]) -> Directory {
    let mut directory = Directory::default();
    let entries = entries.iter().map(|entry| entry.to_vec()).collect();
    directory.set_entries(entries, |_| false);
    directory
}

fn complete_handshake(directory: &mut Directory, seconds: u64, gateway: PeerId, instance: u64) {
    let route = FourTuple {
        interface: INTERFACE,
        local_ip: None,
        remote: directory.candidates[gateway].address,
    };
    directory.record_handshake(get_time(seconds), route);
    directory.identify_node(get_time(seconds), gateway, instance);
}

#[test]
fn every_address_is_a_candidate_once() {
    let [first, second, third] = [1, 2, 3].map(get_address);
    let directory = build_directory(&[&[first, second], &[third, first]]);
    assert_eq!(*directory.order_gateways(get_time(0), None), [0, 1, 2]);
    assert!(!directory.is_same_node(0, 1));
    assert_eq!(directory.find_entry_index(2), Some(1));
}

#[test]
fn order_is_primary_then_standby_then_rank_with_avoided_nodes_last() {
    let mut directory = build_directory(&[&[1, 2, 3, 4].map(get_address)]);
    directory.set_primary(get_time(0), 3);
    directory.avoid_node(get_time(0), 0);
    assert_eq!(
        *directory.order_gateways(get_time(4), Some(2)),
        [3, 2, 1, 0]
    );
    assert_eq!(
        *directory.order_gateways(get_time(5), Some(2)),
        [3, 2, 0, 1]
    );
}

#[test]
fn addresses_are_one_node_while_they_name_one_instance() {
    let mut directory = build_directory(&[&[get_address(1)], &[get_ipv6_address()]]);
    let select = |directory: &Directory| directory.select_address(0, INTERFACE, IPV6, None);
    complete_handshake(&mut directory, 1, 0, 10);
    assert_eq!(select(&directory), None);
    complete_handshake(&mut directory, 2, 1, 10);
    assert_eq!(select(&directory), Some(get_ipv6_address()));
    assert_eq!(directory.get_rank(1), (0, 0));

    complete_handshake(&mut directory, 3, 0, 20);
    assert_eq!(select(&directory), None);
    assert_eq!(*directory.list_possible_aliases(0, IPV6, None), [1]);
    complete_handshake(&mut directory, 4, 1, 30);
    assert!(directory.list_possible_aliases(0, IPV6, None).is_empty());
}

#[test]
fn node_with_one_address_keeps_its_id_across_a_restart() {
    let mut directory = build_directory(&[&[get_address(1)]]);
    let expected = directory.get_node(0);
    complete_handshake(&mut directory, 1, 0, 10);
    complete_handshake(&mut directory, 2, 0, 20);
    assert_eq!(directory.get_node(0), expected);
}

#[test]
fn link_changes_only_from_a_failed_address_to_one_verified_since() {
    let mut directory = build_directory(&[&[1, 2].map(get_address)]);
    complete_handshake(&mut directory, 1, 0, 10);
    complete_handshake(&mut directory, 5, 1, 10);
    let select = |(interface, failure_s): (u16, Option<u64>)| {
        let current = CurrentAddress {
            address: get_address(1),
            failure_time: failure_s.map(get_time),
        };
        directory.select_address(0, InterfaceId(interface), IPV4, Some(current))
    };
    assert_eq!(
        [(0, None), (0, Some(6)), (1, Some(4)), (0, Some(4))].map(select),
        [1, 1, 1, 2].map(|index| Some(get_address(index)))
    );
}

#[test]
fn unverified_answer_does_not_replace_a_verified_address() {
    let [old, new] = [1, 2].map(get_address);
    let mut directory = build_directory(&[&[old]]);
    complete_handshake(&mut directory, 1, 0, 10);
    directory.set_addresses(0, vec![new], |_| false);
    assert_eq!(directory.list_addresses(), [[new, old]]);
    complete_handshake(&mut directory, 2, 1, 20);
    directory.set_addresses(0, vec![new], |gateway| gateway == 0);
    assert_eq!(directory.list_addresses(), [[new, old]]);
    directory.set_addresses(0, vec![new], |_| false);
    assert_eq!(directory.list_addresses(), [[new]]);
}

#[test]
fn changing_answers_reuse_the_ids_of_unused_candidates() {
    let mut directory = build_directory(&[&[get_address(0)]]);
    for index in 1..100 {
        let added = directory.set_addresses(0, vec![get_address(index)], |gateway| gateway == 0);
        assert_eq!(*added, [1]);
    }
}

#[test]
fn primary_that_leaves_the_configuration_is_dialled_last() {
    let mut directory = build_directory(&[&[get_address(1)], &[get_address(2)]]);
    complete_handshake(&mut directory, 1, 0, 10);
    directory.set_primary(get_time(1), 0);
    directory.set_entries(vec![vec![get_address(3)]], |_| true);
    assert_eq!(*directory.order_gateways(get_time(2), None), [2, 0]);
    assert_eq!(directory.find_entry_index(0), None);
}

#[test]
fn large_cluster_is_searched_for_an_alias_only_by_an_interface_without_the_family() {
    let get_ipv6 =
        |index: u8| SocketAddr::from(([0x2001, 0xdb8, 0, 0, 0, 0, 0, index.into()], 4433));
    let both = Families {
        ipv4: true,
        ipv6: true,
    };
    let list_aliases = |entries: Vec<Vec<SocketAddr>>, families| {
        let mut directory = Directory::default();
        directory.set_entries(entries, |_| false);
        complete_handshake(&mut directory, 1, 0, 10);
        directory.list_possible_aliases(0, families, Some(get_address(0)))
    };
    let names = Vec::from_iter((0..64).map(|index| vec![get_address(index), get_ipv6(index)]));
    let literals = Vec::from_iter(names.concat().into_iter().map(|address| vec![address]));
    for families in [both, IPV6] {
        assert_eq!(*list_aliases(names.clone(), families), [1]);
    }
    for entries in [literals, vec![names.concat()]] {
        assert!(list_aliases(entries.clone(), both).is_empty());
        assert_eq!(list_aliases(entries, IPV6).len(), 64);
    }
}
