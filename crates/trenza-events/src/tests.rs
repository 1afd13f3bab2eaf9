use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use trenza_wire::status::{
    AgentState, Event, EventKind, LinkState, LogCursor, StallCause, StallEvent,
};

use super::*;
use crate::record::DAY_MS;

fn open_history(path: &Path, max_size: i64) -> Arc<History> {
    open_own_history(path, max_size, None)
}

fn open_own_history(path: &Path, max_size: i64, own_vehicle: Option<&str>) -> Arc<History> {
    History::open(Options {
        path: path.into(),
        max_size,
        max_buffered_count: 1000,
        write_delay: Duration::from_secs(3600),
        write_interval: Duration::ZERO,
        write_burst_count: 0,
        own_vehicle: own_vehicle.map(Into::into),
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
    let known = target.read_log_cursors().await.cursors;
    let generation = target.get_generation();
    for (log_id, end_position) in source.read_log_cursors().await.cursors {
        let position = known.get(&log_id).copied().unwrap_or(0);
        let start = LogCursor { log_id, position };
        if position < end_position
            && let Ok(batch) =
                (source.read_log(start, end_position, max_count, source.get_generation())).await
        {
            target.merge_batch(batch, generation).await;
        }
    }
}

async fn count_events(history: &Arc<History>, vehicle: &str) -> usize {
    history.list_events(vehicle).await.events.len()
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
async fn events_expire_by_the_days_with_events_and_not_by_a_step_of_the_clock() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("events.db");
    let record_day = async |day: i64| {
        let history = open_history(&path, 1 << 20);
        history.start_expiry(move || day * DAY_MS + 1);
        history.append_event("a", create_change(day * DAY_MS), None);
        history.flush().await;
        history.list_events("a").await.events[0].time_ms / DAY_MS
    };
    for day in 0..40 {
        assert_eq!(record_day(day).await, (day - 31).max(0));
    }
    // Day 9 is 30 days before the true time.
    assert_eq!(record_day(1000).await, 9);
    assert_eq!(record_day(40).await, 9);
}

#[tokio::test]
async fn an_unreadable_log_is_copied_later_and_delays_no_new_event() {
    let directory = tempfile::tempdir().unwrap();
    let [path, moved_path] = ["a", "moved"].map(|name| directory.path().join(name));
    let (source, target) = (
        open_history(&path, 1 << 20),
        open_history(&directory.path().join("b"), 1 << 20),
    );
    (0..5).for_each(|time_ms| source.append_event("a", create_change(time_ms), None));
    source.flush().await;
    std::fs::rename(&path, &moved_path).unwrap();
    std::fs::create_dir(&path).unwrap();
    source.append_event("a", create_change(5), None);
    for _ in 0..2 {
        copy_logs(&source, &target, 100).await;
    }
    assert_eq!(count_events(&target, "a").await, 1);
    std::fs::remove_dir(&path).unwrap();
    std::fs::rename(&moved_path, &path).unwrap();
    copy_logs(&source, &target, 100).await;
    assert_eq!(count_events(&target, "a").await, 6);
}

#[tokio::test]
async fn a_file_that_is_lost_in_use_is_filled_again() {
    for content in [None, Some([0xff; 8192])] {
        let directory = tempfile::tempdir().unwrap();
        let [path, peer_path] = ["a", "b"].map(|name| directory.path().join(name));
        let [history, peer] = [&path, &peer_path].map(|path| open_history(path, 1 << 20));
        for time_ms in 0..2 {
            for (source, target) in [(&history, &peer), (&peer, &history)] {
                source.append_event("a", create_change(time_ms), None);
                copy_logs(source, target, 100).await;
            }
            if time_ms == 0 {
                history.flush().await;
            }
        }
        std::fs::write(&path, content.as_ref().map_or(&[][..], |bytes| bytes)).unwrap();
        history.flush().await;
        copy_logs(&peer, &history, 100).await;
        assert_eq!(count_events(&history, "a").await, 4);
    }
}

#[tokio::test]
async fn a_copy_of_a_later_log_passes_on_no_cursor_of_its_vehicle() {
    let directory = tempfile::tempdir().unwrap();
    let open = |name| open_history(&directory.path().join(name), 1 << 20);
    let (origin, copy) = (open("a"), open("b"));
    let source = LogCursor {
        log_id: 7,
        position: 2,
    };
    origin.append_event("a", create_change(0), Some(source));
    let start = LogCursor {
        position: 0,
        ..origin.get_log_end()
    };
    let (batch, mut sources) = (
        origin.read_log(start, 1, 10, 0).await.unwrap(),
        SourceCursors::default(),
    );
    sources.add_batch(&batch);
    copy.merge_batch(batch, 0).await;
    let read_source = async || copy.read_log(start, 1, 10, 0).await.unwrap().records[0].source;
    for _ in 0..2 {
        assert!(copy.read_source_cursors("a").await.cursors.is_empty());
        assert!(read_source().await.is_none());
        copy.flush().await;
    }
    copy.merge_source_cursors(sources, 0);
    copy.flush().await;
    assert_eq!(copy.read_source_cursors("a").await.cursors, [(7, 2)].into());
    assert_eq!(read_source().await.map(|each| each.position), Some(2));
}

#[tokio::test]
async fn a_backlog_waits_for_the_disk() {
    let directory = tempfile::tempdir().unwrap();
    let [source, target] =
        ["a", "b"].map(|name| open_history(&directory.path().join(name), 1 << 30));
    for time_ms in 0..5000 {
        source.append_event("a", create_change(time_ms), None);
        if time_ms % 500 == 0 {
            source.flush().await;
        }
    }
    let copy = async {
        for _ in 0..50 {
            copy_logs(&source, &target, 100).await;
        }
    };
    let flush_slowly = async {
        loop {
            tokio::time::sleep(Duration::from_millis(200)).await;
            target.flush().await;
        }
    };
    tokio::select! {
        () = copy => {}
        () = flush_slowly => {}
    }
    assert_eq!(count_events(&target, "a").await, 5000);
}

#[tokio::test]
async fn unnamed_events_of_release_0_5_get_the_first_name() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("events.db");
    let history = open_history(&path, 1 << 20);
    (0..100).for_each(|time_ms| history.append_event("self", create_change(time_ms), None));
    history.flush().await;
    let expected = history.list_events("self").await.events;
    for name in ["a", "b"] {
        let history = open_own_history(&path, 1 << 20, Some(name));
        assert_eq!(history.list_events("a").await.events, expected);
        assert_eq!(count_events(&history, "b").await, 0);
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

fn describe_stalls(mut events: Vec<Event>) -> Vec<String> {
    events.sort_by_key(|event| event.time_ms);
    let stalls = (merge_stalls(events).into_iter()).filter(|event| event.get_stall().is_some());
    Vec::from_iter(stalls.map(|event| format!("{}: {event}", event.time_ms)))
}

fn create_link_event(time_s: i64, link: &str, state: LinkState, reason: Option<&str>) -> Event {
    let (link, reason) = (link.into(), reason.map(Into::into));
    Event::new(
        time_s * 1000,
        EventKind::Link {
            link,
            state,
            reason,
        },
    )
}

#[test]
fn a_delayed_report_does_not_prolong_a_stall() {
    use StallCause::{NoLink, Unknown};
    for (cause, start_s, duration_s, has_ended, expected_s) in [
        (NoLink, 12, 8, true, 8),
        (NoLink, 12, 7, false, 8),
        (NoLink, 9, 8, true, 8),
        (NoLink, 15, 8, true, 8),
        (Unknown, 12, 8, true, 8),
        (NoLink, 17, 5, true, 12),
    ] {
        let copy = create_stall(start_s, duration_s, Unknown, has_ended);
        assert_eq!(
            describe_stalls(vec![create_stall(10, 8, cause, true), copy]),
            [format!("10000: {expected_s}.0 s, cause {cause}")]
        );
    }
}

#[test]
fn a_measured_end_replaces_one_that_a_restart_has_inferred() {
    let [open, mut inferred, measured] = [(60, false), (20, true), (8, true)]
        .map(|(duration_s, has_ended)| create_stall(10, duration_s, StallCause::NoLink, has_ended));
    if let EventKind::Stall(stall) = &mut inferred.kind {
        stall.later_causes.push(StallCause::AgentRestart);
    }
    assert!(open.get_version() < inferred.get_version());
    assert!(inferred.get_version() < measured.get_version());
}

#[test]
fn a_stall_names_the_links_that_had_failed_or_were_weak() {
    use LinkState::{Down, Failed, Healthy};
    use StallCause::{AgentRestart, Gateway, Service};
    let state = AgentState::Started;
    let create_start = |time_s: i64| Event::new(time_s * 1000, EventKind::Agent { state });
    let mut flapping = create_link_event(60, "b", Healthy, None);
    flapping.notes.skipped_count = Some(9);
    let events = vec![
        create_link_event(1, "a", Down, Some("no address")),
        create_link_event(1, "b", Healthy, None),
        create_stall(10, 5, Service, true),
        create_link_event(12, "b", Healthy, Some("slow")),
        create_link_event(20, "a", Healthy, None),
        create_link_event(20, "b", Healthy, None),
        create_stall(30, 5, Gateway, true),
        create_link_event(40, "b", Healthy, None),
        create_stall(50, 5, Service, true),
        flapping,
        create_link_event(65, "a", Failed, None),
        create_stall(70, 5, AgentRestart, true),
        create_start(73),
        create_stall(80, 9, AgentRestart, true),
        create_link_event(81, "a", Failed, None),
        create_link_event(81, "b", Failed, None),
        create_start(85),
    ];
    let expected = [
        "10000: 5.0 s, cause service; failed: a; weak: b",
        "30000: 5.0 s, cause gateway",
        "50000: 5.0 s, cause service; weak: b",
        "70000: 5.0 s, cause agent_restart; failed: a",
        "80000: 9.0 s, cause no_link, then agent_restart; failed: a, b",
    ];
    assert_eq!(describe_stalls(events), expected);
}

#[tokio::test]
#[ignore = "needs root"]
async fn root_follows_no_link_of_another_user_to_the_file() {
    for (owner, is_followed) in [(0, true), (1000, false)] {
        let directory = tempfile::tempdir().unwrap();
        let [path, target] = ["events.db", "target"].map(|name| directory.path().join(name));
        std::os::unix::fs::symlink(&target, &path).unwrap();
        std::os::unix::fs::lchown(&path, Some(owner), None).unwrap();
        let history = open_history(&path, 1 << 20);
        history.append_event("a", create_stall(1, 2, StallCause::NoLink, true), None);
        history.flush().await;
        let list = history.list_events("a").await;
        assert_eq!(list.events.len(), 1);
        assert_eq!(target.exists(), is_followed);
        let is_refused = (list.store_error).map(|error| error.contains("does not follow"));
        assert_eq!(is_refused, (!is_followed).then_some(true));
    }
}
