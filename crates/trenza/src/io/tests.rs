use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use super::*;

fn bind_socket(address: &str) -> UdpIo {
    UdpIo::bind(address.parse().unwrap(), &SocketOptions::default()).unwrap()
}

fn address_to(socket: &UdpIo) -> Addresses {
    Addresses {
        local_ip: None,
        remote: socket.local_address(),
    }
}

fn send_datagram(socket: &mut UdpIo, addresses: Addresses, datagram: &[u8]) {
    let mut batch = SendBatch::default();
    batch.push(addresses, datagram);
    socket.send(&mut batch).unwrap();
}

/// The first `count` datagrams, and the number of messages that held them.
fn receive_datagrams(socket: &mut UdpIo, count: usize) -> (Vec<(Addresses, Vec<u8>)>, usize) {
    let deadline = Instant::now() + Duration::from_secs(10);
    let (mut batch, mut datagrams, mut message_count) = (ReceiveBatch::new(4), Vec::new(), 0);
    while datagrams.len() < count {
        assert!(
            Instant::now() < deadline,
            "received {} of {count}",
            datagrams.len()
        );
        message_count += socket.receive(&mut batch).unwrap_or(0);
        datagrams.extend(
            batch
                .datagrams()
                .map(|(addresses, data)| (addresses, data.to_vec())),
        );
    }
    (datagrams, message_count)
}

/// Three datagrams of 1000, 1000 and 500 bytes, filled with 0, 1 and 2.
fn build_segmented_batch(receiver: &UdpIo) -> SendBatch {
    let mut batch = SendBatch::default();
    for (index, byte) in batch.spare_buffer()[..2500].iter_mut().enumerate() {
        *byte = (index / 1000) as u8;
    }
    batch.commit(address_to(receiver), 2500, 1000);
    batch
}

fn expect_segments(receiver: &mut UdpIo, expected_message_count: usize) {
    let (datagrams, message_count) = receive_datagrams(receiver, 3);
    let payloads: Vec<_> = datagrams.into_iter().map(|(_, data)| data).collect();
    assert_eq!(payloads, [vec![0; 1000], vec![1; 1000], vec![2; 500]]);
    assert_eq!(message_count, expected_message_count);
}

#[test]
fn segmented_message_arrives_coalesced() {
    for address in ["127.0.0.1:0", "[::1]:0"] {
        let (mut sender, mut receiver) = (bind_socket(address), bind_socket(address));
        sender.send(&mut build_segmented_batch(&receiver)).unwrap();
        expect_segments(&mut receiver, 1);
    }
}

#[test]
fn rejected_segmentation_falls_back_to_single_datagrams() {
    let (mut sender, mut receiver) = (bind_socket("127.0.0.1:0"), bind_socket("127.0.0.1:0"));
    // The kernel refuses to segment without checksums.
    system::set_option(sender.as_fd(), libc::SOL_SOCKET, libc::SO_NO_CHECK, 1).unwrap();
    sender.send(&mut build_segmented_batch(&receiver)).unwrap();
    expect_segments(&mut receiver, 3);
}

#[test]
fn eio_disables_segmentation_and_loses_nothing() {
    let (mut sender, mut receiver) = (bind_socket("127.0.0.1:0"), bind_socket("127.0.0.1:0"));
    let mut rejected = build_segmented_batch(&receiver);
    sender.handle_send_error(&io::Error::from_raw_os_error(libc::EIO), &mut rejected);
    for mut batch in [rejected, build_segmented_batch(&receiver)] {
        sender.send(&mut batch).unwrap();
        expect_segments(&mut receiver, 3);
    }
}

#[test]
fn send_error_drops_only_its_message() {
    let (mut sender, mut receiver) = (bind_socket("127.0.0.1:0"), bind_socket("127.0.0.1:0"));
    let good = address_to(&receiver);
    let mut batch = SendBatch::default();
    for bad in [
        Addresses {
            remote: "127.0.0.1:0".parse().unwrap(),
            ..good
        },
        Addresses {
            remote: (std::net::Ipv6Addr::LOCALHOST, good.remote.port()).into(),
            ..good
        },
        Addresses {
            local_ip: Some([224, 0, 0, 1].into()),
            ..good
        },
    ] {
        batch.push(bad, b"bad");
        batch.push(good, b"good");
    }
    sender.send(&mut batch).unwrap();
    assert!(batch.is_empty());
    assert!(
        receive_datagrams(&mut receiver, 3)
            .0
            .iter()
            .all(|(_, data)| data == b"good")
    );
}

#[test]
fn wildcard_socket_replies_from_the_destination_with_canonical_addresses() {
    for (wildcard, client_address, destination) in [
        ("0.0.0.0:0", "127.0.0.2:0", "127.9.8.7"),
        ("[::]:0", "127.0.0.2:0", "127.9.8.7"),
        ("[::]:0", "[::1]:0", "::1"),
    ] {
        let (mut server, mut client) = (bind_socket(wildcard), bind_socket(client_address));
        let remote = SocketAddr::new(destination.parse().unwrap(), server.local_address().port());
        send_datagram(
            &mut client,
            Addresses {
                local_ip: None,
                remote,
            },
            b"request",
        );
        let request = receive_datagrams(&mut server, 1).0[0].0;
        assert_eq!(
            request,
            Addresses {
                local_ip: Some(remote.ip()),
                remote: client.local_address()
            }
        );
        send_datagram(&mut server, request, b"reply");
        assert_eq!(receive_datagrams(&mut client, 1).0[0].0.remote, remote);
    }
}

#[test]
fn group_is_steered_by_its_filter_and_excludes_other_groups() {
    let statement = |code: u32| libc::sock_filter {
        code: code as u16,
        jt: 0,
        jf: 0,
        k: 0,
    };
    let mut first_byte = [
        statement(libc::BPF_LD | libc::BPF_B | libc::BPF_ABS),
        statement(libc::BPF_RET | libc::BPF_A),
    ];
    let mut group = UdpIo::bind_group("127.0.0.1:0".parse().unwrap(), 3, &mut first_byte).unwrap();
    let mut sender = bind_socket("127.0.0.1:0");
    for (index, socket) in (0..).zip(&mut group) {
        send_datagram(&mut sender, address_to(socket), &[index]);
        assert_eq!(receive_datagrams(socket, 1).0[0].1, [index]);
    }
    let second = UdpIo::bind_group(group[0].local_address(), 3, &mut first_byte);
    assert_eq!(
        second.err().map(|error| error.kind()),
        Some(io::ErrorKind::AddrInUse)
    );
}

#[test]
fn merged_messages_keep_their_datagram_boundaries() {
    let (mut sender, mut receiver) = (bind_socket("127.0.0.1:0"), bind_socket("127.0.0.1:0"));
    let lengths = [[50, 50, 40, 40, 60].as_slice(), &[60; 70]].concat();
    let mut batch = SendBatch::default();
    for &length in &lengths {
        batch.push(address_to(&receiver), &vec![0; length]);
        batch.merge_last_messages();
    }
    sender.send(&mut batch).unwrap();
    let (datagrams, message_count) = receive_datagrams(&mut receiver, lengths.len());
    assert!(datagrams.iter().map(|(_, data)| data.len()).eq(lengths));
    assert_eq!(message_count, 4);
}

#[test]
fn group_socket_reports_arrival_times_and_drops() {
    let mut group = UdpIo::bind_group("127.0.0.1:0".parse().unwrap(), 1, &mut []).unwrap();
    let (mut sender, receiver) = (bind_socket("127.0.0.1:0"), &mut group[0]);
    system::set_option(receiver.as_fd(), libc::SOL_SOCKET, libc::SO_RCVBUF, 0).unwrap();
    let (start, mut batch) = (std::time::SystemTime::now(), ReceiveBatch::new(64));
    // A drop is reported with the next datagram that enters the socket.
    while batch.last_arrival().total_drop_count.is_none() {
        assert!(start.elapsed().unwrap() < Duration::from_secs(10));
        (0..50).for_each(|_| send_datagram(&mut sender, address_to(receiver), &[0; 1000]));
        let _ = receiver.receive(&mut batch);
    }
    assert!((start..=std::time::SystemTime::now()).contains(&batch.last_arrival().time.unwrap()));
}
