//! Seeded property tests of the deficit round robin.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::stream::quantum::MIN_QUANTUM;

const PACKET_SIZE: usize = 1400;

/// A sender on a link of `rate` bytes per second, with one stream for each of `lengths`.
fn create_sender(rate: u64, lengths: impl IntoIterator<Item = usize>) -> Peer {
    let [mut client, _] = create_peers(&TransportConfig::default());
    client.streams.set_send_rate(rate);
    for length in lengths {
        let id = client.open(Class::Standard);
        write_zeros(&mut client, id, length);
    }
    client
}

fn write_zeros(peer: &mut Peer, id: StreamId, length: usize) {
    let result = peer.streams.write(peer.now, id, &vec![0; length]);
    assert_eq!(result, Ok(length));
}

/// Sends and acknowledges one packet.
fn send_chunks(peer: &mut Peer) -> Option<Vec<Chunk>> {
    let packet = peer.send_packet(PACKET_SIZE, 0, 0)?;
    peer.acknowledge(&packet);
    let chunks = packet.frames.into_iter().filter_map(|frame| match frame {
        SentStreamFrame::Data(chunk) => Some(chunk),
        SentStreamFrame::Control(..) => None,
    });
    Some(chunks.collect())
}

/// Returns the rate, the stream count, and every frame of a random set of backlogs.
fn drain_random_backlogs(seed: u64) -> (u64, u64, Vec<Chunk>) {
    let mut rng = StdRng::seed_from_u64(seed);
    let (rate, stream_count) = (4000 << rng.random_range(0..14), rng.random_range(2..300));
    let max_length = rng.random_range(MIN_QUANTUM as usize..=(900_000 / stream_count).min(16_000));
    let lengths = (0..stream_count).map(|_| rng.random_range(MIN_QUANTUM as usize..=max_length));
    let mut sender = create_sender(rate, lengths);
    let chunks = std::iter::from_fn(|| send_chunks(&mut sender)).flatten();
    (rate, stream_count as u64, chunks.collect())
}

#[test]
fn every_backlogged_stream_advances_within_250_ms_or_a_round_of_minimum_quanta() {
    for seed in 0..200 {
        let (rate, stream_count, chunks) = drain_random_backlogs(seed);
        let limit = (rate / 4).max(stream_count * MIN_QUANTUM * 4 / 3)
            + stream_count * MIN_QUANTUM / 2
            + 2 * PACKET_SIZE as u64;
        let (mut sent_bytes, mut last_turns) = (0, BTreeMap::new());
        for chunk in chunks {
            let end = sent_bytes + u64::from(chunk.length);
            let gap = sent_bytes - last_turns.insert(chunk.id, end).unwrap_or(0);
            assert!(gap <= limit, "seed {seed}: {gap} bytes, limit {limit}");
            sent_bytes = end;
        }
    }
}

#[test]
fn a_backlog_is_not_sent_in_tiny_frames_at_any_rate() {
    for seed in 0..200 {
        let (.., chunks) = drain_random_backlogs(seed);
        let total_length: u64 = chunks.iter().map(|chunk| u64::from(chunk.length)).sum();
        let mean_length = total_length / chunks.len() as u64;
        assert!(mean_length >= 200, "seed {seed}: {mean_length} bytes");
    }
}

#[test]
fn long_backlogs_get_equal_shares() {
    for seed in 0..100 {
        let mut rng = StdRng::seed_from_u64(seed);
        let (rate, stream_count) = (4000 << rng.random_range(0..10), rng.random_range(2..15));
        let lengths = (0..stream_count).map(|_| rng.random_range(14_000..16_000));
        let mut sender = create_sender(rate, lengths);
        let mut shares = BTreeMap::<_, u64>::new();
        for _ in 0..stream_count * 20 {
            for chunk in send_chunks(&mut sender).unwrap() {
                *shares.entry(chunk.id).or_default() += u64::from(chunk.length);
                write_zeros(&mut sender, chunk.id, chunk.length.into());
            }
        }
        let is_fair = |share: &u64| (23_000..32_000).contains(share);
        assert!(shares.values().all(is_fair), "seed {seed}: {shares:?}");
    }
}

#[test]
fn a_feed_above_its_equal_share_is_not_delayed_by_transfers() {
    for seed in 0..50 {
        let mut rng = StdRng::seed_from_u64(seed);
        let transfer_count = rng.random_range(20..300);
        let transfer_length = rng.random_range(2500..16_000.min(900_000 / transfer_count));
        let mut sender = create_sender(125_000, vec![transfer_length; transfer_count]);
        let (feed, message_length) = (sender.open(Class::Standard), rng.random_range(50..600));
        let mut unsent_bytes = 0;
        // Four packets take 45 ms. The last bytes of a transfer cannot be told from a message.
        while sender.streams.backlog(Class::Standard) > 1500 * transfer_count as u64 {
            write_zeros(&mut sender, feed, message_length);
            unsent_bytes += message_length;
            let chunks = (0..4).filter_map(|_| send_chunks(&mut sender)).flatten();
            for chunk in chunks.filter(|chunk| chunk.id == feed) {
                unsent_bytes -= usize::from(chunk.length);
            }
            let message_count = unsent_bytes / message_length;
            assert!(message_count <= 2, "seed {seed}: {message_count} messages");
        }
    }
}

#[test]
fn request_loops_leave_transfers_half_of_an_equal_share() {
    for seed in 0..50 {
        let mut rng = StdRng::seed_from_u64(seed);
        let (loop_count, request_length) = (rng.random_range(1..250), rng.random_range(50..1200));
        let mut sender = create_sender(
            500_000,
            [vec![5000; 150], vec![request_length; loop_count]].concat(),
        );
        let (mut transfer_bytes, mut total_bytes) = (0, 0);
        for _ in 0..400 {
            for chunk in send_chunks(&mut sender).unwrap() {
                total_bytes += usize::from(chunk.length);
                if chunk.id.index() < 150 {
                    transfer_bytes += usize::from(chunk.length);
                } else if chunk.range().end % request_length as u64 == 0 {
                    write_zeros(&mut sender, chunk.id, request_length);
                }
            }
        }
        let expected_bytes = total_bytes * 150 / (150 + loop_count) / 2;
        assert!(
            transfer_bytes >= expected_bytes,
            "seed {seed}: {transfer_bytes} of {total_bytes} bytes"
        );
    }
}

#[test]
fn credit_groups_get_equal_shares_whatever_their_stream_counts() {
    for seed in 0..100 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut sender = create_sender(4000 << rng.random_range(0..12), []);
        let (group_count, mut groups) = (rng.random_range(2..5), BTreeMap::new());
        for group in 0..group_count {
            for _ in 0..rng.random_range(1..=[40, 1, 8, 3][group]) {
                let id = sender.open(Class::Standard);
                write_zeros(&mut sender, id, 10_000);
                sender.streams.set_credit_group(id, group as u16);
                groups.insert(id, group);
            }
        }
        let mut shares = vec![0; group_count];
        // More packets would exceed the initial credit, since the test has no reader.
        for packet_index in 0..250 {
            if packet_index == 100 {
                // The first round was ranked with the larger quantum of fewer streams.
                shares.fill(0);
            }
            for chunk in send_chunks(&mut sender).unwrap() {
                shares[groups[&chunk.id]] += usize::from(chunk.length);
                write_zeros(&mut sender, chunk.id, chunk.length.into());
            }
        }
        let mean = shares.iter().sum::<usize>() / group_count;
        let is_fair = |share: &usize| share.abs_diff(mean) < mean / 4;
        assert!(shares.iter().all(is_fair), "seed {seed}: {shares:?}");
    }
}
