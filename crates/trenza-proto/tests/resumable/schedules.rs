//! Seeded random traffic and faults. The applications verify every byte while a schedule runs.

use std::task::Poll;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use trenza_proto::Instant;
use trenza_proto::resumable::{DETACHED_TIMEOUT, Expiry, Hedging, StreamError, StreamKind};

use crate::application::Traffic;
use crate::network::{ACCEPTOR, CLIENT, GATEWAY_COUNT, Network};
use crate::testbed::{Fault, OWNER, Testbed};

fn draw_duration(random: &mut SmallRng, limits_ms: &[u64]) -> Duration {
    let limit_ms = *limits_ms.choose(random).unwrap();
    Duration::from_millis(random.random_range(1..=limit_ms))
}

fn draw_traffic(random: &mut SmallRng, start: Instant) -> Traffic {
    let (max_length, max_count) = *[(8, 2), (300, 300), (3000, 150), (100_000, 8)]
        .choose(random)
        .unwrap();
    Traffic {
        start,
        interval: draw_duration(random, &[5, 40, 400]),
        message_length: random.random_range(8..=max_length),
        message_count: random.random_range(0..=max_count),
        content_seed: random.random(),
    }
}

fn draw_fault(random: &mut SmallRng, kind: StreamKind) -> Fault {
    let (gateway, side) = (
        random.random_range(0..GATEWAY_COUNT),
        random.random_range(0..2),
    );
    let duration = draw_duration(random, &[300, 3000, 10_000, 400_000]);
    match random.random_range(0..24) {
        0..5 => Fault::Crash(gateway, duration),
        5..7 => Fault::LoseBackend(gateway, duration),
        7..12 => Fault::Pause(gateway, duration),
        12..14 => Fault::StopReader(side, duration),
        14 => Fault::Reset(side),
        15 => Fault::Restart(side),
        16..18 if kind != StreamKind::Distributed => Fault::Replay([OWNER, "ambulance-002"][side]),
        18..20 => Fault::Verdict(gateway),
        _ => Fault::Drain(gateway),
    }
}

/// `add_faults` may schedule further faults, which must not fail the stream.
pub fn check_schedule(seed: u64, add_faults: impl FnOnce(&mut Testbed, StreamKind)) {
    let mut network = Network::new(seed);
    let random = &mut network.random;
    let expiry = Expiry {
        deadline: draw_duration(random, &[500, 3000]),
        max_extension: draw_duration(random, &[1, 7000]),
    };
    let kinds = [
        StreamKind::Bytes,
        StreamKind::Bytes,
        StreamKind::Datagrams(expiry),
        StreamKind::Distributed,
    ];
    let kind = *kinds.choose(random).unwrap();
    let hedging = *[Hedging::Off, Hedging::Delayed, Hedging::Permanent]
        .choose(random)
        .unwrap();
    let traffic = [(); 2].map(|()| draw_traffic(random, network.now));
    network.one_way_delay = draw_duration(random, &[30, 350]);
    network.capacity = *[2 << 10, 32 << 10, 256 << 10].choose(random).unwrap();
    (network.splits_calls, network.is_metered) = (random.random(), random.random_bool(0.2));
    // Short gaps put a fault into the move that the previous one has caused.
    let mut delay = Duration::ZERO;
    let faults: Vec<_> = (0..random.random_range(1..8))
        .map(|_| {
            delay += draw_duration(random, &[50, 500, 4000]);
            (delay, draw_fault(random, kind))
        })
        .collect();

    let description = format!("{kind:?}, {hedging:?}, {faults:?}");
    let mut testbed = Testbed::new(network, kind, hedging, traffic);
    faults
        .iter()
        .for_each(|(delay, fault)| testbed.schedule_fault(*delay, *fault));
    add_faults(&mut testbed, kind);
    testbed.run_for(Duration::from_secs(3600));
    if kind != StreamKind::Distributed {
        testbed.apply_fault(Fault::Replay(OWNER));
        testbed.run_for(Duration::from_secs(3600));
        assert!(
            testbed.created_count <= 1,
            "the stream was created {} times",
            testbed.created_count
        );
    }
    let may_fail = faults.iter().any(|(_, fault)| match *fault {
        Fault::Restart(ACCEPTOR) => kind != StreamKind::Distributed,
        Fault::Reset(_) | Fault::Restart(_) => true,
        Fault::Pause(_, duration) | Fault::LoseBackend(_, duration) => {
            duration + delay >= DETACHED_TIMEOUT
        }
        _ => false,
    });
    check_results(&mut testbed, kind, may_fail, &description);
}

fn check_results(testbed: &mut Testbed, kind: StreamKind, may_fail: bool, description: &str) {
    assert!(testbed.network.pipes.is_empty(), "pipes are still open");
    for side in [CLIENT, ACCEPTOR] {
        let (traffic, store) = (&testbed.traffic[side], &testbed.stores[1 - side]);
        assert!(
            may_fail || store.has_clean_end,
            "the direction from side {side} has no clean end: {description}"
        );
        for application in &mut testbed.applications[side] {
            let stream = &mut application.stream;
            assert!(
                stream.is_drained() && application.read_result.is_some(),
                "side {side} has not ended"
            );
            match stream.error() {
                None => assert_eq!(stream.poll_finished(), Poll::Ready(Ok(()))),
                Some(StreamError::Detached)
                    if kind == StreamKind::Distributed && side == ACCEPTOR => {}
                Some(error) => assert!(
                    may_fail && !matches!(error, StreamError::ProtocolViolation(_)),
                    "side {side}: {error}"
                ),
            }
            if matches!(kind, StreamKind::Datagrams(_)) && store.has_clean_end {
                let dropped_count = application.dropped_count + stream.take_dropped_count();
                assert!(
                    store.read_count + dropped_count >= traffic.message_count,
                    "a lost datagram was not counted"
                );
            }
        }
    }
}

fn check_seeds(seeds: std::ops::Range<u64>) {
    let check_seed = |seed| check_schedule(seed, |_, _| {});
    let failures = seeds.filter(|seed| std::panic::catch_unwind(|| check_seed(*seed)).is_err());
    assert_eq!(
        failures.take(10).collect::<Vec<_>>(),
        [0; 0],
        "these seeds fail"
    );
}

#[test]
fn streams_are_exact_in_random_schedules() {
    check_seeds(0..500);
}

#[test]
#[ignore = "takes several minutes"]
fn streams_are_exact_in_many_random_schedules() {
    std::thread::scope(|scope| {
        for start in (1_000_000..1_100_000).step_by(25_000) {
            scope.spawn(move || check_seeds(start..start + 25_000));
        }
    });
}
