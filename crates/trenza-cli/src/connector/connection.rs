//! Serves the streams of one gateway connection.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result};
use trenza::resumable::{Accepted, StreamKind};
use trenza::{Class, Connection, schedule_by_class};
use trenza_forward::service::{Origin, PlainStreams, export_states};
use trenza_wire::connector::{
    Announcement, GatewayRequest, HEARTBEAT_INTERVAL, MAX_MESSAGE_LENGTH, RelayHeader,
    WAN_CONGESTION, WatchOptions,
};
use trenza_wire::protocol::{Refusal, Request, Stream, read_message, write_message};

use super::ConnectorContext;
use super::authorization::Credential;
use super::drain::DrainStage;
use super::errors::{find_refusal, log_error};
use super::plain_receiver::PlainReceiver;
use super::streams::StreamRequest;
use crate::certificates::receive_lists;
use crate::config::{Name, Protocol};

/// Serves `connection` until it closes.
pub async fn serve(context: Arc<ConnectorContext>, connection: Connection) {
    let plain_streams = Arc::new(PlainStreams::new(&connection, &context.services));
    let has_other_classes = Arc::new(AtomicBool::new(false));
    while let Ok((send, receive)) = connection.accept_bi().await {
        let (context, plain_streams) = (Arc::clone(&context), Arc::clone(&plain_streams));
        let (stream, has_other_classes) = (Stream { send, receive }, has_other_classes.clone());
        tokio::spawn(async move {
            let result = serve_stream(context, &plain_streams, &has_other_classes, stream).await;
            if let Err(error) = result {
                log_error(&error);
            }
        });
        tokio::task::consume_budget().await;
    }
}

/// A gateway has separate connections for `realtime`, so `has_other_classes` predicts the class of a header.
async fn serve_stream(
    context: Arc<ConnectorContext>,
    plain_streams: &PlainStreams,
    has_other_classes: &AtomicBool,
    mut stream: Stream,
) -> Result<()> {
    let class = match has_other_classes.load(Relaxed) {
        true => Class::Standard,
        false => Class::Realtime,
    };
    let read_header = read_message(&mut stream.receive, MAX_MESSAGE_LENGTH);
    let header = match schedule_by_class(class, read_header).await? {
        GatewayRequest::Watch(options) => {
            return announce_services(&context, options, &mut stream).await;
        }
        GatewayRequest::Control => {
            // Only the connection that watches this connector has a control stream.
            stream.receive.connection().release_placement();
            match Box::pin(export_states(&context.services, stream)).await? {}
        }
        GatewayRequest::Revocations => {
            match Box::pin(receive_lists(&context.revocations, stream)).await? {}
        }
        GatewayRequest::Relay(header) => header,
    };
    let target = header.request.get_target();
    let class = Class::from(target.context("the request names no service")?.1);
    has_other_classes.fetch_or(class != Class::Realtime, Relaxed);
    schedule_by_class(class, serve_request(context, plain_streams, header, stream)).await
}

async fn serve_request(
    context: Arc<ConnectorContext>,
    plain_streams: &PlainStreams,
    header: RelayHeader,
    mut stream: Stream,
) -> Result<()> {
    let RelayHeader {
        certificates,
        address,
        id,
        request,
        ..
    } = header;
    let chain = certificates
        .into_iter()
        .map(|certificate| certificate.0.into());
    let credential = context.authorizer.verify_chain(chain.collect());
    let credential = credential.inspect_err(|_| stream.refuse(Refusal::Unauthorized))?;
    let (service, class) = request
        .get_target()
        .context("the request names no service")?;
    let origin = Origin {
        vehicle: Arc::clone(credential.vehicle()),
        address,
        class,
        ticket: request.get_ticket().map(Box::new),
    };
    stream.send.set_class(class.into());
    if matches!(request, Request::Session { .. })
        && *context.drain.borrow() == Some(DrainStage::Refusing)
    {
        stream.refuse(Refusal::ConnectorUnreachable);
        return Ok(());
    }
    if let Request::Outcome {
        instance,
        stream: id,
        ..
    } = request
    {
        stream.refuse(context.stop_records.find_outcome(instance, id));
        return Ok(());
    }
    if let Request::Mark { stream: id, .. } = request {
        stream.refuse((context.streams).mark_stream(&origin.vehicle.name, id));
        return Ok(());
    }
    if matches!(request, Request::Attach { .. }) {
        (context.waiting_streams)
            .wait_for_backlogs(&origin.vehicle.name, service)
            .await;
    }
    if request.is_resumable() {
        let is_long = match request {
            Request::Attach { is_long, .. } => is_long,
            _ => None,
        };
        return accept_pipe(&context, service, origin, is_long, &credential, stream).await;
    }
    let grant = credential.authorize_session(None);
    let serve = async {
        match &request {
            Request::Udp(request) => {
                plain_streams
                    .serve_udp(request, &origin, id, &mut stream)
                    .await
            }
            _ => {
                let receive = &mut PlainReceiver::new(&mut stream.receive, id);
                let service = context.services.find(service, Protocol::Tcp)?;
                service.relay_tcp(&origin, &mut stream.send, receive).await
            }
        }
    };
    let result = tokio::select! {
        biased;
        error = grant.wait_for_revocation() => Err(error),
        result = Box::pin(serve) => result,
    };
    if let Some(refusal) = find_refusal(&result) {
        stream.refuse(refusal);
    }
    result.with_context(|| format!("vehicle {}", origin.vehicle.name))
}

async fn announce_services(
    context: &ConnectorContext,
    options: WatchOptions,
    stream: &mut Stream,
) -> Result<()> {
    let _token = context.gateways.token();
    let (mut previous, mut stages) = (None, context.drain.subscribe());
    let connection = stream.receive.connection().clone();
    connection.set_default_class(Class::Realtime);
    if options.is_wan {
        connection.set_congestion_algorithm(WAN_CONGESTION);
    }
    loop {
        connection.send_datagram(Default::default())?;
        let stage = *stages.borrow_and_update();
        let announcement = Announcement {
            instance: context.instance,
            available_services: (context.services.list_available().into_iter())
                .chain(context.tunnel.as_ref().map(|_| Name::tunnel()))
                .filter(|_| stage.is_none())
                .collect(),
            liveness_port: context.liveness_port,
            stopped_instances: context.stop_records.list_instances(),
            is_stopping: stage == Some(DrainStage::Refusing),
            capacity: context.services.capacity.measure_capacity(),
        };
        if previous.as_ref() != Some(&announcement) {
            write_message(&mut stream.send, previous.insert(announcement)).await?;
        }
        tokio::select! {
            result = stream.send.finished() => return Ok(result?),
            Ok(()) = stages.changed() => {}
            () = tokio::time::sleep(HEARTBEAT_INTERVAL) => {}
        }
    }
}

/// Takes a session request or an attachment.
async fn accept_pipe(
    context: &ConnectorContext,
    service: &Name,
    origin: Origin,
    is_long: Option<bool>,
    credential: &Arc<Credential>,
    stream: Stream,
) -> Result<()> {
    let tunnel = (context.tunnel.as_ref()).filter(|_| *service == Name::tunnel());
    if let Some(tunnel) = tunnel {
        tunnel.record_certificate(credential.identity())?;
    }
    let (owner, label) = (&origin.vehicle.name, &context.instance.0);
    let acceptor = context.acceptor.with_class(origin.class.into());
    match (acceptor.accept_quic(owner, label, stream.send, stream.receive)).await? {
        Accepted::Session => {}
        Accepted::Attachment { id } => {
            let grant = credential.authorize_session(Some(id.session));
            if let Some(tunnel) = tunnel {
                tunnel.apply_grant(id.session, &grant, credential);
            }
            context.waiting_streams.start_stream(context, id);
        }
        Accepted::Stream {
            mut sender, kind, ..
        } if context.stop_records.is_stopped()
            || (kind == StreamKind::Bytes
                && tunnel.is_none()
                && (context.drain.borrow())
                    .is_some_and(|stage| !stage.accepts_connection(origin.class, is_long))) =>
        {
            sender.reset(Refusal::ConnectorStopped as u64);
        }
        Accepted::Stream {
            id,
            kind,
            sender,
            receiver,
        } => {
            let request = StreamRequest {
                service: service.clone(),
                origin,
                grant: credential.authorize_session(Some(id.session)),
                kind,
            };
            // A task of its own is smaller than the one that has read the header.
            match tunnel {
                Some(tunnel) => {
                    let claim = tunnel.apply_grant(id.session, &request.grant, credential);
                    if let Some(task) = tunnel.add_stream(&claim, request, (sender, receiver)) {
                        tokio::spawn(task);
                    }
                }
                None => (context.streams).spawn_relay(request, None, (sender, receiver)),
            }
        }
    }
    Ok(())
}
