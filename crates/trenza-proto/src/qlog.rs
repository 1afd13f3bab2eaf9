//! One connection's events as qlog 0.3 in JSON-SEQ (RFC 7464), the version that qvis reads.

mod frames;

use std::io::{self, Write};

use qlog::events::connectivity::{ConnectionClosed, ConnectionStarted};
use qlog::events::quic::{
    MetricsUpdated, PacketHeader, PacketLost, PacketReceived, PacketSent, PacketType,
};
use qlog::events::{EventData, RawInfo};
use qlog::{QLOG_VERSION, QlogSeq, TraceSeq, VantagePoint, VantagePointType};
use serde_json::{Value, json};

use crate::context::EndpointContext;
use crate::crypto::Level;
use crate::link::Link;
use crate::{ConnectionEvent, FourTuple, Instant, PathEvent, PathId, QlogSink, Side};

const RECORD_SEPARATOR: u8 = 0x1e;

/// A packet number and its space.
#[derive(Clone, Copy)]
pub(crate) struct PacketId(pub(crate) Level, pub(crate) PathId, pub(crate) u64);

/// A connection's trace. While it is off, each hook is one test of a null pointer.
#[derive(Default)]
pub(crate) struct Trace(Option<Box<Recorder>>);

struct Recorder {
    output: Box<dyn Write + Send>,
    start_time: Instant,
}

impl Trace {
    pub(crate) fn start(context: &EndpointContext, original_id: &[u8], route: FourTuple) -> Self {
        let recorder = context.config.qlog.as_deref();
        let mut trace =
            Self(recorder.and_then(|sink| Recorder::create(sink, context, original_id)));
        trace.record(context.now, || describe_start(route));
        trace
    }

    /// `payload` is the plaintext, and `length` is that of the whole protected packet.
    #[inline]
    pub(crate) fn record_sent(
        &mut self,
        now: Instant,
        id: PacketId,
        length: usize,
        payload: &[u8],
    ) {
        self.record(now, || {
            let data = EventData::PacketSent(PacketSent {
                header: id.build_header(),
                raw: Some(build_lengths(length, payload)),
                ..PacketSent::default()
            });
            describe_packet(data, id, payload)
        });
    }

    #[inline]
    pub(crate) fn record_received(
        &mut self,
        now: Instant,
        id: PacketId,
        length: usize,
        payload: &[u8],
    ) {
        self.record(now, || {
            let data = EventData::PacketReceived(PacketReceived {
                header: id.build_header(),
                raw: Some(build_lengths(length, payload)),
                ..PacketReceived::default()
            });
            describe_packet(data, id, payload)
        });
    }

    #[inline]
    pub(crate) fn record_lost(&mut self, now: Instant, path: PathId, number: u64) {
        self.record(now, || {
            let data = EventData::PacketLost(PacketLost {
                header: Some(PacketId(Level::Application, path, number).build_header()),
                ..PacketLost::default()
            });
            attach_path(data, path)
        });
    }

    #[inline]
    pub(crate) fn record_metrics(&mut self, now: Instant, path: PathId, link: &Link) {
        self.record(now, || {
            let data = EventData::MetricsUpdated(MetricsUpdated {
                min_rtt: Some(link.rtt.min().as_secs_f32() * 1e3),
                smoothed_rtt: Some(link.rtt.smoothed().as_secs_f32() * 1e3),
                latest_rtt: Some(link.rtt.latest().as_secs_f32() * 1e3),
                rtt_variance: Some(link.rtt.variation().as_secs_f32() * 1e3),
                congestion_window: Some(link.congestion.window()),
                bytes_in_flight: Some(link.congestion.bytes_in_flight()),
                ..MetricsUpdated::default()
            });
            attach_path(data, path)
        });
    }

    #[inline]
    pub(crate) fn record_event(&mut self, now: Instant, event: &ConnectionEvent) {
        match event {
            ConnectionEvent::Stream(_)
            | ConnectionEvent::DatagramReceived
            | ConnectionEvent::PingAcknowledged(_) => {}
            ConnectionEvent::Path(event) => self.record(now, || describe_path_event(*event)),
            ConnectionEvent::Stalled => self.record_state(now, "trenza:connection_stalled"),
            ConnectionEvent::Resumed => self.record_state(now, "trenza:connection_resumed"),
            ConnectionEvent::Draining => self.record_state(now, "trenza:gateway_draining"),
            ConnectionEvent::Superseded => self.record_state(now, "trenza:connection_superseded"),
            ConnectionEvent::Closed(error) => self.record(now, || {
                json!(EventData::ConnectionClosed(ConnectionClosed {
                    owner: None,
                    connection_code: None,
                    application_code: None,
                    internal_code: None,
                    reason: Some(error.to_string()),
                    trigger: None,
                }))
            }),
        }
    }

    fn record_state(&mut self, now: Instant, name: &str) {
        self.record(now, || json!({ "name": name, "data": {} }));
    }

    #[inline]
    fn record(&mut self, now: Instant, describe: impl FnOnce() -> Value) {
        if let Some(recorder) = &mut self.0
            && recorder.write_event(now, describe).is_err()
        {
            self.0 = None;
        }
    }
}

impl Recorder {
    fn create(
        sink: &dyn QlogSink,
        context: &EndpointContext,
        original_id: &[u8],
    ) -> Option<Box<Self>> {
        let (side_name, vantage_type) = match context.side {
            Side::Client => ("client", VantagePointType::Client),
            Side::Server => ("server", VantagePointType::Server),
        };
        let id = qlog::HexSlice::new(original_id);
        let title = format!("{id}-{side_name}");
        let mut recorder = Box::new(Self {
            output: sink.create_trace(&format!("{title}.sqlog"))?,
            start_time: context.now,
        });
        let vantage_point = VantagePoint {
            name: Some("trenza".into()),
            ty: vantage_type,
            flow: None,
        };
        let header = QlogSeq {
            qlog_version: QLOG_VERSION.into(),
            qlog_format: "JSON-SEQ".into(),
            title: Some(title.clone()),
            description: None,
            summary: None,
            trace: TraceSeq::new(vantage_point, Some(title), None, None, None),
        };
        recorder.write_record(&json!(header)).ok()?;
        Some(recorder)
    }

    /// Not `qlog::Event`, whose `f32` time loses the order of packets within minutes.
    #[cold]
    #[inline(never)]
    fn write_event(&mut self, now: Instant, describe: impl FnOnce() -> Value) -> io::Result<()> {
        let mut event = describe();
        event["time"] = json!((now - self.start_time).as_micros() as f64 / 1e3);
        self.write_record(&event)
    }

    fn write_record(&mut self, value: &Value) -> io::Result<()> {
        let mut record = vec![RECORD_SEPARATOR];
        serde_json::to_writer(&mut record, value)?;
        record.push(b'\n');
        self.output.write_all(&record)
    }
}

impl PacketId {
    fn build_header(self) -> PacketHeader {
        let Self(level, _, number) = self;
        PacketHeader {
            packet_type: match level {
                Level::Initial => PacketType::Initial,
                Level::Handshake => PacketType::Handshake,
                Level::Application => PacketType::OneRtt,
            },
            packet_number: Some(number),
            ..PacketHeader::default()
        }
    }
}

fn build_lengths(length: usize, payload: &[u8]) -> RawInfo {
    RawInfo {
        length: Some(length as u64),
        payload_length: Some(payload.len() as u64),
        data: None,
    }
}

/// qlog 0.3 predates multipath, and allows additional fields.
fn attach_path(data: EventData, path: PathId) -> Value {
    let mut event = json!(data);
    event["data"]["path_id"] = json!(path.0);
    event
}

fn describe_packet(data: EventData, PacketId(_, path, _): PacketId, payload: &[u8]) -> Value {
    let mut event = attach_path(data, path);
    event["data"]["frames"] = frames::describe_frames(payload);
    event
}

fn describe_start(route: FourTuple) -> Value {
    json!(EventData::ConnectionStarted(ConnectionStarted {
        ip_version: Some(if route.remote.is_ipv4() { "v4" } else { "v6" }.into()),
        src_ip: route.local_ip.map(|ip| ip.to_string()).unwrap_or_default(),
        dst_ip: route.remote.ip().to_string(),
        protocol: Some("QUIC".into()),
        src_port: None,
        dst_port: Some(route.remote.port()),
        src_cid: None,
        dst_cid: None,
    }))
}

fn describe_path_event(event: PathEvent) -> Value {
    let (name, path, route) = match event {
        PathEvent::Opened { path, route } => ("trenza:path_opened", path, route),
        PathEvent::Migrated { path, route } => ("trenza:path_migrated", path, route),
        PathEvent::Closed { path, route } => ("trenza:path_closed", path, route),
    };
    json!({
        "name": name,
        "data": { "path_id": path.0, "interface": route.interface.0, "remote": route.remote },
    })
}
