use std::collections::{HashMap, HashSet};
use std::net::UdpSocket;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc;
use std::thread;

use tokio::task::JoinSet;
use trenza::*;
use trenza_proto::pki::Authority;

use crate::support::*;

#[test]
fn all_paths_and_connections_of_a_vehicle_reach_one_worker() {
    run_test(async {
        let authority = Authority::generate().unwrap();
        let (sender, placements) = mpsc::channel();
        let config = ServerConfig {
            worker_count: 5,
            ..build_server_config(&authority)
        };
        let server = Endpoint::server_with_handler(config, move |connection: Connection| {
            let name = connection.peer_identity().unwrap().name().to_owned();
            sender.send((name, thread::current().id())).unwrap();
            serve_echo(connection)
        })
        .unwrap();
        let mut tasks = JoinSet::new();
        for index in 0..16 {
            let client = Endpoint::client(build_client_config(
                &authority,
                &format!("vehicle-{index}"),
                &server,
            ))
            .unwrap();
            for _ in 0..8 {
                let client = client.clone();
                tasks.spawn(async move {
                    let connection = client.connect(Class::Realtime).await.unwrap();
                    wait_until(|| count_validated_paths(&connection) == 2).await;
                    check_echo(&connection, 20_000).await;
                    connection
                });
            }
        }
        let connections = tasks.join_all().await;
        assert!(
            connections
                .iter()
                .all(|connection| connection.close_reason().is_none())
        );
        let mut workers = HashMap::new();
        for (name, worker) in placements.try_iter() {
            assert_eq!(*workers.entry(name).or_insert(worker), worker);
        }
        assert!(workers.into_values().collect::<HashSet<_>>().len() > 1);
    });
}

#[test]
fn wildcard_server_answers_from_the_address_that_was_dialed() {
    run_test(async {
        let authority = Authority::generate().unwrap();
        let mut config = ServerConfig {
            listen: "0.0.0.0:0".parse().unwrap(),
            ..build_server_config(&authority)
        };
        config.limits.retry_threshold = 0;
        let server = Endpoint::server_with_handler(config, serve_echo).unwrap();
        let address = format!("127.9.8.7:{}", server.local_address().unwrap().port());

        // A connected socket receives only from that address. An unknown version gets Version Negotiation.
        let socket = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
        socket.connect(&address).await.unwrap();
        let mut datagram = [8; 1200];
        datagram[0] = 0xc0;
        socket.send(&datagram).await.unwrap();
        socket.recv(&mut datagram).await.unwrap();
        assert_eq!(datagram[1..5], [0; 4]);

        let config = ClientConfig {
            gateways: vec![address],
            ..build_client_config(&authority, "vehicle", &server)
        };
        let client = Endpoint::client(config).unwrap();
        check_echo(&client.connect(Class::Standard).await.unwrap(), 10_000).await;
        assert!(server.stats().retries > 0);
    });
}

#[test]
fn continuous_datagrams_starve_neither_timers_nor_other_sockets() {
    run_test(async {
        let authority = Authority::generate().unwrap();
        let server =
            Endpoint::server_with_handler(build_server_config(&authority), serve_echo).unwrap();
        let client = Endpoint::client(build_client_config(&authority, "vehicle", &server)).unwrap();
        let target = client.interfaces()[0].local_addresses[0];
        static IS_DONE: AtomicBool = AtomicBool::new(false);
        let _stop = scopeguard::guard((), |()| IS_DONE.store(true, Ordering::Relaxed));
        thread::spawn(move || {
            use trenza::io::*;
            let mut socket =
                UdpIo::bind("127.0.0.1:0".parse().unwrap(), &SocketOptions::default()).unwrap();
            let (mut batch, addresses) = (
                SendBatch::default(),
                Addresses {
                    local_ip: None,
                    remote: target,
                },
            );
            while !IS_DONE.load(Ordering::Relaxed) {
                // Segmentation makes 64 datagrams cheaper to send than to receive.
                batch.commit(addresses, 64 * 100, 100);
                batch.push(addresses, &[]);
                socket.send(&mut batch).unwrap();
            }
        });
        wait_until(|| client.stats().dropped_packets > 100_000).await;
        let connection = client.connect(Class::Standard).await.unwrap();
        check_echo(&connection, 1 << 20).await;
        let mut send = connection.open_uni().await.unwrap();
        send.set_deadline(
            std::time::Instant::now() + std::time::Duration::from_millis(50),
            0,
        );
        assert_eq!(send.finished().await, Err(WriteError::Expired));
    });
}

#[test]
fn server_restarted_with_its_state_resets_old_connections() {
    run_test(async {
        let (authority, directory) = (Authority::generate().unwrap(), tempfile::tempdir().unwrap());
        let start_server = || {
            let state_directory = Some(directory.path().to_owned());
            Endpoint::server(ServerConfig {
                state_directory,
                ..build_server_config(&authority)
            })
            .unwrap()
        };
        // A relay hides the first server's close, as a crash would.
        let (first, second) = (start_server(), start_server());
        let (target_sender, target) = tokio::sync::watch::channel(first.local_address().unwrap());
        let relay = UdpSocket::bind("127.0.0.1:0").unwrap();
        relay.set_nonblocking(true).unwrap();
        let mut config = build_client_config(&authority, "vehicle", &first);
        config.gateways = vec![relay.local_addr().unwrap().to_string()];
        config.links.truncate(1);
        let client = Endpoint::client(config).unwrap();
        let client_address = client.interfaces()[0].local_addresses[0];
        tokio::spawn(async move {
            let (relay, mut buffer) = (tokio::net::UdpSocket::from_std(relay).unwrap(), [0; 2000]);
            while let Ok((length, source)) = relay.recv_from(&mut buffer).await {
                let destination = if source == client_address {
                    *target.borrow()
                } else {
                    client_address
                };
                relay.send_to(&buffer[..length], destination).await.unwrap();
            }
        });
        let pair = Pair::connect(&client, &first).await;
        let ((mut send, _receive), _halves) = pair.open_stream().await;
        target_sender.send_replace(second.local_address().unwrap());
        send.write_all(&[0; 100]).await.unwrap();
        assert_eq!(pair.client.closed().await, ConnectionError::StatelessReset);
    });
}

#[test]
fn connector_spreads_realtime_connections_evenly_over_its_workers() {
    use trenza_proto::pki::Role;
    use trenza_proto::tls::PeerRoles;

    run_test(async {
        let (authority, roles) = (
            Authority::generate().unwrap(),
            PeerRoles::GatewayToConnector,
        );
        let issue_credentials = |role| authority.issue_credentials(role, SERVER_NAME).unwrap();
        let (sender, placements) = mpsc::channel();
        let config = ServerConfig {
            roles,
            worker_count: 6,
            ..ServerConfig::new(
                "127.0.0.1:0".parse().unwrap(),
                issue_credentials(Role::Connector),
            )
        };
        let server = Endpoint::server_with_handler(config, move |connection: Connection| {
            sender.send(thread::current().id()).unwrap();
            serve_echo(connection)
        })
        .unwrap();
        let (mut connections, mut counts) = (Vec::new(), HashMap::<_, usize>::new());
        for class in [Class::Standard, Class::Realtime].repeat(18) {
            let credentials = issue_credentials(Role::Gateway);
            let config = ClientConfig {
                roles,
                links: vec![build_link("127.1.0.1")],
                ..ClientConfig::new(server.local_address(), SERVER_NAME, credentials)
            };
            let client = Endpoint::client(config).unwrap();
            check_echo(
                connections.push_mut(client.connect(class).await.unwrap()),
                1,
            )
            .await;
            let worker = placements.try_iter().last().unwrap();
            *counts.entry(worker).or_default() += usize::from(class == Class::Realtime);
        }
        assert_eq!(Vec::from_iter(counts.into_values()), [3; 6]);
    });
}
