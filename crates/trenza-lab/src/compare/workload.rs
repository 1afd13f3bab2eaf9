//! The applications on both sides, which are the same for every stack.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::sleep_until;

use super::metric::Recording;
use crate::stack::message::{Header, IntegrityError, Progress, receive_messages, send_bulk};
use crate::stack::{Connection, FRAME_DEADLINE, Stream};

pub const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
pub const SAMPLE_BYTES: u32 = 200;
/// With the sizes below, 600 kbit/s: most of the slowest recorded uplinks.
pub const FRAME_INTERVAL: Duration = Duration::from_millis(40);
const FRAME_BYTES: u32 = 2_778;
const KEYFRAME_BYTES: u32 = 5 * FRAME_BYTES;
const FRAMES_PER_KEYFRAME: u32 = 50;
/// Traffic runs for this long before the measurement starts.
pub const WARM_UP: Duration = Duration::from_secs(3);

const FEED_FLOW: u32 = 0;
const VIDEO_FLOW: u32 = 1;
const TRANSFER_FLOW: u32 = 2;

/// The receiving application.
pub struct Receiver {
    /// When the first sample and frame are generated.
    start: Instant,
    log: Mutex<Log>,
}

#[derive(Default)]
struct Log {
    /// Sequence number and time of each complete message.
    samples: Vec<(u32, Instant)>,
    frames: Vec<(u32, Instant)>,
    reads: Vec<(Instant, usize)>,
    error: Option<IntegrityError>,
}

impl Receiver {
    pub fn new(start: Instant) -> Arc<Self> {
        Arc::new(Self {
            start,
            log: Mutex::default(),
        })
    }

    pub async fn receive_stream(self: Arc<Self>, stream: Stream) {
        let may_skip = |flow| flow == VIDEO_FLOW;
        if let Err(error) =
            receive_messages(stream, may_skip, |progress| self.record(progress)).await
        {
            self.log.lock().unwrap().error = Some(error);
        }
    }

    fn record(
        &self,
        Progress {
            header,
            byte_count,
            is_complete,
        }: Progress,
    ) {
        let mut log = self.log.lock().unwrap();
        let now = Instant::now();
        match header.flow {
            FEED_FLOW if is_complete => log.samples.push((header.sequence, now)),
            VIDEO_FLOW if is_complete => log.frames.push((header.sequence, now)),
            TRANSFER_FLOW => log.reads.push((now, byte_count)),
            _ => {}
        }
    }

    /// Whether every sample generated in the first `duration` after the warm-up has arrived.
    pub fn has_all_samples(&self, duration: Duration) -> bool {
        self.log.lock().unwrap().samples.len() as f64
            >= (WARM_UP + duration).div_duration_f64(SAMPLE_INTERVAL)
    }

    /// What arrived of the messages generated in the first `duration` after the warm-up.
    pub fn take_recording(
        &self,
        duration: Duration,
        fault_time: Duration,
    ) -> Result<Recording, IntegrityError> {
        let log = std::mem::take(&mut *self.log.lock().unwrap());
        let list_ages = |arrivals: &[(u32, Instant)], interval: Duration| {
            let count_messages = |time: Duration| time.div_duration_f64(interval) as usize;
            let mut ages = vec![f64::INFINITY; count_messages(WARM_UP + duration)];
            for &(sequence, time) in arrivals {
                if let Some(age) = ages.get_mut(sequence as usize) {
                    *age = 1e3 * (time - (self.start + interval * sequence)).as_secs_f64();
                }
            }
            ages.split_off(count_messages(WARM_UP))
        };
        let convert_time =
            |time: Instant| (time - self.start).as_secs_f64() - WARM_UP.as_secs_f64();
        let recording = Recording {
            sample_ages: list_ages(&log.samples, SAMPLE_INTERVAL),
            frame_ages: list_ages(&log.frames, FRAME_INTERVAL),
            reads: log
                .reads
                .iter()
                .map(|&(time, bytes)| (convert_time(time), bytes))
                .collect(),
            fault_time: fault_time.as_secs_f64(),
        };
        log.error.map_or(Ok(recording), Err)
    }
}

/// Writes a sample at every interval. Age counts from the schedule, so backpressure adds to it.
pub async fn send_feed(mut stream: Stream, start: Instant) -> Result<()> {
    let mut message = Vec::new();
    for sequence in 0.. {
        Header {
            flow: FEED_FLOW,
            sequence,
            length: SAMPLE_BYTES,
        }
        .encode_into(&mut message);
        sleep_until((start + SAMPLE_INTERVAL * sequence).into()).await;
        stream.write_all(&message).await?;
    }
    Ok(())
}

pub fn get_frame_bytes(sequence: u32) -> u32 {
    if sequence.is_multiple_of(FRAMES_PER_KEYFRAME) {
        KEYFRAME_BYTES
    } else {
        FRAME_BYTES
    }
}

/// Sends a frame at every interval, and skips those that backpressure has made late.
pub async fn send_video(connection: Arc<dyn Connection>, start: Instant) -> Result<()> {
    for sequence in 0.. {
        let time = start + FRAME_INTERVAL * sequence;
        sleep_until(time.into()).await;
        if time.elapsed() < FRAME_DEADLINE / 2 {
            let mut frame = Vec::new();
            Header {
                flow: VIDEO_FLOW,
                sequence,
                length: get_frame_bytes(sequence),
            }
            .encode_into(&mut frame);
            connection.send_frame(frame, time + FRAME_DEADLINE).await?;
        }
    }
    Ok(())
}

pub async fn send_transfer(stream: Stream, start: Instant) -> Result<()> {
    sleep_until(start.into()).await;
    Ok(send_bulk(stream, TRANSFER_FLOW).await?)
}

/// The client's side of a download. A server sees a stream only once it has carried a byte.
pub async fn request_download(mut stream: Stream, receiver: Arc<Receiver>) -> Result<()> {
    stream.write_u8(0).await?;
    receiver.receive_stream(stream).await;
    Ok(())
}

pub async fn serve_download(mut stream: Stream, start: Instant) -> Result<()> {
    stream.read_u8().await?;
    send_transfer(stream, start).await
}
