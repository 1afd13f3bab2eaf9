//! A client's stream changes its session only if no relay can have passed on any of its bytes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use trenza_proto::Instant;
use trenza_proto::resumable::{
    Hedging, HopStatus, PipeError, Pipes, ResumableId, RouteId, Routes, SessionId, Stream,
    StreamError, StreamKind,
};

const MESSAGE: &[u8] = b"message";

/// Pipes that never answer, and fail when the test says so.
#[derive(Default)]
struct SilentPipes {
    /// The open ones, with their errors.
    errors: BTreeMap<usize, Option<PipeError>>,
    outputs: Vec<Vec<u8>>,
    /// Whether a pipe has ended without a refusal.
    may_have_relayed: bool,
}

impl Pipes<usize> for SilentPipes {
    fn read(&mut self, pipe: &mut usize, _: &mut [u8]) -> Result<usize, PipeError> {
        self.errors[pipe].map_or(Ok(0), Err)
    }

    fn write(&mut self, pipe: &mut usize, data: &[u8]) -> Result<usize, PipeError> {
        self.outputs[*pipe].extend(data);
        Ok(data.len())
    }

    fn close(&mut self, pipe: usize) {
        let error = self.errors.remove(&pipe).unwrap();
        self.may_have_relayed |= !matches!(
            error,
            Some(PipeError::PeerGone | PipeError::PeerUnreachable)
        );
    }

    fn get_hop_status(&mut self, _: &usize) -> Option<HopStatus> {
        None
    }

    fn open(&mut self, _: RouteId) -> Option<usize> {
        self.errors.insert(self.outputs.len(), None);
        self.outputs.push(Vec::new());
        Some(self.outputs.len() - 1)
    }

    fn is_stalled(&mut self, _: RouteId) -> bool {
        false
    }
}

/// Returns how often the stream was reopened.
fn check_schedule(seed: u64) -> u8 {
    let (mut random, mut pipes) = (SmallRng::seed_from_u64(seed), SilentPipes::default());
    let create_id = |index| ResumableId {
        session: SessionId([index; 16]),
        number: 0,
    };
    let routes = Routes {
        primary: Some(RouteId(0)),
        standby: Some(RouteId(1)),
    };
    let hedging = *[Hedging::Off, Hedging::Delayed]
        .choose(&mut random)
        .unwrap();
    let (mut now, mut reopen_count) = (Instant::ZERO + Duration::from_secs(1), 0);
    let (kind, prefix) = (StreamKind::Bytes, Bytes::from_static(&[0]));
    let mut stream = Stream::open(now, create_id(0), kind, hedging, prefix, Arc::default());
    let is_allowed = random.random_bool(0.9);
    if is_allowed {
        stream.allow_reopening();
    }
    stream.write(now, MESSAGE).unwrap();
    if random.random() {
        stream.finish().unwrap();
    }
    let errors = [
        PipeError::PeerGone,
        PipeError::PeerUnreachable,
        PipeError::Closed,
        PipeError::Refused(3),
    ];
    for _ in 0..30 {
        stream.set_routes(routes);
        stream.transmit(now, &mut pipes);
        if let Some(error) = pipes.errors.values_mut().choose(&mut random) {
            *error = Some(errors[[0, 0, 1, 1, 1, 1, 1, 1, 2, 3][random.random_range(0..10)]]);
        }
        now = now + Duration::from_millis(random.random_range(0..3000));
        stream.receive(now, &mut pipes, &mut [0; 64]);
        let prefix = Bytes::from(vec![reopen_count + 1]);
        if stream.reopen(now, create_id(reopen_count + 1), prefix) {
            assert!(
                is_allowed && pipes.errors.is_empty() && !pipes.may_have_relayed,
                "seed {seed}"
            );
            reopen_count += 1;
            let first_index = pipes.outputs.len();
            stream.set_routes(routes);
            stream.transmit(now, &mut pipes);
            let has_message = |output: &Vec<u8>| {
                output[0] == reopen_count
                    && output.windows(MESSAGE.len()).any(|each| each == MESSAGE)
            };
            assert!(
                pipes.outputs[first_index..].iter().any(has_message),
                "seed {seed}"
            );
        }
        let is_unseen_message = is_allowed && stream.is_finished() && !pipes.may_have_relayed;
        assert!(
            !is_unseen_message || stream.error().is_none(),
            "seed {seed}"
        );
    }
    reopen_count
}

#[test]
fn a_verdict_fails_an_open_stream_whose_last_attachment_is_unanswered() {
    let (now, mut pipes) = (
        Instant::ZERO + Duration::from_secs(1),
        SilentPipes::default(),
    );
    let id = ResumableId {
        session: SessionId([0; 16]),
        number: 0,
    };
    let (kind, prefix) = (StreamKind::Bytes, Bytes::from_static(&[0]));
    let mut stream = Stream::open(now, id, kind, Hedging::Delayed, prefix, Arc::default());
    stream.allow_reopening();
    stream.set_routes(Routes {
        primary: Some(RouteId(0)),
        standby: Some(RouteId(1)),
    });
    stream.write(now, MESSAGE).unwrap();
    stream.transmit(now, &mut pipes);
    pipes.errors.insert(1, Some(PipeError::PeerGone));
    stream.receive(now, &mut pipes, &mut [0; 64]);
    assert!(stream.error().is_none() && !stream.needs_session());
    stream.fail_unreachable(StreamError::PeerGone);
    assert_eq!(stream.error(), Some(StreamError::PeerGone));
}

#[test]
fn a_stream_is_reopened_only_after_refusals_and_no_unseen_message_fails() {
    let reopened_count = (0..5000).filter(|seed| check_schedule(*seed) > 0).count();
    assert!(reopened_count > 1000, "{reopened_count}");
}
