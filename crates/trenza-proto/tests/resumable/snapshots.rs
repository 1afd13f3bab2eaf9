//! An accepting process that continues from a snapshot, at arbitrary points of random schedules.

use std::sync::Arc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use trenza_proto::resumable::{
    SessionLimits, SessionSnapshot, SessionTable, Stream, StreamKind, StreamSnapshot,
};
use trenza_proto::{Class, Instant};

use crate::network::{ACCEPTOR, PipeId};
use crate::schedules::check_schedule;
use crate::testbed::{Fault, OWNER, Testbed};

/// Replaces the table and the accepting end by what their encoded snapshots restore.
pub fn replace_acceptor(testbed: &mut Testbed) {
    let now = testbed.network.now;
    let bytes = postcard::to_vec(&testbed.table.take_snapshot()).unwrap();
    testbed.table = SessionTable::new(SessionLimits::default());
    for session in postcard::from_bytes_exact::<Vec<SessionSnapshot>>(&bytes).unwrap() {
        testbed.table.restore_session(now, &session);
    }
    for (index, application) in testbed.applications[ACCEPTOR].iter_mut().enumerate() {
        application.dropped_count += application.stream.take_dropped_count();
        let bytes = postcard::to_vec(&application.stream.take_snapshot(now)).unwrap();
        let snapshot: StreamSnapshot = postcard::from_bytes_exact(&bytes).unwrap();
        check_partial_snapshot(&application.stream, now);
        let budget = (testbed.table).get_budget(
            OWNER,
            snapshot.id().session,
            Class::Standard,
            snapshot.kind(),
        );
        application.stream = Stream::restore(now, &snapshot, budget, Duration::default).unwrap();
        assert_eq!(application.stream.take_snapshot(now), snapshot);
        if !application.stream.is_drained() {
            testbed.table.restore_stream(OWNER, snapshot.id(), index);
        }
    }
}

/// A partial snapshot and its omitted bytes equal the whole one, also after a relay has added its own.
fn check_partial_snapshot(stream: &Stream<PipeId>, now: Instant) {
    let mut expected = stream.take_snapshot(now);
    let buffers = expected.list_buffers();
    let offsets = buffers.clone().map(|(offsets, _)| offsets);
    assert_eq!(stream.list_buffered_offsets(), offsets);
    let mut random = SmallRng::seed_from_u64(offsets[0].end ^ offsets[1].end);
    let omitted = buffers.map(|(offsets, bytes)| {
        let length = random.random_range(0..=bytes.len());
        (offsets.start + length as u64, bytes[..length].to_vec())
    });
    let mut partial = stream.take_partial_snapshot(now, omitted.each_ref().map(|each| each.0));
    for snapshot in [&mut expected, &mut partial] {
        snapshot.unread_bytes(b"unread");
        snapshot.append_bytes(b"unsent");
    }
    partial.insert_omitted_bytes(omitted).unwrap();
    assert_eq!(partial, expected);
}

/// Short gaps put an upgrade into the attachments that follow the previous one.
fn schedule_upgrades(testbed: &mut Testbed, kind: StreamKind) {
    let mut delay = Duration::ZERO;
    for _ in (0..8).filter(|_| kind != StreamKind::Distributed) {
        let random = &mut testbed.network.random;
        let limit_ms = *[20, 300, 3000].choose(random).unwrap();
        delay += Duration::from_millis(random.random_range(1..=limit_ms));
        testbed.schedule_fault(delay, Fault::Upgrade);
    }
}

#[test]
fn streams_are_exact_through_upgrades_in_random_schedules() {
    let check_seed = |seed| check_schedule(seed, schedule_upgrades);
    let failures = (0..3000).filter(|seed| std::panic::catch_unwind(|| check_seed(*seed)).is_err());
    assert_eq!(
        Vec::from_iter(failures.take(10)),
        [0; 0],
        "these seeds fail"
    );
}

#[test]
fn a_corrupted_snapshot_is_refused_or_usable() {
    let (mut refused_count, mut restored_count) = (0, 0);
    for seed in 0..200 {
        let mut random = SmallRng::seed_from_u64(seed);
        check_schedule(seed, |testbed, _| {
            testbed.run_for(Duration::from_millis(random.random_range(100..2000)));
            let Some(application) = testbed.applications[ACCEPTOR].first() else {
                return;
            };
            let snapshot = application.stream.take_snapshot(testbed.network.now);
            let original = postcard::to_vec(&snapshot).unwrap();
            for _ in 0..200 {
                // The numbers surround the payloads.
                let (mut bytes, distance) = (original.clone(), random.random_range(0..30));
                let index = [distance, bytes.len() - 1 - distance][random.random_range(0..2)];
                bytes[index] = random.random();
                let Ok(snapshot) = postcard::from_bytes(&bytes) else {
                    continue;
                };
                match Stream::<PipeId>::restore(
                    Instant::ZERO,
                    &snapshot,
                    Arc::default(),
                    Duration::default,
                ) {
                    Ok(mut stream) => {
                        let _ = (stream.read(&mut [0; 64]), stream.read_datagram());
                        stream.transmit(Instant::ZERO, &mut testbed.network.get_end(ACCEPTOR));
                        restored_count += 1;
                    }
                    Err(_) => refused_count += 1,
                }
            }
        });
    }
    assert!(refused_count > 100 && restored_count > 100);
}
