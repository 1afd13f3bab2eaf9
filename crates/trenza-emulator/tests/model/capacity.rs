//! Rates, queues, traces, cells and policers.

use std::sync::Arc;

use trenza_emulator::{Capacity, Cell, Policer, Trace, TraceError};

use super::*;

#[test]
fn a_full_queue_drops_the_tail_and_drains_at_the_rate() {
    let config = create_config().with_channels(|channel| channel.queue_bytes = 3000);
    let mut link = Link::new(config, None, SEED);
    let deliveries = send_series(&mut link, 5, Duration::ZERO);
    assert_eq!(list_times_ms(&deliveries), [21, 22, 23]);
    assert_eq!(link.stats(Direction::Uplink).congestion_drops, 2);
}

#[test]
fn the_mtu_covers_the_headers_of_each_family() {
    let config = create_config().with_channels(|channel| channel.mtu = 1000);
    let mut link = Link::new(config, None, SEED);
    let destination = "[::1]:4433".parse().unwrap();
    link.send(
        Duration::ZERO,
        Direction::Uplink,
        Packet {
            destination,
            ..create_packet(0)
        },
    );
    assert_eq!(
        send_series(&mut link, 1, Duration::ZERO)[0]
            .packet
            .destination,
        SERVER
    );
    assert_eq!(link.stats(Direction::Uplink).mtu_drops, 1);
}

#[test]
fn a_stall_and_a_zero_rate_hold_packets_without_loss() {
    let changes: [fn(&mut Link, Duration, bool); 2] = [Link::set_stalled, |link, now, is_held| {
        let rate = if is_held { 0 } else { 8_000_000 };
        link.set_config(
            now,
            create_config().with_channels(|channel| channel.capacity = Capacity::Rate(rate)),
        );
    }];
    for set_held in changes {
        let mut link = Link::new(create_config(), None, SEED);
        for number in 0..3 {
            link.send(Duration::ZERO, Direction::Uplink, create_packet(number));
        }
        set_held(&mut link, from_ms(1), true);
        assert_eq!(list_times_ms(&run_until(&mut link, Duration::MAX)), [21]);
        set_held(&mut link, from_ms(500), false);
        assert_eq!(
            list_times_ms(&run_until(&mut link, Duration::MAX)),
            [521, 522]
        );
    }
}

#[test]
fn a_trace_shares_opportunities_wraps_and_saves_no_credit() {
    let trace = Arc::new("0\n10\n10\n50\n".parse::<Trace>().unwrap());
    assert_eq!(trace.count_bytes(from_ms(10)..from_ms(60)), 6000);
    let mut config = create_config();
    config.uplink.capacity = Capacity::Trace {
        trace,
        offset: from_ms(5),
        scale: 1.0,
    };
    let mut link = Link::new(config, None, SEED);
    let deliveries = send_series(&mut link, 7, Duration::ZERO);
    assert_eq!(list_times_ms(&deliveries), [25, 25, 25, 65, 65, 65, 75]);
    link.send(from_ms(1006), Direction::Uplink, create_packet(0));
    assert_eq!(list_times_ms(&run_until(&mut link, Duration::MAX)), [1065]);
}

#[test]
fn invalid_traces_are_refused() {
    assert_eq!("0\n".parse::<Trace>(), Err(TraceError::Empty));
    for text in ["5\n4", "5\n-6", "5\nsix"] {
        let error = text.parse::<Trace>().unwrap_err();
        assert!(matches!(
            error,
            TraceError::InvalidTime { line_number: 2, .. }
        ));
    }
}

#[test]
fn a_policer_passes_its_bucket_and_then_its_rate() {
    let mut config = create_config();
    config.uplink.policer = Some(Policer {
        rate: 2_000_000,
        burst_bytes: 50_000,
    });
    let deliveries = send_series(&mut Link::new(config, None, SEED), 1001, from_ms(1));
    assert_near(deliveries.len() as f64, 50.0 + 250.0, 0.005);
    assert_eq!(get_number(&deliveries[60]), 60);
}

/// The kbit/s that saturated links deliver in the second from `start_ms`.
fn measure_shares(links: &mut [Link], start_ms: u64) -> Vec<f64> {
    let mut shares = vec![0.0; links.len()];
    for now in (start_ms..start_ms + 1000).map(from_ms) {
        for (link, share) in links.iter_mut().zip(&mut shares) {
            *share += 8.0 * run_until(link, now).len() as f64;
            for number in 0..2 {
                link.send(now, Direction::Uplink, create_packet(number));
            }
        }
    }
    shares
}

#[test]
fn a_cell_is_divided_max_min_fairly() {
    let cell = Cell::new(0);
    let mut links = [1_000_000, 3_000_000, 9_000_000, 12_000_000].map(|rate| {
        let mut config = LinkConfig::new(rate, rate, Duration::ZERO);
        config.uplink.cell = Some(cell.clone());
        Link::new(config, None, SEED)
    });
    assert_eq!(measure_shares(&mut links, 0), [0.0; 4]);
    for (start_ms, rate, expected) in [
        (1000, 14_000_000, [1000.0, 3000.0, 5000.0, 5000.0]),
        (2000, 2_000_000, [500.0; 4]),
        (3000, 99_000_000, [1000.0, 3000.0, 9000.0, 12000.0]),
    ] {
        cell.set_rate(rate);
        for (share, expected) in measure_shares(&mut links, start_ms)
            .into_iter()
            .zip(expected)
        {
            assert_near(share, expected, 0.03);
        }
    }
    cell.set_rate(8_000_000);
    for link in &mut links[..3] {
        link.set_up(from_ms(4000), false);
    }
    assert_near(measure_shares(&mut links, 4000)[3], 8000.0, 0.01);
}
