use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use trenza_wire::status::{Event, EventKind, LogCursor, StallCause, StallEvent};

use super::*;

fn open_history(path: &Path, max_size: i64) -> Arc<History> {
    History::open(Options {
        path: path.into(),
        max_size,
        max_buffered_count: 1000,
        write_delay: Duration::from_secs(3600),
        write_interval: Duration::ZERO,
        write_burst_count: 0,
    })
}

fn create_change(time_ms: i64) -> Event {
    Event::new(time_ms, EventKind::Backup { in_use: true })
}

fn create_stall(start_s: i64, duration_s: u64, cause: StallCause, has_ended: bool) -> Event {
    let stall = StallEvent {
        duration_ms: duration_s * 1000,
        has_ended,
        cause,
        ..StallEvent::default()
    };
    Event::new(start_s * 1000, EventKind::Stall(stall))
}

async fn copy_logs(source: &Arc<History>, target: &Arc<History>, max_count: usize) {
    let known = target.read_log_cursors().await;
    for (log_id, end_position) in source.read_log_cursors().await {
        let position = known.get(&log_id).copied().unwrap_or(0);
        if position < end_position {
            let start = LogCursor { log_id, position };
            target.merge_batch(source.read_log(start, end_position, max_count).await);
        }
    }
}

#[tokio::test]
async fn histories_converge_through_duplicates_updates_and_restarts() {
    for seed in 0..20 {
        let mut rng = rand::rngs::StdRng::seed_from_u64(seed);
        let directory = tempfile::tempdir().unwrap();
        let open = |index: usize| open_history(&directory.path().join(index.to_string()), 1 << 20);
        let mut histories = [0, 1, 2].map(open);
        let expected = Vec::from_iter(
            (0..20).map(|index| create_stall(index * 100, 9, StallCause::NoLink, true)),
        );
        let mut versions = Vec::from_iter(expected.iter().flat_map(|last| {
            let kind = create_stall(0, 3, StallCause::Unknown, false).kind;
            [
                Event {
                    kind,
                    ..last.clone()
                },
                last.clone(),
            ]
        }));
        versions.shuffle(&mut rng);
        for event in versions {
            let [index, other_index] = [(); 2].map(|()| rng.random_range(0..3));
            for _ in 0..rng.random_range(1..3) {
                histories[index].append_event("a", event.clone(), None);
            }
            copy_logs(
                &histories[index],
                &histories[other_index],
                rng.random_range(1..5),
            )
            .await;
            if rng.random_bool(0.1) {
                histories[index].flush().await;
                histories[index] = open(index);
            }
        }
        for index in 0..9 {
            copy_logs(&histories[index / 3], &histories[index % 3], 1000).await;
        }
        for history in &histories {
            assert_eq!(
                history.list_events("a").await.events,
                expected,
                "seed {seed}"
            );
        }
    }
}

#[tokio::test]
async fn a_flood_displaces_neither_stalls_nor_another_vehicles_events() {
    let directory = tempfile::tempdir().unwrap();
    // The limits of a vehicle's count, of the file's size, and of the buffer of a failed store.
    for (name, max_size, max_count) in [
        ("a", 1 << 30, 8001),
        ("b", 256 << 10, 3000),
        ("absent/c", 1 << 30, 1000),
    ] {
        let path = directory.path().join(name);
        let history = open_history(&path, max_size);
        history.append_event("quiet", create_change(0), None);
        history.append_event("busy", create_stall(0, 5, StallCause::NoLink, true), None);
        for time_ms in 1..=12_000 {
            history.append_event("busy", create_change(time_ms), None);
            if time_ms % 500 == 0 {
                history.flush().await;
            }
        }
        let list = history.list_events("busy").await;
        assert_eq!(
            list.store_error.is_some(),
            !path.exists(),
            "{:?}",
            list.store_error
        );
        assert!(
            (max_count / 4..=max_count).contains(&list.events.len()),
            "{}",
            list.events.len()
        );
        assert!(list.events[0].get_stall().is_some());
        assert_eq!(list.events.last().unwrap().time_ms, 12_000);
        assert_eq!(history.list_events("quiet").await.events.len(), 1);
        assert!(path.metadata().map_or(0, |metadata| metadata.len()) <= max_size as u64);
    }
}

#[tokio::test]
async fn events_expire_only_by_a_known_clock() {
    let directory = tempfile::tempdir().unwrap();
    let history = open_history(&directory.path().join("events.db"), 1 << 20);
    for (time_ms, expected_count) in [(999, 1), (1000, 1)] {
        history.append_event("a", create_change(time_ms), None);
        history.flush().await;
        assert_eq!(history.list_events("a").await.events.len(), expected_count);
        history.start_expiry(|| RETENTION_MS + 1000);
    }
}

#[tokio::test]
async fn a_damaged_file_never_stops_the_recording() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("events.db");
    let history = open_history(&path, 1 << 20);
    (0..300).for_each(|time_ms| history.append_event("a", create_change(time_ms), None));
    history.flush().await;
    let original = std::fs::read(&path).unwrap();
    for seed in 0..100 {
        let (mut rng, mut bytes) = (rand::rngs::StdRng::seed_from_u64(seed), original.clone());
        let offset = rng.random_range(0..bytes.len() - 200);
        match seed % 4 {
            0 => bytes.truncate(offset),
            1 => rng.fill(&mut bytes[offset / 4096 * 4096..][..200]),
            _ => rng.fill(&mut bytes[offset..][..200]),
        }
        std::fs::write(&path, bytes).unwrap();
        let (history, event) = (open_history(&path, 1 << 20), create_change(1000));
        history.list_events("a").await;
        history.append_event("a", event.clone(), None);
        history.flush().await;
        assert!(
            history.list_events("a").await.events.contains(&event),
            "seed {seed}"
        );
    }
}

#[tokio::test]
async fn the_file_of_a_later_release_is_left_unchanged() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("events.db");
    (rusqlite::Connection::open(&path)
        .unwrap()
        .pragma_update(None, "user_version", 2))
    .unwrap();
    let (original, history) = (std::fs::read(&path).unwrap(), open_history(&path, 1 << 20));
    history.append_event("a", create_change(0), None);
    history.flush().await;
    let list = history.list_events("a").await;
    assert_eq!(list.store_error.unwrap(), "format version 2, expected 1");
    assert_eq!(
        (list.events.len(), std::fs::read(&path).unwrap()),
        (1, original)
    );
}

#[test]
fn overlapping_stalls_are_one_with_the_earliest_measured_cause() {
    use StallCause::{AgentRestart, Connection, NoLink, Unknown};
    let events = [
        (9, 30, AgentRestart, true),
        (9, 4, Unknown, false),
        (10, 8, NoLink, false),
        (50, 20, AgentRestart, true),
        (60, 9, Connection, true),
        (80, 5, Unknown, false),
    ];
    let events = events.map(|(start_s, duration_s, cause, has_ended)| {
        create_stall(start_s, duration_s, cause, has_ended)
    });
    let merged = merge_stalls(events.into());
    let expected = [
        "9000: 30.0 s, cause no_link, then agent_restart",
        "50000: 20.0 s, cause agent_restart, then connection",
        "80000: at least 5.0 s, cause unknown",
    ];
    assert_eq!(
        Vec::from_iter(
            merged
                .iter()
                .map(|event| format!("{}: {event}", event.time_ms))
        ),
        expected
    );
}
