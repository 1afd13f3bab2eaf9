//! Frames with a deadline on links that are too slow for them at times.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use trenza_emulator::Capacity;
use trenza_proto::{Class, Direction, ReadError};

use crate::feed::{Feed, run_feeds};
use crate::network::{Network, Setup, build_link, milliseconds};

const FRAME_COUNT: usize = 500;

/// Sends `FRAME_COUNT` frames beside `feeds`, and returns how many arrive within 800 ms.
fn count_timely_frames(network: &mut Network, feeds: &mut [Feed]) -> usize {
    let pair = network.connect(Class::Video);
    let mut buffer = [0; 3000];
    let (mut open_streams, mut deadlines) = (Vec::new(), BTreeMap::new());
    let mut on_time_count = 0;
    // 600 kbit/s.
    for _ in 0..FRAME_COUNT {
        let deadline = network.instant() + milliseconds(800);
        let mut client = network.borrow_client(pair.client);
        let stream = client.open_stream(Direction::Unidirectional).unwrap();
        client.set_stream_deadline(stream, deadline, 0);
        assert_eq!(client.write(stream, &buffer), Ok(buffer.len()));
        client.finish(stream).unwrap();
        deadlines.insert(stream, deadline);
        run_feeds(network, feeds, milliseconds(40));
        let now = network.instant();
        let mut server = network.borrow_server(pair.server);
        while let Some(accepted) = server.accept_stream(Direction::Unidirectional) {
            open_streams.push(accepted);
        }
        open_streams.retain(|stream| {
            loop {
                match server.read(*stream, &mut buffer) {
                    Ok(Some(_)) => {}
                    Ok(None) => {
                        on_time_count += usize::from(now <= deadlines[stream]);
                        break false;
                    }
                    Err(error) => break error == ReadError::Blocked,
                }
            }
        });
    }
    on_time_count
}

/// Like `count_timely_frames` beside a monitor and an upload, on an uplink that repeats `phases`. Each has
/// a duration and the interval between full packets, in milliseconds.
fn count_timely_frames_in_phases(phases: &[(usize, usize)]) -> usize {
    let (mut trace, mut start) = (String::new(), 0);
    for &(duration, interval) in phases {
        let times = (start + interval..=start + duration).step_by(interval);
        trace.extend(times.map(|time| format!("{time}\n")));
        start += duration;
    }
    let mut link = build_link(10_000, 60, 0.0);
    link.uplink.capacity = Capacity::Trace {
        trace: Arc::new(trace.parse().unwrap()),
        offset: Duration::ZERO,
        scale: 1.0,
    };
    let mut network = Setup::new([link], 1, 1).start();
    let [monitor, upload] = [Class::Realtime, Class::Bulk].map(|class| network.connect(class));
    let mut feeds = [
        Feed::start_monitor(&mut network, monitor, true),
        Feed::start_transfer(&mut network, upload, true),
    ];
    count_timely_frames(&mut network, &mut feeds)
}

#[test]
fn video_above_the_link_rate_still_delivers_most_frames() {
    let mut network = Setup::new([build_link(500, 60, 0.0)], 1, 1).start();
    let count = count_timely_frames(&mut network, &mut []);
    assert!(count > FRAME_COUNT * 7 / 10, "{count} frames on time");
}

#[test]
fn video_catches_up_as_soon_as_a_slow_link_becomes_faster() {
    let count = count_timely_frames_in_phases(&[(1000, 8), (1000, 25)]);
    assert!(count > FRAME_COUNT * 92 / 100, "{count} frames on time");
}
