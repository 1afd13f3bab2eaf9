use std::time::Duration;

use super::*;
use crate::wire::ConnectionId;

fn create_table() -> (IdTable, ControlQueue) {
    let mut table = IdTable::new(Side::Server);
    table.enable_multipath(3);
    (table, ControlQueue::default())
}

fn create_remote_id(sequence: u64) -> RemoteId {
    RemoteId::new(
        sequence,
        ConnectionId::new(&sequence.to_be_bytes()).unwrap(),
        None,
    )
}

#[test]
fn issued_ids_respect_both_limits_of_the_peer() {
    let (mut table, mut control) = create_table();
    table.set_peer_limit(3);
    table.issue_ids(&mut control);
    let counts = [3, 4].map(|path| table.get(PathId(path)).unwrap().iter_issued().count());
    assert_eq!(counts, [3, 0]);
}

#[test]
fn peer_maximum_never_falls() {
    let (mut table, _) = create_table();
    assert_eq!(table.raise_peer_max(5), Ok(true));
    assert_eq!(table.raise_peer_max(4), Ok(false));
    assert!(table.raise_peer_max(2).is_err());
    assert!(table.raise_peer_max(1 << 32).is_err());
    assert_eq!(table.peer_max, 5);
}

#[test]
fn retire_prior_to_applies_before_the_active_id_limit() {
    let (mut table, mut control) = create_table();
    let slot = table.get_mut(PathId(1)).unwrap();
    for sequence in 0..REMOTE_ID_LIMIT {
        slot.add_remote(create_remote_id(sequence), 0, &mut control)
            .unwrap();
    }
    slot.add_remote(create_remote_id(REMOTE_ID_LIMIT), 1, &mut control)
        .unwrap();
    assert!(slot.is_retiring(0) && !slot.is_remote_active(0));
    let result = slot.add_remote(create_remote_id(REMOTE_ID_LIMIT + 1), 1, &mut control);
    assert_eq!(
        result.unwrap_err().code,
        ErrorCode::CONNECTION_ID_LIMIT_ERROR
    );
}

#[test]
fn released_path_id_is_replaced_by_a_higher_one() {
    let (mut table, mut control) = create_table();
    let release_time = Instant::ZERO + Duration::from_secs(1);
    table.get_mut(PathId(1)).unwrap().state = IdState::Abandoned {
        code: 0,
        is_acknowledged: true,
        release_time,
    };
    assert_eq!(table.release_next(Instant::ZERO, &mut control), None);
    assert_eq!(
        table.release_next(release_time, &mut control),
        Some(PathId(1))
    );
    assert!(matches!(table.find_for_frame(PathId(1)), Ok(None)));
    assert_eq!(table.local_max, PATH_ID_COUNT);
}
