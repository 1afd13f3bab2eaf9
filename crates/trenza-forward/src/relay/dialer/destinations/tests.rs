use super::*;

#[derive(Clone, Copy)]
enum Response {
    Reply,
    Error,
    Nothing,
}

/// Sends every 100 ms for 60 s to a service with `address_count` addresses. `respond` gets the time
/// in ms and the address's index. Returns the time of each move, and that of the failure.
fn run_flow(address_count: u16, respond: impl Fn(u64, u16) -> Response) -> (Vec<u64>, Option<u64>) {
    run_flow_with(Destinations::default(), address_count, respond)
}

fn run_flow_with(
    destinations: Destinations,
    address_count: u16,
    respond: impl Fn(u64, u16) -> Response,
) -> (Vec<u64>, Option<u64>) {
    let addresses = Vec::from_iter((0..address_count).map(|index| ([127, 0, 0, 1], index).into()));
    let start = Instant::now();
    let connect = |now| SocketHistory::new(now, destinations.rank_addresses(now, &addresses)[0]);
    let (mut history, mut move_times_ms) = (connect(start), Vec::new());
    for time_ms in (0..60_000).step_by(100) {
        let now = start + Duration::from_millis(time_ms);
        match destinations.judge_socket(now, &history) {
            Verdict::Stay => {}
            Verdict::Move => {
                history = connect(now);
                move_times_ms.push(time_ms);
            }
            Verdict::Fail => return (move_times_ms, Some(time_ms)),
        }
        destinations.record_send(now, &mut history);
        match respond(time_ms, history.address.port()) {
            Response::Reply => destinations.record_reply(now, &mut history),
            Response::Error => {
                destinations.record_error(now, history.address, Duration::from_secs(2));
            }
            Response::Nothing => {}
        }
    }
    (move_times_ms, None)
}

#[test]
fn short_restarts_do_not_add_up_to_a_refusal() {
    let respond = |time_ms, _| match time_ms % 10_000 {
        0..300 => Response::Error,
        _ => Response::Nothing,
    };
    assert_eq!(run_flow(1, respond), (vec![], None));
}

#[test]
fn one_error_a_second_fails_the_flow_after_3_s_with_any_number_of_addresses() {
    let respond = |time_ms, _| match time_ms % 1000 {
        0 => Response::Error,
        _ => Response::Nothing,
    };
    assert_eq!(run_flow(1, respond).1, Some(3100));
    assert_eq!(run_flow(2, respond).1, Some(4100));
    assert_eq!(run_flow(3, |_, _| Response::Error).1, Some(3300));
}

#[test]
fn a_one_way_flow_stays_with_or_without_a_handshake() {
    for handshake_ms in [0, 300] {
        let respond = |time_ms, _| match time_ms < handshake_ms {
            true => Response::Reply,
            false => Response::Nothing,
        };
        assert_eq!(run_flow(2, respond), (vec![], None));
    }
}

#[test]
fn one_way_flows_change_the_address_of_neither_open_nor_new_flows() {
    let addresses = [0, 1].map(|index| SocketAddr::from(([127, 0, 0, 1], index)));
    let (start, destinations) = (Instant::now(), Destinations::default());
    let connect = |now| SocketHistory::new(now, destinations.rank_addresses(now, &addresses)[0]);
    let send_query = |now| {
        let mut history = connect(now);
        assert_eq!(history.address, addresses[0]);
        destinations.record_send(now, &mut history);
        destinations.record_reply(now, &mut history);
    };
    send_query(start);
    let mut histories = [0; 3].map(|_| connect(start));
    for time_ms in (100..20_000).step_by(100) {
        let now = start + Duration::from_millis(time_ms);
        if time_ms % 5000 == 0 {
            send_query(now);
        }
        for history in &mut histories {
            assert_eq!(destinations.judge_socket(now, history), Verdict::Stay);
            destinations.record_send(now, history);
        }
    }
}

/// The packets are those of a client whose server has failed.
#[test]
fn a_one_way_flow_stays_after_a_handshake_of_ten_exchanges() {
    let respond = |time_ms, _| match time_ms < 1000 {
        true => Response::Reply,
        false => Response::Nothing,
    };
    assert!(run_flow(2, respond).0.is_empty(), "the flow has moved");
}

/// The times of a flow's moves between two addresses, with a `reply_timeout` of 1 s.
fn list_moves_with_reply_timeout(has_reply: impl Fn(u64, u16) -> bool) -> Vec<u64> {
    let respond = |time_ms, index| match has_reply(time_ms, index) {
        true => Response::Reply,
        false => Response::Nothing,
    };
    run_flow_with(Destinations::new(Some(Duration::from_secs(1))), 2, respond).0
}

/// Without a `reply_timeout`, the packets are those of a one-way flow after its handshake.
#[test]
fn requests_leave_an_address_that_falls_silent() {
    let moves = list_moves_with_reply_timeout(|time_ms, index| time_ms < 1000 || index == 1);
    assert_eq!(moves, [2200]);
}

#[test]
fn a_silence_below_the_reply_timeout_moves_no_flow() {
    assert!(list_moves_with_reply_timeout(|time_ms, _| time_ms % 1000 == 0).is_empty());
}

#[test]
fn a_flow_does_not_alternate_between_two_silent_addresses() {
    assert_eq!(list_moves_with_reply_timeout(|_, _| false), [1200]);
}

#[test]
fn new_flows_do_not_erase_the_refusal_of_an_address_that_is_no_longer_listed() {
    let [old, new] = [0, 1].map(|index| SocketAddr::from(([127, 0, 0, 1], index)));
    let (now, destinations) = (Instant::now(), Destinations::default());
    let history = SocketHistory::new(now, destinations.rank_addresses(now, &[old])[0]);
    assert_eq!(destinations.rank_addresses(now, &[new]), [new]);
    assert_eq!(destinations.judge_socket(now, &history), Verdict::Stay);
    destinations.record_error(now, old, Duration::from_secs(2));
    assert_eq!(destinations.rank_addresses(now, &[new]), [new]);
    assert_eq!(destinations.judge_socket(now, &history), Verdict::Move);

    let later = now + REFUSAL_TIMEOUT;
    destinations.record_error(now, new, Duration::from_secs(2));
    assert!(destinations.record_error(later, new, Duration::from_secs(2)));
}

#[test]
fn a_silent_host_gets_flows_only_after_the_other_has_refused_for_3_s() {
    let addresses = [0, 1].map(|index| SocketAddr::from(([127, 0, 0, 1], index)));
    let ([live, silent], interval) = (addresses, Duration::from_secs(2));
    let (start, destinations) = (Instant::now(), Destinations::default());
    let history = SocketHistory::new(start, destinations.rank_addresses(start, &addresses)[0]);
    destinations.record_silent_hosts(start, &[silent]);
    let now = start + 2 * RETRY_DELAY;
    destinations.record_error(now, live, interval);
    assert_eq!(destinations.judge_socket(now, &history), Verdict::Stay);
    assert_eq!(destinations.rank_addresses(now, &addresses)[0], live);

    let now = now + REFUSAL_TIMEOUT;
    destinations.record_silent_hosts(now, &[silent]);
    assert_eq!(destinations.get_refusal_time(), None);
    destinations.record_error(now, live, interval);
    assert_eq!(destinations.judge_socket(now, &history), Verdict::Fail);
    assert_eq!(destinations.rank_addresses(now, &addresses)[0], silent);
}
