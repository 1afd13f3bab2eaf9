//! Repeats an agent's first session request to a service's other connectors.
//!
//! A connector learns of a vehicle's restart only from that request, and the earlier process may have used any of them.
//! Invariant: the request ends no stream by itself. One ends only if its attachments have, and its client does not answer.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::{BoxFuture, join_all};
use tokio::time::timeout;
use trenza_forward::relay::TrafficCounters;
use trenza_forward::relay::stream::{ByteReceiver, confirm_stream};
use trenza_proto::resumable::{Decoder, Frame};
use trenza_wire::connector::{Certificate, RelayHeader};
use trenza_wire::protocol::{Request, Stream};

use super::connector::Connector;
use super::dialer::Traffic;

/// An agent writes the frame together with its request, so only a lost packet delays it.
const FRAME_TIMEOUT: Duration = Duration::from_secs(3);
/// A connector that is paused or cut off for this long still gets the request.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(60);

pub struct FirstRequest(RelayHeader);

impl FirstRequest {
    /// `None` unless `header` lets the gateway select the connector.
    pub fn new(header: &RelayHeader) -> Option<Box<Self>> {
        Some(Box::new(Self(clone_header(header)?)))
    }

    /// Relays the first frame from `vehicle` to `relayed`. If that is its client's first request, returns the future that
    /// repeats it to the `others`. The caller's relay finds any failure again.
    pub async fn relay_frame(
        self: Box<Self>,
        vehicle: &mut Stream,
        relayed: &mut Stream,
        others: Vec<Arc<Connector>>,
        counters: &TrafficCounters,
    ) -> Option<BoxFuture<'static, ()>> {
        if others.is_empty() {
            return None;
        }
        let (mut decoder, guard) = (Decoder::default(), vehicle.receive.create_pause_guard());
        let frame = loop {
            let chunk = timeout(FRAME_TIMEOUT, vehicle.receive.read_with(<[u8]>::to_vec)).await;
            let chunk = chunk.ok()?.ok()??;
            counters.record_received_bytes(chunk.len());
            confirm_stream(&vehicle.receive, &guard).await.ok()?;
            relayed.send.write_all(&chunk).await.ok()?;
            if let Some(frame) = decoder.take_frame(&mut &chunk[..]).ok()? {
                break frame;
            }
        };
        let Frame::SessionRequest { previous: None, .. } = frame else {
            return None;
        };
        Some(Box::pin(async move {
            let send = |each| timeout(ANSWER_TIMEOUT, self.send_request(each, &frame));
            join_all(others.iter().map(send)).await;
        }))
    }

    /// The session that `connector` issues is never used.
    async fn send_request(&self, connector: &Arc<Connector>, frame: &Frame) -> Result<()> {
        let header = clone_header(&self.0).context("the request is for no session")?;
        let (mut stream, mut bytes) = (
            connector.open_stream(header, Traffic::Resumable).await?,
            Vec::new(),
        );
        frame.encode(&mut bytes);
        stream.send.write_all(&bytes).await?;
        stream.receive.read(&mut [0]).await?;
        Ok(())
    }
}

/// `None` unless `header` has a session request without an index.
fn clone_header(header: &RelayHeader) -> Option<RelayHeader> {
    let Request::Session {
        service,
        class,
        index: None,
    } = &header.request
    else {
        return None;
    };
    Some(RelayHeader {
        certificates: Vec::from_iter(
            header
                .certificates
                .iter()
                .map(|each| Certificate(each.0.clone())),
        ),
        request: Request::Session {
            service: service.clone(),
            class: *class,
            index: None,
        },
        ..*header
    })
}
