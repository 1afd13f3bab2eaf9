use crate::connection_id::IdCodec;
use crate::link::Peer;
use crate::path::SentChallenge;
use crate::path::manager::*;
use crate::{FourTuple, InterfaceId, PathId, Side};

const CHALLENGE_DATA: u64 = 7;

fn create_route(port: u16) -> FourTuple {
    FourTuple {
        interface: InterfaceId(0),
        local_ip: None,
        remote: ([127, 0, 0, 1], port).into(),
    }
}

/// Runs `test` on a server's path whose validated address has port 1.
fn run_with_validator(test: impl FnOnce(&mut PathValidator<'_>, &mut EndpointContext)) {
    let mut context = EndpointContext::new(
        Side::Server,
        Default::default(),
        IdCodec::for_client(&[0; 32]),
        [0; 32],
    );
    let peer = context.links.peers.insert(Peer::default());
    let owner = PathOwner {
        has_spare_route: false,
        handle: ConnectionHandle { slot: 0, serial: 0 },
        peer: Some(peer),
        has_fleet_extension: true,
        max_ack_delay: Duration::ZERO,
    };
    let mut path = Path::new(PathId(0), create_route(1));
    let link = owner.create_server_link(&context, peer, path.route);
    let link = context.links.insert(link);
    path.membership = context.links.join(link, owner.handle);
    let mut validator = PathValidator {
        owner,
        path: &mut path,
        ids: &mut IdTable::new(Side::Server),
        control: &mut ControlQueue::default(),
        needs_path_update: &mut false,
    };
    test(&mut validator, &mut context);
}

/// Handles 100 bytes from `port`, and challenges that address.
fn receive_packet(validator: &mut PathValidator<'_>, context: &mut EndpointContext, port: u16) {
    let source = PacketSource {
        route: create_route(port),
        local_sequence: 0,
        is_duplicate: false,
    };
    validator.record_candidate_packet(context, source, 100);
    validator.select_target(context, source, true);
    let candidate = validator.path.find_candidate_mut(source.route).unwrap();
    let challenge = SentChallenge {
        data: CHALLENGE_DATA,
        time: context.now,
        is_padded: false,
    };
    candidate
        .validation
        .as_mut()
        .unwrap()
        .on_challenge_sent(challenge);
}

#[test]
fn new_address_is_adopted_only_after_the_matching_response() {
    run_with_validator(|validator, context| {
        receive_packet(validator, context, 2);
        assert_eq!(validator.path.candidates()[0].amplification_budget, 300);
        assert_eq!(validator.handle_response(context, CHALLENGE_DATA + 1), None);
        assert_eq!(validator.adopt_validated_target(context), None);
        assert_eq!(
            validator.handle_response(context, CHALLENGE_DATA),
            Some(ValidatedAddress::Candidate)
        );
        let link = validator.adopt_validated_target(context).unwrap();
        assert_eq!(context.links.get(link).unwrap().route(), create_route(2));
    });
}

#[test]
fn changing_sources_do_not_evict_an_address_that_keeps_sending() {
    run_with_validator(|validator, context| {
        for port in [2, 2].into_iter().chain(3..100) {
            receive_packet(validator, context, port);
        }
        assert_eq!(
            validator.path.candidates().len(),
            crate::path::MAX_CANDIDATES
        );
        assert!(validator.path.find_candidate_mut(create_route(2)).is_some());
    });
}

#[test]
fn response_after_the_validation_timeout_is_ignored() {
    run_with_validator(|validator, context| {
        receive_packet(validator, context, 2);
        context.advance_time(context.now + VALIDATION_TIMEOUT);
        validator.expire_validations(context);
        assert_eq!(validator.handle_response(context, CHALLENGE_DATA), None);
    });
}
