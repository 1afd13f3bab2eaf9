//! noq 1.7 on three paths.

use std::time::{Duration, Instant};

use noq::{PathStatus, VarInt};
use tokio::time::{sleep, timeout};
use trenza::{Class, ConnectionError, ReadError};
use trenza_emulator::RebindMode;

use crate::echo::{EchoStream, exchange_datagram};
use crate::noq_peer::{ECHO_RESET_CODE, connect_pair, list_paths, open_path};
use crate::testbed::{LINK_ADDRESSES, Side, test_both_sides, wait_for, wait_until};

const TRANSFER_LENGTH: usize = 1_000_000;

test_both_sides!(
    every_class_and_datagrams_are_echoed,
    transfer_survives_the_failure_of_two_links,
    transfer_survives_a_short_outage_and_the_failure_of_the_other_links,
    transfer_survives_rebindings,
    peer_abandons_paths_repeatedly,
    peer_marks_paths_as_backup,
    both_ends_update_keys,
    resets_and_closes_carry_their_codes,
);

async fn every_class_and_datagrams_are_echoed(side: Side) {
    let (testbed, peer) = connect_pair(side).await;
    for class in Class::ALL {
        testbed.connection.set_default_class(class);
        let mut stream = EchoStream::open(&testbed.connection).await;
        stream.exchange(TRANSFER_LENGTH).await;
        stream.finish().await;
    }
    assert_eq!(
        exchange_datagram(&testbed.connection, b"datagram").await,
        "datagram"
    );
    let busy_paths = list_paths(&peer)
        .into_iter()
        .filter(|path| path.stats().frame_rx.stream > 20);
    assert!(busy_paths.count() > 1);
}

async fn transfer_survives_the_failure_of_two_links(side: Side) {
    let (testbed, peer) = connect_pair(side).await;
    let mut stream = EchoStream::open(&testbed.connection).await;
    for link_index in [0, 1] {
        stream
            .exchange_with_fault(TRANSFER_LENGTH, || testbed.set_black_hole(link_index, true))
            .await;
    }
    let bytes_before = testbed.count_delivered_bytes(2);
    stream.exchange(TRANSFER_LENGTH).await;
    assert!(testbed.count_delivered_bytes(2) > bytes_before + TRANSFER_LENGTH as u64);
    wait_until("both failed paths to be abandoned", || {
        peer.stats().frame_rx.path_abandon >= 2 && testbed.count_healthy_paths() == 1
    })
    .await;

    if side == Side::Client {
        testbed.set_black_hole(0, false);
        wait_until("a new path on the recovered link", || {
            testbed.count_healthy_paths() == 2
        })
        .await;
        stream
            .exchange_with_fault(TRANSFER_LENGTH, || testbed.set_black_hole(2, true))
            .await;
    }
    stream.finish().await;
}

/// A noq client opens no replacement for an abandoned path.
async fn transfer_survives_a_short_outage_and_the_failure_of_the_other_links(side: Side) {
    let (testbed, _peer) = connect_pair(side).await;
    let mut stream = EchoStream::open(&testbed.connection).await;
    stream.exchange(TRANSFER_LENGTH / 4).await;
    testbed.set_black_hole(0, true);
    let end_outage = async {
        tokio::time::sleep(Duration::from_millis(600)).await;
        testbed.set_black_hole(0, false);
    };
    tokio::join!(stream.exchange(TRANSFER_LENGTH / 4), end_outage);
    wait_until("the path to recover", || testbed.count_healthy_paths() == 3).await;
    for link_index in [1, 2] {
        stream
            .exchange_with_fault(TRANSFER_LENGTH / 4, || {
                testbed.set_black_hole(link_index, true)
            })
            .await;
    }
    stream.finish().await;
}

#[tokio::test]
async fn transfer_survives_a_long_outage_and_the_failure_of_the_other_link() {
    expect_echo_after_outages_in_turn(false).await;
}

/// An open bug: the server knows no address of the returned links, and a noq client sends nothing there.
#[tokio::test]
#[should_panic(expected = "no echo on the links that have returned")]
async fn known_issue_transfer_survives_outages_in_turn_with_a_rebinding() {
    expect_echo_after_outages_in_turn(true).await;
}

/// The server abandons two paths, and a noq client opens no replacement.
async fn expect_echo_after_outages_in_turn(has_rebinding: bool) {
    let (testbed, peer) = connect_pair(Side::Server).await;
    let mut stream = EchoStream::open(&testbed.connection).await;
    let set_outage = |is_black_hole| {
        testbed.set_black_hole(0, is_black_hole);
        testbed.set_black_hole(1, is_black_hole);
    };
    set_outage(true);
    let outage_end = Instant::now() + Duration::from_secs(50);
    while peer.stats().frame_rx.path_abandon < 2 && Instant::now() < outage_end {
        stream.exchange(TRANSFER_LENGTH / 10).await;
    }
    if has_rebinding {
        testbed.rebind_links(RebindMode::Port);
    }
    set_outage(false);
    testbed.set_black_hole(2, true);
    let echo = timeout(Duration::from_secs(10), stream.exchange(1000)).await;
    assert!(echo.is_ok(), "no echo on the links that have returned");
}

#[tokio::test]
async fn feed_continues_after_the_failure_of_a_slow_link() {
    expect_feed_to_leave_a_slow_link(Side::Client).await;
}

/// An open bug: noq sometimes answers the challenge too late, and the path is abandoned.
#[tokio::test]
#[ignore = "tests/known_issues runs it as expected to fail"]
async fn known_issue_feed_continues_after_the_failure_of_a_slow_link() {
    expect_feed_to_leave_a_slow_link(Side::Server).await;
}

/// noq would retransmit the slow path's flight only three probe timeouts after PATH_ABANDON.
async fn expect_feed_to_leave_a_slow_link(side: Side) {
    let (testbed, _peer) = connect_pair(side).await;
    testbed.connection.set_default_class(Class::Realtime);
    let (mut sender, mut receiver) = testbed.connection.open_bi().await.unwrap();
    tokio::spawn(async move {
        while sender.write_all(&[0; 500]).await.is_ok() {
            sleep(Duration::from_millis(20)).await;
        }
    });
    let mut measure_longest_gap = async |duration_s| {
        let (start_time, mut longest_gap) = (Instant::now(), Duration::ZERO);
        while start_time.elapsed() < Duration::from_secs(duration_s) {
            let read_time = Instant::now();
            let mut message = [0; 500];
            wait_for("the echo", receiver.read_exact(&mut message))
                .await
                .unwrap();
            longest_gap = longest_gap.max(read_time.elapsed());
        }
        longest_gap
    };
    testbed.set_rtt(0, Duration::from_millis(650));
    // A noq client would open no new path after an outage.
    testbed.set_black_hole(1, side == Side::Client);
    testbed.set_black_hole(2, true);
    measure_longest_gap(15).await;
    testbed.set_black_hole(1, false);
    measure_longest_gap(10).await;
    testbed.set_black_hole(0, true);
    let longest_gap = measure_longest_gap(10).await;
    // Promise 3's bound for each direction of the echo.
    assert!(
        longest_gap < Duration::from_millis(2 * 1060),
        "a gap of {longest_gap:?}"
    );
}

async fn transfer_survives_rebindings(side: Side) {
    let (testbed, peer) = connect_pair(side).await;
    let mut stream = EchoStream::open(&testbed.connection).await;
    // More rounds than either end holds spare connection IDs.
    for mode in [RebindMode::Port, RebindMode::AddressAndPort].repeat(5) {
        stream
            .exchange_with_fault(TRANSFER_LENGTH / 4, || testbed.rebind_links(mode))
            .await;
    }
    stream.finish().await;
    let received = peer.stats().frame_rx;
    assert!(received.ack_frequency > 0);
    assert_eq!(received.observed_addr > 0, side == Side::Server);
}

/// More paths than the initial limit on path IDs, the handshake's path first.
async fn peer_abandons_paths_repeatedly(side: Side) {
    let (testbed, peer) = connect_pair(side).await;
    let mut stream = EchoStream::open(&testbed.connection).await;
    for round in 0..12 {
        let ids: Vec<_> = testbed
            .connection
            .paths()
            .iter()
            .map(|path| path.id)
            .collect();
        let oldest_id = *ids.iter().min().unwrap();
        let oldest = peer.path(oldest_id.0.into()).unwrap();
        let remote = oldest.remote_address().unwrap();
        stream
            .exchange_with_fault(TRANSFER_LENGTH / 10, || oldest.close().unwrap())
            .await;
        wait_until("the path to close", || {
            testbed
                .connection
                .paths()
                .iter()
                .all(|path| path.id != oldest_id)
        })
        .await;
        if side == Side::Server {
            open_path(&peer, remote, round % LINK_ADDRESSES.len()).await;
        }
        wait_until("a replacement path", || {
            testbed.count_healthy_paths() == LINK_ADDRESSES.len()
        })
        .await;
    }
    // The last PATH_ABANDON may still be in flight, or await its retransmission.
    wait_until("an answer to each PATH_ABANDON", || {
        peer.stats().frame_rx.path_abandon >= 12
    })
    .await;
    stream.finish().await;
}

async fn peer_marks_paths_as_backup(side: Side) {
    let (testbed, peer) = connect_pair(side).await;
    let mut stream = EchoStream::open(&testbed.connection).await;
    let backups = &list_paths(&peer)[..2];
    for path in backups {
        path.set_status(PathStatus::Backup).unwrap();
    }
    stream.exchange(TRANSFER_LENGTH / 2).await;
    let count_frames = || {
        backups
            .iter()
            .map(|path| path.stats().frame_rx.stream)
            .sum::<u64>()
    };
    let frames_before = count_frames();
    stream.exchange(TRANSFER_LENGTH).await;
    // Overdue data may use a backup path; an equal share would be 470 frames.
    let frame_count = count_frames() - frames_before;
    assert!(
        frame_count < 200,
        "{frame_count} STREAM frames on backup paths"
    );
    stream.finish().await;
}

async fn both_ends_update_keys(side: Side) {
    let (testbed, peer) = connect_pair(side).await;
    let mut stream = EchoStream::open(&testbed.connection).await;
    let count_updates = || testbed.connection.key_update_count();
    for round in 0..6 {
        let count_before = count_updates();
        // noq ignores a request that comes too soon after the previous update.
        wait_for("a key update", async {
            while count_updates() == count_before {
                stream
                    .exchange_with_fault(TRANSFER_LENGTH / 4, || match round % 2 {
                        0 => testbed.connection.update_keys(),
                        _ => peer.force_key_update(),
                    })
                    .await;
            }
        })
        .await;
    }
    stream.exchange(TRANSFER_LENGTH / 4).await;
    stream.finish().await;
}

async fn resets_and_closes_carry_their_codes(side: Side) {
    let (testbed, peer) = connect_pair(side).await;
    let (mut sender, mut receiver) = testbed.connection.open_bi().await.unwrap();
    sender.reset(5);
    let result = wait_for("the peer's reset", receiver.read(&mut [0])).await;
    assert_eq!(result, Err(ReadError::Reset(ECHO_RESET_CODE.into())));
    testbed.connection.close(7, "done");
    let error = wait_for("the close", peer.closed()).await;
    assert!(
        matches!(&error, noq::ConnectionError::ApplicationClosed(close) if close.error_code == VarInt::from_u32(7) && close.reason == "done"),
        "{error}"
    );

    let (testbed, peer) = connect_pair(side).await;
    peer.close(8u32.into(), b"done");
    let expected = ConnectionError::PeerApplication {
        code: 8,
        reason: "done".into(),
    };
    assert_eq!(
        wait_for("the close", testbed.connection.closed()).await,
        expected
    );
}
