//! The routes and rules, as a kernel applies them.

#[path = "../../../trenza/tests/endpoints/namespace.rs"]
#[allow(dead_code)]
mod namespace;

mod namespaces {
    use std::process::Command;
    use std::time::{Duration, Instant};

    use super::namespace::Namespace;
    use crate::host::*;

    /// A vehicle's router, with a LAN and two uplinks.
    fn create_router() -> Namespace {
        let router = Namespace::new();
        router.run_script(
            "ip link set lo up
            echo 1 > /proc/sys/net/ipv4/ip_forward; echo 1 > /proc/sys/net/ipv6/conf/all/forwarding
            for name in wwan0 wwan1 lan0; do
                ip link add $name up type veth peer $name-peer; ip link set $name-peer up
            done
            ip address add 100.64.0.2/24 dev wwan0; ip address add 2001:db8::2/64 dev wwan0 nodad
            ip address add 100.64.1.2/24 dev wwan1
            ip address add 10.64.0.17/28 dev lan0; ip address add fd00:64::1/64 dev lan0 nodad
            ip route add default via 100.64.0.1 metric 1; ip route add default via 2001:db8::1
            ip route add default via 100.64.1.1 table 101; ip rule add from 100.64.1.2 table 101",
        );
        router
    }

    fn create_options(routes: &[&str]) -> HostOptions {
        let parse = |texts: &[&str]| texts.iter().map(|text| text.parse().unwrap()).collect();
        HostOptions {
            interface: "trenza0".into(),
            remote_networks: parse(routes),
            local_networks: parse(&["10.64.0.16/28", "fd00:64::/64"]),
            policy: Some(RoutingPolicy {
                table: 7470,
                priority: 7470,
                uplinks: vec![
                    Uplink::Interface("wwan0".into()),
                    Uplink::Address([100, 64, 1, 2].into()),
                ],
                gateway_ports: [4433].into(),
                user_id: 1234,
            }),
        }
    }

    fn start_host(router: &Namespace, options: &HostOptions) -> Host {
        router.enter(|| Host::start(options.clone(), 2)).unwrap().0
    }

    fn run_script(router: &Namespace, script: &str) -> String {
        let output = router.enter(|| Command::new("sh").args(["-c", script]).output().unwrap());
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    }

    /// Waits until the output of `ip route get QUERY` contains `expected`.
    #[track_caller]
    fn expect_route(router: &Namespace, query: &str, expected: &str) {
        let deadline = Instant::now() + Duration::from_secs(20);
        while let output = run_script(router, &format!("ip route get {query}"))
            && !output.contains(expected)
        {
            assert!(
                Instant::now() < deadline,
                "{query}: no {expected:?} in {output}{}",
                dump_tables(router)
            );
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    fn dump_tables(router: &Namespace) -> String {
        let filter = "grep -v 'table local\\|fe80::/64'";
        run_script(
            router,
            &format!("ip rule; ip -6 rule; ip route show table all | {filter}"),
        )
    }

    const FROM_LAN: &str = "from 10.64.0.18 iif lan0";
    const REFUSED: &str = "No route to host";

    #[test]
    #[ignore = "needs root"]
    fn a_stopped_tunnel_refuses_its_traffic_until_it_is_unblocked() {
        let router = create_router();
        let initial = dump_tables(&router);
        let options = create_options(&["10.20.0.0/24", "fd00:20::/64"]);
        let queries = [
            "10.20.0.5",
            &format!("10.20.0.5 {FROM_LAN}"),
            "10.20.0.5 from 100.64.1.2",
            "fd00:20::5",
        ];
        let expect_routes = |expected| {
            queries
                .iter()
                .for_each(|query| expect_route(&router, query, expected))
        };
        router.enter(|| block_networks(&options)).unwrap();
        expect_routes(REFUSED);

        let host = start_host(&router, &options);
        expect_routes("dev trenza0");
        expect_route(&router, "10.20.0.5", "src 10.64.0.17");
        expect_route(&router, "fd00:20::5", "src fd00:64::1");
        expect_route(&router, "10.20.1.5", "dev wwan0");
        assert_eq!(host.get_status(), HostStatus::default());
        assert!(matches!(
            router.enter(|| Host::start(options.clone(), 1)),
            Err(HostError::InUse(_))
        ));
        assert!(matches!(
            router.enter(|| unblock_networks(&options)),
            Err(HostError::InUse(_))
        ));

        drop(host);
        expect_routes(REFUSED);
        router.enter(|| unblock_networks(&options)).unwrap();
        assert_eq!(dump_tables(&router), initial);
    }

    #[test]
    #[ignore = "needs root"]
    fn outer_packets_and_lookups_bypass_a_default_route_under_strict_rp_filter() {
        let router = create_router();
        router.run_script("echo 1 > /proc/sys/net/ipv4/conf/all/rp_filter");
        let _host = start_host(&router, &create_options(&["0.0.0.0/0", "::/0"]));
        for (query, expected) in [
            ("192.0.2.1 oif wwan0", "via 100.64.0.1"),
            ("2001:db8:1::1 oif wwan0", "via 2001:db8::1"),
            (
                "192.0.2.1 from 100.64.1.2 ipproto udp dport 4433",
                "via 100.64.1.1",
            ),
            (
                "192.0.2.53 from 100.64.1.2 ipproto udp dport 53",
                "via 100.64.1.1",
            ),
            ("192.0.2.1 ipproto udp dport 4433", "dev trenza0"),
            ("192.0.2.53 ipproto udp dport 53", "dev trenza0"),
            (
                "2001:db8:1::53 from 2001:db8::2 ipproto udp dport 53",
                "dev trenza0",
            ),
            (
                "192.0.2.1 from 10.64.0.18 iif lan0 ipproto udp dport 4433",
                "dev trenza0",
            ),
            ("10.64.0.18", "dev lan0"),
            ("fd00:64::2", "dev lan0"),
            ("100.64.0.1", "dev trenza0"),
            ("100.64.0.1 from 100.64.0.2", "dev wwan0"),
            ("100.64.0.1 ipproto udp sport 68 dport 67", "dev wwan0"),
            ("10.64.0.18 from 192.0.2.7 iif trenza0", "dev lan0"),
        ] {
            expect_route(&router, query, expected);
        }
        // A new lease changes the exempt source.
        router.run_script("ip address add 100.64.9.2/24 dev wwan0");
        expect_route(
            &router,
            "192.0.2.1 from 100.64.9.2 ipproto udp dport 4433",
            "dev wwan0",
        );
    }

    #[test]
    #[ignore = "needs root"]
    fn an_uplinks_network_has_a_route_only_from_its_own_address() {
        let router = create_router();
        let host = start_host(&router, &create_options(&["10.20.0.0/24"]));
        let query = format!("10.20.0.5 {FROM_LAN}");
        // A DHCP server's classless route, or a carrier's large network, attracts nothing.
        router
            .run_script("ip route add 10.20.0.0/25 dev wwan0; ip address add 10.0.0.2/8 dev wwan1");
        router.run_script("ip address add 10.20.0.130/25 dev wwan1");
        expect_route(&router, "10.20.0.131 from 10.20.0.130", "dev wwan1");
        expect_route(&router, "10.20.0.131", "dev trenza0");
        expect_route(&router, &query, "dev trenza0");
        router.run_script("ip route del 10.20.0.0/25; ip address add 10.20.0.2/24 dev wwan1");
        expect_route(&router, "10.20.0.5 from 10.20.0.2", "dev wwan1");
        expect_route(&router, "10.20.0.5", "dev trenza0");
        expect_route(&router, &query, "dev trenza0");
        let warnings = host.get_status().warnings;
        let expected = "10.20.0.0/24 overlaps 10.20.0.0/24 on interface \"wwan1\"";
        assert!(
            warnings.len() == 3 && warnings.concat().contains(expected),
            "{warnings:?}"
        );
        drop(host);
        router.run_script("ip address flush dev wwan1");
        expect_route(&router, &query, REFUSED);
        expect_route(&router, "10.20.0.5", REFUSED);
    }

    #[test]
    #[ignore = "needs root"]
    fn packets_for_a_lan_that_is_down_do_not_follow_the_default_route() {
        let router = create_router();
        let _host = start_host(&router, &create_options(&["10.20.0.0/24"]));
        router.run_script("ip link set lan0 down");
        expect_route(
            &router,
            "10.64.0.18 from 10.20.0.5 iif trenza0",
            "unreachable",
        );
    }

    #[test]
    #[ignore = "needs root"]
    fn whatever_another_program_removes_is_restored() {
        let router = create_router();
        let host = start_host(&router, &create_options(&["10.20.0.0/24", "fd00:20::/64"]));
        let expected = dump_tables(&router);
        for script in [
            "for priority in 7473 7470 7474; do ip rule del priority $priority; done",
            "ip route flush table 7470; ip -6 route flush table 7470",
            "ip link set trenza0 down",
        ] {
            let count = host.get_status().restore_count;
            router.run_script(script);
            let sort_lines =
                |text: &str| std::collections::BTreeSet::from_iter(text.lines().map(str::to_owned));
            let deadline = Instant::now() + Duration::from_secs(20);
            while sort_lines(&dump_tables(&router)) != sort_lines(&expected)
                || host.get_status().error.is_some()
            {
                assert!(
                    Instant::now() < deadline,
                    "{script}: {:?} {}",
                    host.get_status(),
                    dump_tables(&router)
                );
            }
            assert!(host.get_status().restore_count > count, "{script}");
        }
    }

    #[test]
    #[ignore = "needs root"]
    fn the_main_table_refuses_while_the_rules_are_missing() {
        let router = create_router();
        let options = create_options(&["10.20.0.0/24"]);
        router.enter(|| block_networks(&options)).unwrap();
        router.run_script("ip rule del priority 7473");
        expect_route(&router, &format!("10.20.0.5 {FROM_LAN}"), "unreachable");
    }

    /// Unlike [`expect_route`], it does not wait.
    #[track_caller]
    fn assert_no_uplink_route(router: &Namespace, query: &str) {
        let output = run_script(router, &format!("ip route get {query}"));
        assert!(
            !output.contains("dev wwan"),
            "unencrypted on an uplink: {output}"
        );
    }

    /// No process restores the rule, so the test sees the state between a flush and its repair.
    fn assert_refusal_without_rules(network: &str) {
        let router = create_router();
        let options = create_options(&[network]);
        router.enter(|| block_networks(&options)).unwrap();
        let query = format!("10.20.0.5 {FROM_LAN}");
        expect_route(&router, &query, REFUSED);
        router.run_script("ip rule del priority 7473");
        assert_no_uplink_route(&router, &query);
    }

    #[test]
    #[ignore = "needs root"]
    fn missing_rules_leak_nothing_if_a_gateway_lies_in_the_routes() {
        assert_refusal_without_rules("10.20.0.0/24");
    }

    #[test]
    #[ignore = "needs root"]
    fn missing_rules_leak_nothing_if_the_default_route_is_tunnelled() {
        assert_refusal_without_rules("0.0.0.0/0");
    }

    #[test]
    #[ignore = "needs root"]
    fn no_route_of_an_uplink_takes_packets_after_a_flush_of_the_rules_or_the_tables() {
        const FLUSH_RULES: &str = "for family in -4 -6; do
            ip $family rule flush; ip $family rule add priority 32766 table main; done";
        const FLUSH_TABLES: &str = "for family in -4 -6; do
            ip $family route flush table 7470; done; ip route flush table 2007470";
        for (routes, script) in [
            (["0.0.0.0/0", "::/0"], FLUSH_RULES),
            (["0.0.0.0/0", "::/0"], FLUSH_TABLES),
            (["10.20.0.0/24", "fd00:20::/64"], FLUSH_RULES),
            (["10.20.0.0/24", "fd00:20::/64"], FLUSH_TABLES),
        ] {
            let router = create_router();
            // A DHCP server or a router advertisement can add any of these.
            router.run_script(
                "for prefix in 0.0.0.0/1 10.20.0.0/24 10.20.0.0/25 10.20.0.4/31 10.20.0.6/32; do
                    ip route add $prefix via 100.64.0.1; done
                for prefix in 8000::/1 fd00:20::/64 fd00:20::4/127 fd00:20::6/128; do
                    ip route add $prefix via 2001:db8::1; done
                ip address add 10.20.0.130/25 dev wwan0; ip address add fd00:20::1:2/112 dev wwan0 nodad",
            );
            let (initial, options) = (dump_tables(&router), create_options(&routes));
            router.enter(|| block_networks(&options)).unwrap();
            expect_route(&router, "10.20.0.6 oif wwan0", "via 100.64.0.1");
            expect_route(&router, "fd00:20::6 oif wwan0", "via 2001:db8::1");
            router.run_script(script);
            for (source, destinations) in [
                (
                    "10.64.0.18",
                    ["10.20.0.5", "10.20.0.6", "10.20.0.7", "10.20.0.131"],
                ),
                (
                    "fd00:64::2",
                    ["fd00:20::5", "fd00:20::6", "fd00:20::7", "fd00:20::1:3"],
                ),
            ] {
                for destination in destinations {
                    expect_route(&router, destination, "unreachable");
                    let query = format!("{destination} from {source} iif lan0");
                    expect_route(&router, &query, "unreachable");
                }
                expect_route(&router, source, "dev lan0");
            }
            router.enter(|| unblock_networks(&options)).unwrap();
            let list_routes = |text: &str| {
                text.lines()
                    .filter(|line| !line.contains("lookup"))
                    .collect::<String>()
            };
            assert_eq!(list_routes(&dump_tables(&router)), list_routes(&initial));
        }
    }

    #[test]
    #[ignore = "needs root"]
    fn other_programs_can_replace_the_default_routes_that_the_main_table_hides() {
        let router = create_router();
        let _host = start_host(&router, &create_options(&["0.0.0.0/0", "::/0"]));
        router.run_script(
            "ip route del default; ip route add default via 100.64.0.9
            ip -6 route del default; ip route add default via 2001:db8::9 dev wwan0",
        );
        expect_route(&router, "192.0.2.1 oif wwan0", "via 100.64.0.9");
        expect_route(&router, "2001:db8:1::1 oif wwan0", "via 2001:db8::9");
        router.run_script("ip -4 route replace default via inet6 fe80::9 dev wwan0");
        expect_route(&router, "192.0.2.1 oif wwan0", "via inet6 fe80::9");
    }

    #[test]
    #[ignore = "needs root"]
    fn the_hosts_connections_stay_in_the_tunnel_when_an_uplink_gets_the_backends_network() {
        let router = create_router();
        let options = create_options(&["10.20.0.0/24", "fd00:20::/64"]);
        let _host = start_host(&router, &options);
        router.run_script(
            "ip address add 10.20.0.2/24 dev wwan0; ip address add fd00:20::2/64 dev wwan0 nodad",
        );
        for (destination, source) in [("10.20.0.5", "10.64.0.17"), ("fd00:20::5", "fd00:64::1")] {
            expect_route(&router, "10.20.0.5 from 10.20.0.2", "dev wwan0");
            expect_route(&router, destination, "dev trenza0");
            expect_route(
                &router,
                &format!("{destination} from {source}"),
                "dev trenza0",
            );
        }
    }

    #[test]
    #[ignore = "needs root"]
    fn outer_packets_reach_a_gateway_in_a_network_that_the_main_table_refuses() {
        let router = create_router();
        let options = create_options(&["10.20.0.0/24", "fd00:20::/64"]);
        let host = start_host(&router, &options);
        for (query, expected) in [
            ("10.20.0.3 oif wwan0", "via 100.64.0.1"),
            (
                "10.20.0.3 from 100.64.0.2 ipproto udp dport 4433",
                "via 100.64.0.1",
            ),
            (
                "10.20.0.3 from 100.64.1.2 ipproto udp dport 4433",
                "via 100.64.1.1",
            ),
            ("fd00:20::3 oif wwan0", "via 2001:db8::1"),
            (
                "fd00:20::3 from 2001:db8::2 ipproto udp dport 4433",
                "via 2001:db8::1",
            ),
        ] {
            expect_route(&router, query, expected);
        }
        router.run_script(
            "ip route replace default metric 1 nexthop via 100.64.1.1 nexthop via 100.64.0.9",
        );
        expect_route(&router, "10.20.0.3 oif wwan0", "via 100.64.0.9");
        drop(host);
        router.enter(|| block_networks(&options)).unwrap();
        router.run_script("ip rule del priority 7473; ip -6 rule del priority 7473");
        expect_route(&router, &format!("10.20.0.5 {FROM_LAN}"), "unreachable");
        expect_route(
            &router,
            "fd00:20::5 from fd00:64::2 iif lan0",
            "unreachable",
        );
        router.enter(|| unblock_networks(&options)).unwrap();
        let tables = dump_tables(&router);
        assert!(
            !tables.contains("7470") && !tables.contains("throw"),
            "{tables}"
        );
    }

    #[test]
    #[ignore = "needs root"]
    fn an_uplinks_network_takes_no_packets_from_the_lan() {
        let router = create_router();
        router.run_script("ip address add 10.20.0.2/24 dev wwan0");
        let _host = start_host(&router, &create_options(&["10.20.0.0/24"]));
        assert_no_uplink_route(&router, &format!("10.20.0.5 {FROM_LAN}"));
    }

    #[test]
    #[ignore = "needs root"]
    fn an_uplinks_route_takes_no_packets_from_the_tunnel() {
        let router = create_router();
        let _host = start_host(&router, &create_options(&["10.20.0.0/24"]));
        // A DHCP server's classless route, or a carrier's large network, covers the LAN.
        router.run_script("ip route add 10.0.0.0/8 via 100.64.0.1");
        let query = "10.64.0.18 from 10.20.0.5 iif trenza0";
        expect_route(&router, query, "dev lan0");
        router.run_script("ip link set lan0 down");
        assert_no_uplink_route(&router, query);
    }

    #[test]
    #[ignore = "needs root"]
    fn packets_from_the_tunnel_follow_only_the_lans_routes() {
        let router = create_router();
        router.run_script(
            "ip route add 10.64.0.18/32 via 100.64.1.1; ip route add fd00:64::2/128 via 2001:db8::1
            ip route add 192.168.7.0/24 via 10.64.0.19; ip route add fd00:77::/64 via fd00:64::3
            ip route add fd00:78::/64 via fe80::3 dev lan0",
        );
        let options = create_options(&["0.0.0.0/0", "::/0"]);
        let host = start_host(&router, &options);
        for (query, expected) in [
            ("10.64.0.18 from 10.20.0.5", "dev lan0"),
            ("fd00:64::2 from fd00:20::5", "dev lan0"),
            ("192.168.7.1 from 10.20.0.5", "via 10.64.0.19"),
            ("fd00:77::1 from fd00:20::5", "via fd00:64::3"),
            ("fd00:78::1 from fd00:20::5", "via fe80::3"),
            ("100.64.1.1 from 10.20.0.5", "unreachable"),
        ] {
            expect_route(&router, &format!("{query} iif trenza0"), expected);
        }
        router.run_script("ip route del 192.168.7.0/24");
        expect_route(
            &router,
            "192.168.7.1 from 10.20.0.5 iif trenza0",
            "unreachable",
        );
        drop(host);
        router.enter(|| unblock_networks(&options)).unwrap();
        assert!(!dump_tables(&router).contains("7470"));
    }

    #[test]
    #[ignore = "needs root"]
    fn an_unlisted_uplink_with_the_lans_addresses_takes_no_packets() {
        let router = create_router();
        router.run_script(
            "ip address add 10.64.0.21/30 dev wwan1; ip address add 10.20.0.2/24 dev wwan1",
        );
        let mut options = create_options(&["10.20.0.0/24"]);
        options.policy.as_mut().unwrap().uplinks.pop();
        let _host = start_host(&router, &options);
        expect_route(&router, "10.64.0.22 from 10.20.0.5 iif trenza0", "dev lan0");
        expect_route(&router, &format!("10.20.0.5 {FROM_LAN}"), "dev trenza0");
    }

    #[test]
    #[ignore = "needs root"]
    fn an_uplink_can_share_the_lans_interface() {
        let router = create_router();
        let mut options = create_options(&["10.20.0.0/24"]);
        options.policy.as_mut().unwrap().uplinks = vec![Uplink::Interface("lan0".into())];
        let _host = start_host(&router, &options);
        expect_route(&router, "10.64.0.18 from 10.20.0.5 iif trenza0", "dev lan0");
    }

    #[test]
    #[ignore = "needs root"]
    fn the_rules_precede_each_earlier_rule_of_another_program() {
        let router = create_router();
        // Multi-WAN managers select the LAN's uplink with such rules.
        router.run_script("ip rule add priority 1000 iif lan0 table 101");
        let (initial, options) = (dump_tables(&router), create_options(&["0.0.0.0/0"]));
        let host = start_host(&router, &options);
        let installed = dump_tables(&router);
        let inbound = "10.64.0.18 from 10.20.0.5 iif trenza0";
        for selector in ["from 10.64.0.16/28", "from all", "to 10.20.0.5"] {
            router.run_script(&format!("ip rule add {selector} table 101"));
            expect_route(&router, &format!("10.20.0.5 {FROM_LAN}"), "dev trenza0");
            expect_route(&router, "10.20.0.5", "dev trenza0");
            expect_route(&router, inbound, "dev lan0");
            expect_route(
                &router,
                "192.0.2.1 from 100.64.1.2 ipproto udp dport 4433",
                "via 100.64.1.1",
            );
        }
        router.run_script("for _ in 1 2 3; do ip rule del table 101; done");
        let sort_lines =
            |text: &str| std::collections::BTreeSet::from_iter(text.lines().map(str::to_owned));
        let deadline = Instant::now() + Duration::from_secs(20);
        while sort_lines(&dump_tables(&router)) != sort_lines(&installed) {
            assert!(Instant::now() < deadline, "{}", dump_tables(&router));
        }
        // The operator's rule for the packets from the device still applies.
        router.run_script("ip rule add priority 2000 iif trenza0 table 101");
        expect_route(&router, inbound, "dev wwan1");
        router.run_script("ip rule del priority 2000");
        drop(host);
        router.enter(|| unblock_networks(&options)).unwrap();
        assert_eq!(dump_tables(&router), initial);
        assert_eq!(run_script(&router, "nft list tables"), "");
    }

    /// An open bug: Linux puts a rule without a priority before all others, so each takes six of the 747.
    #[test]
    #[ignore = "needs root"]
    #[should_panic(expected = "no \"dev trenza0\"")]
    fn known_issue_the_rules_precede_any_number_of_rules_without_a_priority() {
        let router = create_router();
        let mut options = create_options(&["0.0.0.0/0"]);
        options.policy.as_mut().unwrap().priority = 747;
        let _host = start_host(&router, &options);
        for _ in 0..130 {
            router.run_script("ip rule add from 10.64.0.16/28 table 101");
            expect_route(&router, &format!("10.20.0.5 {FROM_LAN}"), "dev trenza0");
        }
    }

    /// An open bug: Linux looks an IPv6 next hop up as it does a packet.
    #[test]
    #[ignore = "needs root"]
    #[should_panic(expected = "dev trenza0")]
    fn known_issue_an_ipv6_route_without_a_device_gets_the_uplink_of_its_next_hop() {
        let router = create_router();
        let _host = start_host(&router, &create_options(&["::/0"]));
        let script = "ip route add 2001:db9::/32 via 2001:db8::1; ip -6 route show 2001:db9::/32";
        let route = run_script(&router, script);
        assert!(route.contains("dev wwan0"), "{route}");
    }

    #[test]
    #[ignore = "needs root"]
    fn packets_from_the_tunnel_obey_refusing_routes_and_a_routes_mtu() {
        let router = create_router();
        let _host = start_host(&router, &create_options(&["10.20.0.0/24", "fd00:20::/64"]));
        for (device, source) in [("10.64.0.18", "10.20.0.5"), ("fd00:64::2", "fd00:20::5")] {
            let query = format!("{device} from {source} iif trenza0");
            for (route, expected) in [
                (format!("prohibit {device}"), "Permission denied"),
                (format!("blackhole {device}"), "Invalid argument"),
                (format!("unreachable {device}"), REFUSED),
                (format!("{device} dev lan0 mtu lock 1300"), "mtu lock 1300"),
                (format!("{device} dev lan0 mtu 1400"), "mtu 1400"),
            ] {
                router.run_script(&format!("ip route replace {route}"));
                expect_route(&router, &query, expected);
            }
        }
    }

    #[test]
    #[ignore = "needs root"]
    fn a_route_via_the_hosts_own_address_leads_to_its_link() {
        let router = create_router();
        router.run_script(
            "ip route add 192.168.7.0/24 via 10.64.0.17; ip route replace default via 100.64.0.2 metric 1",
        );
        let host = start_host(&router, &create_options(&["10.20.0.0/24"]));
        assert_eq!(host.get_status(), HostStatus::default());
        expect_route(
            &router,
            "192.168.7.1 from 10.20.0.5 iif trenza0",
            "dev lan0",
        );
    }

    #[test]
    #[ignore = "needs root"]
    fn a_translating_router_sends_from_the_lan_that_has_its_networks_size() {
        let router = create_router();
        router.run_script(
            "ip address flush dev lan0; ip address add 172.17.0.1/16 dev wwan0-peer
            ip address add 192.168.1.1/28 dev lan0",
        );
        let _host = start_host(&router, &create_options(&["10.20.0.0/24"]));
        expect_route(&router, "10.20.0.5", "src 192.168.1.1");
    }

    #[test]
    #[ignore = "needs root"]
    fn the_firewall_holds_the_most_networks_beside_many_routes_of_the_lan() {
        let router = create_router();
        router.run_script(
            "for index in $(seq 0 999); do echo route add 10.$((index / 250)).$((index % 250)).0/24 via 10.64.0.19; done | ip -batch -",
        );
        let mut options = create_options(&["10.0.0.0/8"]);
        let networks =
            (1..256).map(|index| format!("fd00:20:{index}::/64").parse::<IpNet>().unwrap());
        options.remote_networks.extend(networks);
        assert_eq!(start_host(&router, &options).get_status().error, None);
    }

    #[test]
    #[ignore = "needs root"]
    fn no_better_route_takes_packets_from_a_hub() {
        let router = create_router();
        let options = HostOptions {
            policy: None,
            ..create_options(&["10.128.0.0/10", "fd00:65::/32"])
        };
        let host = start_host(&router, &options);
        router.run_script(
            "for prefix in 10.128.0.0/10 10.129.0.0/16 10.130.0.1; do ip route add $prefix via 100.64.0.1; done
            for prefix in fd00:65::/32 fd00:65:1::/48 fd00:65:2::1; do ip route add $prefix via 2001:db8::1; done",
        );
        for address in [
            "10.128.0.1",
            "10.129.0.1",
            "10.130.0.1",
            "fd00:65::1",
            "fd00:65:1::1",
            "fd00:65:2::1",
        ] {
            expect_route(&router, address, "dev trenza0");
        }
        assert_eq!(host.get_status().error, None);
    }

    #[test]
    #[ignore = "needs root"]
    fn only_rules_that_the_tunnel_cannot_precede_are_named() {
        let router = create_router();
        router.run_script(
            "ip rule add priority 1 to 10.21.0.0/24 table 101; ip rule add priority 2 iif trenza0 table 102
            ip rule add priority 3 fwmark 1 unreachable; ip -6 rule add priority 4 table 101
            ip rule add priority 1001 iif lan0 table 101",
        );
        let mut options = create_options(&["10.20.0.0/24"]);
        options.policy.as_mut().unwrap().priority = 747;
        let host = start_host(&router, &options);
        expect_route(&router, &format!("10.20.0.5 {FROM_LAN}"), "dev trenza0");
        assert_eq!(host.get_status(), HostStatus::default());
        router.run_script("ip rule add priority 4 not to 10.21.0.0/24 table 101");
        let warnings = router.enter(|| list_warnings(&options)).unwrap();
        assert!(warnings.concat().contains("priority 4 "), "{warnings:?}");
    }

    #[test]
    #[ignore = "needs root"]
    fn a_restart_with_other_routes_releases_the_old_ones_and_adds_a_lone_address() {
        let router = create_router();
        drop(start_host(&router, &create_options(&["10.20.0.0/24"])));
        let mut options = create_options(&["10.21.0.0/24", "fd00:21::/64"]);
        options.local_networks = vec![
            "10.64.1.1/32".parse().unwrap(),
            "fd00:65::1/128".parse().unwrap(),
        ];
        let host = start_host(&router, &options);
        expect_route(&router, "10.20.0.5", "dev wwan0");
        expect_route(&router, "10.21.0.5", "src 10.64.1.1");
        expect_route(&router, "fd00:21::5", "src fd00:65::1");

        // A reload and a renewal change both while it runs.
        let parse = |texts: [&str; 2]| Vec::from(texts.map(|text| text.parse().unwrap()));
        host.update_options(|options| {
            options.remote_networks = parse(["10.22.0.0/24", "fd00:22::/64"]);
            options.local_networks = parse(["10.64.1.2/32", "fd00:65::2/128"]);
        });
        expect_route(&router, "10.22.0.5", "src 10.64.1.2");
        expect_route(&router, "fd00:22::5", "src fd00:65::2");
        for address in ["10.21.0.5", "10.64.1.1", "fd00:21::5", "fd00:65::1"] {
            expect_route(&router, address, "dev wwan0");
        }
    }

    #[test]
    #[ignore = "needs root"]
    fn two_hubs_on_one_host_use_the_main_table_and_name_missing_forwarding() {
        let router = create_router();
        router.run_script("echo 0 > /proc/sys/net/ipv4/ip_forward");
        let options = HostOptions {
            policy: None,
            ..create_options(&["10.128.0.0/10"])
        };
        let first = start_host(&router, &options);
        let _second = start_host(
            &router,
            &HostOptions {
                interface: "trenza1".into(),
                ..options
            },
        );
        expect_route(&router, "10.128.0.1", "dev trenza0 src 10.64.0.17");
        assert!(first.get_status().warnings[0].contains("net.ipv4.ip_forward"));
        drop(first);
        expect_route(&router, "10.128.0.1", "dev trenza1");
        assert_eq!(
            run_script(&router, "cat /proc/sys/net/ipv4/ip_forward"),
            "0\n"
        );
    }

    #[test]
    #[ignore = "needs root"]
    fn a_route_that_fails_at_the_start_is_named_and_retried() {
        let router = create_router();
        router.run_script("echo 1 > /proc/sys/net/ipv6/conf/default/disable_ipv6");
        let host = start_host(&router, &create_options(&["10.20.0.0/24", "fd00:20::/64"]));
        let status = host.get_status();
        assert!(status.error.unwrap().contains("fd00:20::/64"));
        assert!(
            status.warnings[0].contains("disable_ipv6"),
            "{:?}",
            status.warnings
        );
        expect_route(&router, "10.20.0.5", "dev trenza0");
        expect_route(&router, "fd00:20::5", REFUSED);
        router.run_script("echo 0 > /proc/sys/net/ipv6/conf/trenza0/disable_ipv6");
        expect_route(&router, "fd00:20::5", "dev trenza0");
    }
}
