//! Loss, jitter, damage, outages and spoofing.

use trenza_emulator::{BurstSchedule, Bursts, ChannelConfig, Spoofing};

use super::*;

const PACKET_COUNT: u64 = 50_000;

fn run_impaired(seed: u64, impair: impl Fn(&mut ChannelConfig)) -> Vec<Delivery<Vec<u8>>> {
    let mut link = Link::new(create_config().with_channels(impair), None, seed);
    send_series(&mut link, PACKET_COUNT, from_ms(2))
}

fn list_numbers(deliveries: &[Delivery<Vec<u8>>]) -> Vec<u64> {
    deliveries.iter().map(get_number).collect()
}

#[test]
fn losses_depend_on_the_seed_and_not_on_other_impairments() {
    let list_delivered_packets = |seed, jitter| {
        list_numbers(&run_impaired(seed, |channel| {
            channel.loss_probability = 0.05;
            channel.jitter = jitter;
        }))
    };
    let delivered = list_delivered_packets(SEED, Duration::ZERO);
    assert_near(
        (PACKET_COUNT as usize - delivered.len()) as f64,
        2500.0,
        0.1,
    );
    assert_eq!(list_delivered_packets(SEED, from_ms(30)), delivered);
    assert_ne!(list_delivered_packets(SEED + 1, Duration::ZERO), delivered);
}

#[test]
fn jitter_covers_its_range_and_keeps_the_order() {
    let deliveries = run_impaired(SEED, |channel| channel.jitter = from_ms(10));
    assert!(list_numbers(&deliveries).into_iter().eq(0..PACKET_COUNT));
    let get_delay =
        |delivery: &Delivery<_>| (delivery.time - from_ms(2 * get_number(delivery))).as_millis();
    assert_eq!(deliveries.iter().map(get_delay).min(), Some(21));
    assert_eq!(deliveries.iter().map(get_delay).max(), Some(30));
}

#[test]
fn only_a_large_fall_of_the_delay_changes_the_order() {
    for (delay_ms, expected) in [(325, [0, 1]), (3000, [1, 0])] {
        let slow = create_config().with_channels(|channel| channel.delay = from_ms(delay_ms));
        let mut link = Link::new(slow, None, SEED);
        link.send(Duration::ZERO, Direction::Uplink, create_packet(0));
        link.set_config(from_ms(10), create_config());
        link.send(from_ms(10), Direction::Uplink, create_packet(1));
        assert_eq!(list_numbers(&run_until(&mut link, Duration::MAX)), expected);
    }
}

#[test]
fn reordered_packets_are_passed_by_others() {
    let deliveries = run_impaired(SEED, |channel| {
        channel.reorder_probability = 0.02;
        channel.reorder_delay = from_ms(9);
    });
    let numbers = list_numbers(&deliveries);
    assert_eq!(numbers.len() as u64, PACKET_COUNT);
    assert_near(
        numbers.windows(2).filter(|pair| pair[0] > pair[1]).count() as f64,
        1000.0,
        0.1,
    );
}

#[test]
fn duplication_and_corruption_affect_their_shares() {
    let duplicated = run_impaired(SEED, |channel| channel.duplicate_probability = 0.02);
    assert_near(
        duplicated
            .windows(2)
            .filter(|pair| pair[0] == pair[1])
            .count() as f64,
        1000.0,
        0.1,
    );

    let mut corrupt_count = 0;
    for (delivery, number) in run_impaired(SEED, |channel| channel.corrupt_probability = 0.02)
        .iter()
        .zip(0..)
    {
        let bytes = delivery
            .packet
            .payload
            .iter()
            .zip(create_packet(number).payload);
        let bit_count: u32 = bytes
            .map(|(actual, sent)| (actual ^ sent).count_ones())
            .sum();
        assert!(bit_count <= 1);
        corrupt_count += bit_count;
    }
    assert_near(corrupt_count.into(), 1000.0, 0.1);
}

#[test]
fn bursts_follow_the_published_schedule_in_both_directions() {
    let bursts = Some(Bursts {
        mean_interval: from_ms(400),
        mean_duration: from_ms(100),
    });
    let periods: Vec<_> = BurstSchedule::new(SEED, bursts, Duration::ZERO)
        .take(5000)
        .collect();
    let total: Duration = periods.iter().map(|period| period.end - period.start).sum();
    assert_near(total.as_secs_f64(), 500.0, 0.05);
    assert_near(periods[4999].end.as_secs_f64(), 2500.0, 0.05);

    let mut link = Link::new(
        LinkConfig {
            bursts,
            ..create_config()
        },
        None,
        SEED,
    );
    for now in (0..2000).map(|index| from_ms(index * 30)) {
        for direction in Direction::BOTH {
            link.send(now, direction, create_packet(0));
        }
        let is_lost = periods
            .iter()
            .any(|period| period.contains(&(now + from_ms(1))));
        assert_eq!(
            run_until(&mut link, Duration::MAX).len(),
            if is_lost { 0 } else { 2 }
        );
    }
}

#[test]
fn a_black_hole_affects_one_direction_until_it_ends() {
    let mut link = Link::new(create_config(), None, SEED);
    for (now, is_black_hole, expected) in [
        (from_ms(0), true, &[Direction::Uplink][..]),
        (from_ms(100), false, &Direction::BOTH),
    ] {
        link.set_black_hole(now, Direction::Downlink, is_black_hole);
        for direction in Direction::BOTH {
            link.send(now, direction, create_packet(0));
        }
        let deliveries = run_until(&mut link, Duration::MAX);
        assert!(
            deliveries
                .iter()
                .map(|delivery| &delivery.direction)
                .eq(expected)
        );
    }
}

#[test]
fn spoofed_copies_arrive_at_their_offset_from_their_source() {
    let source = "127.9.0.1:9".parse().unwrap();
    for (offset_seconds, expected_ms) in [(-0.0045, 16), (0.0045, 25), (-5.0, 1)] {
        let mut link = Link::new(create_config(), None, SEED);
        let spoofing = Spoofing {
            source,
            probability: 1.0,
            offset_seconds,
            corrupted: true,
        };
        link.set_spoofing(Duration::ZERO, Some(spoofing));
        let deliveries = send_series(&mut link, 1, Duration::ZERO);
        let (copies, originals): (Vec<_>, Vec<_>) = deliveries
            .into_iter()
            .partition(|delivery| delivery.spoofed);
        assert_eq!(list_times_ms(&copies), [expected_ms]);
        assert_eq!(originals[0].packet, create_packet(0));
        let mut expected = Packet {
            source,
            ..create_packet(0)
        };
        expected.payload[971] = 1;
        assert_eq!(copies[0].packet, expected);
    }
}
