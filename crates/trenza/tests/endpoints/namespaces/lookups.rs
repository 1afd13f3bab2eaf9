//! Resolving a gateway's name while the link with the best route is dead.

use std::net::{Ipv4Addr, UdpSocket};
use std::process::Command;

use nix::sched::{CloneFlags, unshare};
use simple_dns::rdata::RData;
use simple_dns::{CLASS, Packet, ResourceRecord, TYPE};

use super::{Network, name_interface};
use crate::support::Pair;

/// Resolves every name to the gateway's address.
fn answer_queries(socket: &UdpSocket) {
    let mut buffer = [0; 512];
    while let Ok((length, source)) = socket.recv_from(&mut buffer) {
        let mut reply = Packet::parse(&buffer[..length]).unwrap().into_reply();
        let question = reply.questions[0].clone();
        if question.qtype == TYPE::A.into() {
            let data = RData::A(Ipv4Addr::new(192, 0, 2, 2).into());
            (reply.answers).push(ResourceRecord::new(question.qname, CLASS::IN, 60, data));
        }
        (socket.send_to(&reply.build_bytes_vec().unwrap(), source)).unwrap();
    }
}

/// Gives this thread, and those that it starts, a resolv.conf that names the gateway's host.
fn set_name_server(directory: &tempfile::TempDir) {
    let path = directory.path().join("resolv.conf");
    std::fs::write(&path, "nameserver 192.0.2.2\noptions timeout:3\n").unwrap();
    unshare(CloneFlags::CLONE_NEWNS).unwrap();
    let script = "mount --make-rprivate /; mount --bind \"$0\" /etc/resolv.conf";
    let status = Command::new("sh").args(["-ec", script]).arg(path).status();
    assert!(status.unwrap().success());
}

#[test]
#[ignore = "needs root"]
fn a_name_is_resolved_beside_a_link_that_drops_or_rejects_packets() {
    for verdict in ["drop", "reject"] {
        let (network, directory) = (Network::new(), tempfile::tempdir().unwrap());
        (1..=2).for_each(|index| network.add_modem(index));
        network.carrier.run_script(&format!(
            "nft 'table ip filter {{ chain in {{ type filter hook forward priority 0; iif cell1 {verdict}; }}; }}'"
        ));
        let socket = (network.gateway).enter(|| UdpSocket::bind("192.0.2.2:53").unwrap());
        std::thread::spawn(move || answer_queries(&socket));
        network.vehicle.enter(|| {
            set_name_server(&directory);
            network.run_endpoints(&[1, 2].map(name_interface), async |client, server| {
                // Only the name may lead to the gateway.
                client.set_gateways(["gateway.test:4433"]).unwrap();
                Pair::connect(&client, &server).await;
            });
        });
    }
}
