//! Memory under floods and over a long life, as the allocator counts it.

use std::time::Duration;

use trenza_proto::wire::{Frame, StreamFrame};
use trenza_proto::{Direction, ErrorCode, PathId, Side, StreamId};

use super::handshakes::forge_initial;
use super::start_download;
use crate::scripted::*;

/// The bytes that `run` leaves allocated, apart from the session's logs.
fn measure_growth(session: &mut Session, run: impl FnOnce(&mut Session)) -> i64 {
    let clear_logs =
        |session: &mut Session| (session.received, session.events) = Default::default();
    clear_logs(session);
    let counts = allocation_counter::measure(|| {
        run(session);
        clear_logs(session);
    });
    counts.bytes_current
}

/// Runs `round_count` rounds, and checks that those after the first tenth add no memory.
#[track_caller]
fn assert_flat_memory(
    session: &mut Session,
    round_count: u64,
    mut run_round: impl FnMut(&mut Session, u64),
) {
    let [_, growth] = [0..round_count / 10, round_count / 10..round_count].map(|rounds| {
        measure_growth(session, |session| {
            for round in rounds {
                run_round(session, round);
                session.received.clear();
                session.events.clear();
            }
        })
    });
    assert!(
        growth < 4096,
        "{:?}: memory grew by {growth} bytes",
        session.side
    );
    assert_eq!(session.get_error_code(), None);
}

/// A session whose peer acknowledges nothing, so that the endpoint cannot empty its queues.
fn start_congested_session(side: Side) -> Session {
    let mut session = Session::start(side);
    session.reachable.clear();
    start_download(&mut session, 60_000);
    session.run_for(Duration::from_secs(2));
    session
}

#[test]
fn challenge_flood_leaves_no_state() {
    for side in SIDES {
        let mut session = start_congested_session(side);
        assert_flat_memory(&mut session, 2000, |session, round| {
            let frames: Vec<_> = (0..100)
                .map(|index| Frame::PathChallenge(round << 8 | index))
                .collect();
            session.send_on(
                round as u32 % 8,
                session.get_route(round as u16 % 7),
                &frames,
            );
            assert!(session.received.len() < 10);
        });
    }
}

#[test]
fn retirement_flood_leaves_no_state() {
    for side in SIDES {
        let mut session = start_congested_session(side);
        assert_flat_memory(&mut session, 100, |session, round| {
            let retire = |index| Frame::RetireConnectionId {
                path: Some(PathId(1)),
                sequence: 100 * round + index,
            };
            session.send(&(0..100).map(retire).collect::<Vec<_>>());
        });
    }
}

#[test]
fn flood_of_new_ids_without_acknowledgments_closes_the_connection() {
    for side in SIDES {
        let mut session = start_congested_session(side);
        for sequence in 1..100 {
            session.send(&[session.build_new_id(0, sequence, sequence)]);
        }
        assert_eq!(
            session.get_error_code(),
            Some(ErrorCode::CONNECTION_ID_LIMIT_ERROR)
        );
    }
}

#[test]
fn flood_of_blocked_frames_and_datagrams_is_bounded() {
    let mut session = start_congested_session(Side::Server);
    assert_flat_memory(&mut session, 5000, |session, round| {
        let id = StreamId(round % 100 * 4);
        session.send(&[
            Frame::Stream(StreamFrame::DataBlocked(round)),
            Frame::Stream(StreamFrame::StreamDataBlocked { id, limit: round }),
            Frame::Stream(StreamFrame::StopSending { id, code: round }),
        ]);
        session.send(&[Frame::Datagram(&[]); 100]);
    });
}

#[test]
fn gaps_in_packet_numbers_leave_no_history() {
    let mut session = Session::start(Side::Server);
    assert_flat_memory(&mut session, 20_000, |session, _| {
        session.peers[0].skip_numbers(0, 1);
        session.send(&[Frame::Padding]);
    });
}

#[test]
fn a_million_streams_leave_no_history() {
    let mut session = Session::start(Side::Server);
    assert_flat_memory(&mut session, 10_000, |session, round| {
        let ids = (0..100).map(|index| {
            StreamId::new(
                Side::Client,
                Direction::Unidirectional,
                100 * round + index * 37 % 100,
            )
        });
        session.send(
            &ids.map(|id| build_data(id.0, 0, b"", true))
                .collect::<Vec<_>>(),
        );
        while let Some(id) = session
            .connection()
            .accept_stream(Direction::Unidirectional)
        {
            assert_eq!(session.connection().read(id, &mut [0]), Ok(None));
        }
        session.run_for(RTT);
    });
}

#[test]
fn thousands_of_paths_leave_no_history() {
    let mut session = Session::start(Side::Server);
    let route = session.get_route(1);
    session.reachable.insert(route);
    assert_flat_memory(&mut session, 3000, |session, round| {
        let path = round as u32 + 1;
        session.send(&[session.build_new_id(path, 0, 0)]);
        session.send_on(path, route, &[Frame::Ping]);
        session.run_for(3 * RTT);
        assert_eq!(session.connection().paths().count(), 2);
        session.send(&[Frame::PathAbandon {
            path: PathId(path),
            code: 0,
        }]);
        session.run_for(10 * RTT);
        session.peers[0].remove_path(path);
    });
}

#[test]
fn stream_fragments_cost_memory_in_proportion_to_the_window() {
    for distance in [2, 100, 2048, 8191] {
        let mut session = Session::start(Side::Server);
        let window = session.setup.servers[0]
            .transport
            .initial_stream_receive_window;
        let offsets: Vec<_> = (1..window).step_by(distance).collect();
        let growth = measure_growth(&mut session, |session| {
            for offsets in offsets.chunks(100) {
                session.send(
                    &offsets
                        .iter()
                        .map(|offset| build_data(0, *offset, b"x", false))
                        .collect::<Vec<_>>(),
                );
            }
        });
        assert!(
            growth < window as i64 * 11 / 10,
            "distance {distance}: {growth} bytes"
        );
        session.assert_usable();
    }
}

#[test]
fn refused_fragment_is_not_acknowledged() {
    let mut session = Session::start(Side::Server);
    session.send(
        &(0..64)
            .map(|index| build_data(0, 2 * index + 1, b"x", false))
            .collect::<Vec<_>>(),
    );
    let find_largest = |session: &mut Session, offset| {
        session.send(&[build_data(0, offset, b"x", false), Frame::ImmediateAck]);
        let mut numbers = session.collect(|_, frame| {
            if let Frame::Ack(ack) = frame {
                Some(ack.largest)
            } else {
                None
            }
        });
        numbers.pop().unwrap()
    };
    let largest = find_largest(&mut session, 1);
    assert_eq!(find_largest(&mut session, 200), largest);
    assert_eq!(find_largest(&mut session, 0), largest + 2);
}

#[test]
fn highest_stream_id_costs_one_stream() {
    let mut session = Session::start(Side::Server);
    let growth = measure_growth(&mut session, |session| {
        session.send(&[build_data(4 * 8191, 0, b"x", false)])
    });
    assert!(growth < 2048, "{growth} bytes");
}

#[test]
fn forged_initials_are_limited_whether_they_stall_or_fail() {
    let stalling = Frame::Crypto {
        offset: 30_000,
        data: b"x",
    };
    let failing = Frame::Crypto {
        offset: 0,
        data: &[99, 0, 0, 1, 0],
    };
    let closing = Frame::Close {
        code: 0,
        frame_type: Some(0),
        reason: b"",
    };
    for frame in [stalling, failing, closing, Frame::HandshakeDone] {
        let mut setup = build_setup();
        setup.servers[0].limits.retry_threshold = 20;
        let mut session = Session::new(Side::Server, setup).connect();
        let growth = measure_growth(&mut session, |session| {
            for index in 0..2000 {
                // Equal IDs from many addresses, and many IDs from one address.
                let [id, route] = if index % 2 == 0 {
                    [0, index]
                } else {
                    [index, 1]
                };
                session.deliver(
                    session.get_route(1 + route % 100),
                    &forge_initial(build_id(5, 5, id.into()), &[], &[frame]),
                );
            }
        });
        assert_eq!(session.endpoint.stats().connection_count, 21, "{frame:?}");
        assert!(growth < 20 * 40_000, "{frame:?}: {growth} bytes");
        session.assert_usable();
        session.run_for(Duration::from_secs(30));
        assert_eq!(session.endpoint.stats().connection_count, 1);
        session.connect().assert_usable();
    }
}
