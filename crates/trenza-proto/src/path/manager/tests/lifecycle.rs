use crate::control::Control;
use crate::fixture::{Fixture, create_route};
use crate::path::manager::frames::REOPEN_DELAY;
use crate::path::{PacketSource, Path, PathState};
use crate::wire::{ConnectionId, Frame, Frames, Writer};
use crate::{ConnectionEvent, Instant, PathEvent, PathId, Side};

fn handle_frame(fixture: &mut Fixture, frame: Frame<'_>) {
    fixture
        .run_manager(|manager, context| manager.handle_frame(context, create_route(0), frame))
        .unwrap();
}

/// The peer issues a connection ID for the path ID `path`.
fn receive_connection_id(fixture: &mut Fixture, path: u8) {
    let id = ConnectionId::new(&[path; 8]).unwrap();
    let frame = Frame::NewConnectionId {
        path: Some(PathId(path.into())),
        sequence: 0,
        retire_prior_to: 0,
        id,
        token: fixture.context.codec.derive_reset_token(&id),
    };
    handle_frame(fixture, frame);
}

/// Returns the state of each path afterwards.
fn update_paths(fixture: &mut Fixture) -> Vec<PathState> {
    fixture.paths.handle_timeout(fixture.context.now);
    for index in 0..fixture.paths.len() {
        fixture.run_manager(|manager, context| manager.update_path(context, index));
    }
    fixture.run_manager(|manager, context| manager.update_path_set(context));
    fixture.paths.iter().map(Path::state).collect()
}

/// The data of the PATH_CHALLENGE frame that is due on the path at `index`.
fn send_challenge(fixture: &mut Fixture, index: usize) -> Option<u64> {
    let packet = fixture
        .run_manager(|manager, context| manager.borrow_validator(index)?.poll_packet(context))?;
    let mut buffer = [0; 9];
    packet.write_frames(&mut Writer::new(&mut buffer));
    match Frames::new(&buffer).next()? {
        Ok(Frame::PathChallenge(data)) => Some(data),
        _ => None,
    }
}

fn shut_down_link(fixture: &mut Fixture, index: usize) {
    let link = fixture.get_path(index).link_id().unwrap();
    fixture.context.links.shut_down(link);
}

#[test]
fn new_link_gets_a_path_that_opens_with_the_response() {
    let mut fixture = Fixture::with_paths(Side::Client, &[50]);
    fixture.add_link();
    assert_eq!(update_paths(&mut fixture), [PathState::Open]);
    assert_eq!(fixture.take_controls(), [Control::IdsBlocked(PathId(1))]);

    receive_connection_id(&mut fixture, 1);
    assert_eq!(
        update_paths(&mut fixture),
        [PathState::Open, PathState::Opening]
    );
    let data = send_challenge(&mut fixture, 1).unwrap();
    fixture.run_manager(|manager, context| manager.handle_response(context, data));
    let expected = PathEvent::Opened {
        path: PathId(1),
        route: create_route(1),
    };
    assert_eq!(fixture.take_events(), [ConnectionEvent::Path(expected)]);
}

#[test]
fn path_on_a_validated_link_is_announced_without_a_challenge() {
    let mut fixture = Fixture::with_paths(Side::Client, &[50]);
    fixture.add_validated_link(50);
    receive_connection_id(&mut fixture, 1);
    assert_eq!(update_paths(&mut fixture), [PathState::Open; 2]);
    assert!(fixture.get_path(1).announcement.is_due());
    assert_eq!(send_challenge(&mut fixture, 1), None);
}

#[test]
fn path_without_a_link_is_abandoned_only_while_another_works() {
    let mut fixture = Fixture::with_paths(Side::Client, &[50, 50]);
    for index in [0, 1] {
        shut_down_link(&mut fixture, index);
        assert_eq!(
            update_paths(&mut fixture),
            [PathState::Abandoned, PathState::Open]
        );
    }
    let closed = PathEvent::Closed {
        path: PathId(0),
        route: create_route(0),
    };
    assert_eq!(
        fixture.take_events(),
        [ConnectionEvent::Path(closed), ConnectionEvent::Stalled]
    );
}

#[test]
fn path_that_the_peer_abandons_is_replaced_after_a_delay_and_released_after_the_acknowledgment() {
    let (mut fixture, path) = (Fixture::with_paths(Side::Client, &[50, 50]), PathId(1));
    receive_connection_id(&mut fixture, 2);
    handle_frame(&mut fixture, Frame::PathAbandon { path, code: 0 });
    assert_eq!(
        update_paths(&mut fixture),
        [PathState::Open, PathState::Abandoned]
    );
    assert!(fixture.take_controls().contains(&Control::Abandon(path)));

    fixture.advance_time(REOPEN_DELAY);
    assert_eq!(update_paths(&mut fixture).len(), 3);
    assert_eq!(fixture.ids.next_release_time(), Instant::NEVER);
    fixture.ids.on_frame_acknowledged(Control::Abandon(path));
    fixture.run_manager(|manager, context| manager.release_abandoned_paths(context));
    assert_eq!(update_paths(&mut fixture), [PathState::Open; 2]);
    assert!(fixture.take_controls().contains(&Control::MaxPathId));
}

#[test]
fn server_opens_a_path_at_once_only_on_a_validated_link() {
    let mut fixture = Fixture::with_paths(Side::Server, &[50]);
    fixture.add_validated_link(50);
    for (id, expected) in [(1, PathState::Open), (2, PathState::Opening)] {
        let source = PacketSource {
            route: create_route(id),
            local_sequence: 0,
            is_duplicate: false,
        };
        let index = fixture.run_manager(|manager, context| {
            manager.accept_path(context, PathId(id.into()), source)
        });
        assert_eq!(fixture.get_path(index).state(), expected);
    }
}

#[test]
fn move_to_a_removed_link_leaves_the_path_without_a_link() {
    let mut fixture = Fixture::with_paths(Side::Client, &[50]);
    let link = fixture.add_link();
    fixture.context.links.shut_down(link);
    for index in [0, 1] {
        fixture.run_manager(|manager, context| manager.move_path(context, index, link));
    }
    assert_eq!(fixture.get_path(0).link_id(), None);
}
