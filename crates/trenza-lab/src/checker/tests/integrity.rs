//! Promises 1 and 2: both applications run over a transport that damages their streams.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use trenza::receipt::encode_receipt;
use trenza_proto::resumable::{Attach, Frame, Hedging, ResumableId, SessionId, StreamKind};
use trenza_proto::{Class, ReadError, StreamId};

use super::*;
use crate::scenario::ConnectionLayout;
use crate::time::SECOND;
use crate::workload::content::fill_content;
use crate::workload::{
    BUFFER_BYTES, Context, Progress, Session, StreamError, Transport, compute_abort_code,
};

/// The ID that every stream has for [`StreamError::from_read_error`].
const STREAM_ID: StreamId = StreamId(4);

#[derive(Default)]
struct Stream {
    bytes: VecDeque<u8>,
    is_finished: bool,
    reset_code: Option<u64>,
}

type Half = Rc<RefCell<Stream>>;

/// Both ends of a connection in memory. Only the vehicle opens streams.
#[derive(Default)]
struct Pipe {
    bidirectional: VecDeque<(Half, Half)>,
    unidirectional: VecDeque<Half>,
}

impl Transport<Half, Half> for Pipe {
    fn open_bidirectional(&mut self) -> Result<(Half, Half), StreamError> {
        let (uplink, downlink) = (Half::default(), Half::default());
        self.bidirectional
            .push_back((downlink.clone(), uplink.clone()));
        Ok((uplink, downlink))
    }

    fn accept_bidirectional(&mut self) -> Result<(Half, Half), StreamError> {
        self.bidirectional.pop_front().ok_or(StreamError::Blocked)
    }

    fn open_unidirectional(&mut self) -> Result<Half, StreamError> {
        let stream = Half::default();
        self.unidirectional.push_back(stream.clone());
        Ok(stream)
    }

    fn accept_unidirectional(&mut self) -> Result<Half, StreamError> {
        self.unidirectional.pop_front().ok_or(StreamError::Blocked)
    }

    /// Accepts 7 bytes at most, which splits headers, receipts and words of the content.
    fn write(&mut self, stream: &mut Half, data: &[u8]) -> Result<usize, StreamError> {
        let length = data.len().min(7);
        stream.borrow_mut().bytes.extend(&data[..length]);
        Ok(length)
    }

    fn finish(&mut self, stream: Half) -> Result<(), StreamError> {
        stream.borrow_mut().is_finished = true;
        Ok(())
    }

    fn read(&mut self, stream: &mut Half, buffer: &mut [u8]) -> Result<Option<usize>, StreamError> {
        let mut stream = stream.borrow_mut();
        if let Some(code) = stream.reset_code.filter(|_| stream.bytes.is_empty()) {
            return Err(StreamError::from_read_error(
                ReadError::Reset(code),
                STREAM_ID,
            ));
        }
        match std::io::Read::read(&mut stream.bytes, buffer).unwrap() {
            0 if stream.is_finished => Ok(None),
            0 => Err(StreamError::Blocked),
            length => Ok(Some(length)),
        }
    }

    fn abort(&mut self, _: Half, _: Half) {}
    fn set_class(&mut self, _: &mut Half, _: Class) {}
    fn set_deadline(&mut self, _: &mut Half, _: Time) {}
    fn count_unacknowledged_bytes(&self) -> u64 {
        u64::MAX
    }

    fn set_default_class(&mut self, _: Class) {}
}

/// In the `standard` class, the monitor's messages travel on its control stream.
fn create_plan_without_feeds() -> Plan {
    let mut scenario = create_plan("").scenario;
    scenario
        .traffic_profiles
        .get_mut("monitor")
        .unwrap()
        .priority = 1;
    Plan::new(scenario, 1.0, None).unwrap()
}

/// The vehicle writes what `flow` generates in 2 s, `damage` runs, the backend reads, and the
/// vehicle reads the receipts.
fn transfer_flow(plan: &Plan, flow: FlowId, damage: impl FnOnce(&mut Pipe)) -> Recording {
    let (mut pipe, mut events) = (Pipe::default(), Vec::new());
    let mut context = Context {
        now: 2 * SECOND,
        plan,
        events: &mut events,
        buffer: &mut vec![0; BUFFER_BYTES],
    };
    let mut vehicle = Session::open(plan, &mut pipe, 0, [(flow, Progress::default())]).unwrap();
    vehicle.poll(&mut context, &mut pipe).unwrap();
    damage(&mut pipe);
    Session::accept().poll(&mut context, &mut pipe).unwrap();
    vehicle.poll(&mut context, &mut pipe).unwrap();
    let mut recording = Recording::new(plan);
    recording.add_events(events);
    recording
}

/// Applies `damage` to the first stream that carries the payload of `flow`.
fn count_errors(flow: FlowId, damage: fn(&mut Stream)) -> f64 {
    let plan = create_plan_without_feeds();
    let recording = transfer_flow(&plan, flow, |pipe| {
        damage(
            &mut pipe
                .unidirectional
                .front()
                .unwrap_or(&pipe.bidirectional[0].1)
                .borrow_mut(),
        )
    });
    measure_metric(&plan, &recording, Metric::IntegrityErrorCount)
}

#[test]
fn intact_streams_have_no_error_and_are_saved() {
    let plan = create_plan_without_feeds();
    for flow in [MONITOR, UPLOAD, VIDEO] {
        let recording = transfer_flow(&plan, flow, |_| {});
        assert_eq!(
            measure_metric(&plan, &recording, Metric::IntegrityErrorCount),
            0.0
        );
        assert_eq!(
            measure_metric(&plan, &recording, Metric::FalseSavedBytes),
            0.0
        );
        assert_eq!(
            measure_metric(&plan, &recording, Metric::SavedPercent),
            100.0
        );
    }
}

#[test]
fn flipped_missing_repeated_and_reordered_bytes_are_reported() {
    for flow in [MONITOR, UPLOAD, VIDEO] {
        assert_eq!(count_errors(flow, |stream| stream.bytes[500] ^= 1), 1.0);
        assert_eq!(
            count_errors(flow, |stream| assert!(stream.bytes.remove(500).is_some())),
            1.0
        );
        assert_eq!(
            count_errors(flow, |stream| stream.bytes.insert(500, stream.bytes[500])),
            1.0
        );
        assert_eq!(
            count_errors(flow, |stream| stream.bytes.make_contiguous()[500..516]
                .rotate_left(8)),
            1.0
        );
    }
}

#[test]
fn normal_end_after_truncation_is_reported() {
    for flow in [MONITOR, UPLOAD, VIDEO] {
        assert_eq!(
            count_errors(flow, |stream| {
                stream.bytes.pop_back();
                stream.is_finished = true;
            }),
            1.0
        );
    }
}

#[test]
fn damaged_header_is_reported() {
    for flow in [MONITOR, UPLOAD] {
        assert_eq!(count_errors(flow, |stream| stream.bytes[0] ^= 0x80), 1.0);
    }
}

#[test]
fn receipt_for_bytes_that_never_arrived_is_reported() {
    let plan = create_plan_without_feeds();
    let recording = transfer_flow(&plan, MONITOR, |pipe| {
        let (downlink, uplink) = &pipe.bidirectional[0];
        uplink.borrow_mut().bytes.truncate(16 + 1000);
        downlink.borrow_mut().bytes.extend(encode_receipt(1300));
    });
    assert_eq!(
        measure_metric(&plan, &recording, Metric::FalseSavedBytes),
        300.0
    );
    assert_eq!(
        measure_metric(&plan, &recording, Metric::SavedUnreadBytes),
        0.0
    );
}

#[test]
fn decreasing_receipt_is_reported() {
    let plan = create_plan_without_feeds();
    let recording = transfer_flow(&plan, MONITOR, |pipe| {
        let downlink = &mut pipe.bidirectional[0].0.borrow_mut().bytes;
        downlink.extend([encode_receipt(400), encode_receipt(200)].concat());
    });
    assert_eq!(
        measure_metric(&plan, &recording, Metric::IntegrityErrorCount),
        1.0
    );
}

#[test]
fn reset_before_the_header_is_reported_unless_the_sender_aborted_that_stream() {
    let plan = create_plan_without_feeds();
    let [own_code, other_code] = [STREAM_ID, StreamId(8)].map(compute_abort_code);
    for (code, expected) in [(0, 1.0), (1, 1.0), (other_code, 1.0), (own_code, 0.0)] {
        for length in [0, 15] {
            let recording = transfer_flow(&plan, MONITOR, |pipe| {
                reset_stream(&pipe.bidirectional[0].1, length, code);
            });
            let count = measure_metric(&plan, &recording, Metric::IntegrityErrorCount);
            assert_eq!(count, expected, "code {code} after {length} bytes");
        }
        let recording = transfer_flow(&plan, UPLOAD, |pipe| {
            reset_stream(&pipe.unidirectional[0], 0, code)
        });
        assert_eq!(
            measure_metric(&plan, &recording, Metric::IntegrityErrorCount),
            1.0
        );
    }
}

/// Leaves only the first `length` bytes readable.
fn delay_stream(stream: &Half, length: usize) {
    stream.borrow_mut().bytes.truncate(length);
    stream.borrow_mut().is_finished = false;
}

fn reset_stream(stream: &Half, length: usize, code: u64) {
    delay_stream(stream, length);
    stream.borrow_mut().reset_code = Some(code);
}

#[test]
fn receipt_passes_only_frames_that_were_abandoned_after_their_deadline() {
    let plan = create_plan_without_feeds();
    let measure = |damage: fn(&mut Pipe)| {
        let recording = transfer_flow(&plan, VIDEO, damage);
        [Metric::FalseSavedBytes, Metric::SavedPercent]
            .map(|metric| measure_metric(&plan, &recording, metric))
    };
    // The sender has skipped its first frames, which had expired.
    assert_eq!(measure(|_| {}), [0.0, 100.0]);
    assert_eq!(
        measure(|pipe| delay_stream(&pipe.unidirectional[0], 0)),
        [0.0, 0.0]
    );
    assert_eq!(
        measure(|pipe| delay_stream(&pipe.unidirectional[0], 16)),
        [0.0, 0.0]
    );
    let reset_recent_frame =
        |pipe: &mut Pipe| reset_stream(&pipe.unidirectional[pipe.unidirectional.len() - 2], 0, 1);
    assert!(measure(reset_recent_frame)[0] > 0.0);
    // These bytes have expired, but no later one was read.
    let recording = transfer_flow(&plan, VIDEO, |pipe| {
        pipe.unidirectional.clear();
        pipe.bidirectional[0]
            .0
            .borrow_mut()
            .bytes
            .extend(encode_receipt(300));
    });
    assert_eq!(
        measure_metric(&plan, &recording, Metric::FalseSavedBytes),
        300.0
    );
}

#[test]
fn receipt_for_an_expired_frame_is_false_unless_it_was_reset_or_skipped() {
    let plan = create_plan("");
    let [lost, next] = [0, 1].map(|frame| plan.get_flow(VIDEO).get_bytes(frame));
    for (signal, expected) in [
        (None, lost.end),
        (Some(EventKind::FrameSkipped(2)), lost.end),
        (Some(EventKind::FrameSkipped(0)), 0),
        (Some(EventKind::FrameReset), 0),
    ] {
        let mut recording = Recording::new(&plan);
        let delivery = [EventKind::Read(next.clone()), EventKind::Saved(0..next.end)];
        for kind in signal.into_iter().chain(delivery) {
            add_event(&mut recording, 10 * SECOND, VIDEO, kind);
        }
        assert_eq!(
            measure_metric(&plan, &recording, Metric::FalseSavedBytes),
            expected as f64
        );
    }
}

#[test]
fn frames_that_are_reset_before_their_control_stream_arrives_are_recorded() {
    let mut scenario = create_plan_without_feeds().scenario;
    scenario.vehicle_groups[0].connection_layout = ConnectionLayout::Shared;
    let plan = Plan::new(scenario, 1.0, None).unwrap();
    let (mut pipe, mut events) = (Pipe::default(), Vec::new());
    let mut context = Context {
        now: 2 * SECOND,
        plan: &plan,
        events: &mut events,
        buffer: &mut vec![0; BUFFER_BYTES],
    };
    let flows = [MONITOR, UPLOAD, VIDEO].map(|flow| (flow, Progress::default()));
    let mut vehicle = Session::open(&plan, &mut pipe, 0, flows).unwrap();
    vehicle.poll(&mut context, &mut pipe).unwrap();
    for stream in pipe.unidirectional.range(..2) {
        reset_stream(stream, 0, 1);
    }
    let video_control = pipe.bidirectional.pop_back();
    let mut backend = Session::accept();
    backend.poll(&mut context, &mut pipe).unwrap();
    pipe.bidirectional.extend(video_control);
    backend.poll(&mut context, &mut pipe).unwrap();
    let resets = (events.iter()).filter(|event| matches!(event.kind, EventKind::FrameReset));
    assert_eq!(resets.count(), 2);
}

/// A node reads an attachment whose frames are valid, after `damage` to the payload.
fn count_feed_errors(damage: fn(&mut Vec<u8>), last_frame: Frame) -> f64 {
    let plan = create_plan("");
    let mut payload = vec![0; 1000];
    fill_content(plan.get_flow(MONITOR).seed, 300, &mut payload);
    damage(&mut payload);
    let mut bytes = (u128::from(u32::MAX) << 64).to_be_bytes().to_vec();
    let attach = Attach {
        id: ResumableId {
            session: SessionId([0; 16]),
            number: 0,
        },
        kind: StreamKind::Distributed,
        hedging: Hedging::Delayed,
        sequence: 0,
        send_offset: 300,
        received_offset: 0,
    };
    Frame::Attach(attach).encode(&mut bytes);
    Frame::Data(payload.len() as u64).encode(&mut bytes);
    bytes.extend(payload);
    last_frame.encode(&mut bytes);

    let (mut pipe, mut events) = (Pipe::default(), Vec::new());
    pipe.open_bidirectional().unwrap().0.borrow_mut().bytes = bytes.into();
    let mut context = Context {
        now: 2 * SECOND,
        plan: &plan,
        events: &mut events,
        buffer: &mut vec![0; BUFFER_BYTES],
    };
    Session::accept().poll(&mut context, &mut pipe).unwrap();
    let mut recording = Recording::new(&plan);
    recording.add_events(events);
    measure_metric(&plan, &recording, Metric::IntegrityErrorCount)
}

#[test]
fn damage_to_a_feed_is_reported() {
    assert_eq!(count_feed_errors(|_| {}, Frame::ReportRequest), 0.0);
    assert_eq!(count_feed_errors(|_| {}, Frame::Fin), 1.0);
    let damages: [fn(&mut Vec<u8>); 4] = [
        |payload| payload[500] ^= 1,
        |payload| _ = payload.remove(500),
        |payload| payload.insert(500, payload[500]),
        |payload| payload[500..516].rotate_left(8),
    ];
    for damage in damages {
        assert_eq!(count_feed_errors(damage, Frame::ReportRequest), 1.0);
    }
}
