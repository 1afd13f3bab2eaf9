//! Serves the streams of one gateway connection.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, stream};
use tracing::{debug, warn};
use trenza::resumable::{Accepted, Expiry, Receiver, Sender, StreamKind};
use trenza::{Class, Connection};
use trenza_forward::relay::udp::{EarlyInput, FlowSocket, ResumableFlow, read_clock};
use trenza_forward::service::{Origin, PlainStreams, Service};
use trenza_wire::connector::{
    Announcement, GatewayRequest, HEARTBEAT_INTERVAL, MAX_MESSAGE_LENGTH, RelayHeader,
};
use trenza_wire::protocol::{Refusal, Request, Stream, read_message, write_message};

use super::ConnectorContext;
use super::authorization::{Credential, Grant};
use super::plain_receiver::PlainReceiver;
use super::tunnel::Tunnel;
use crate::config::{ClassName, Name, Protocol};

/// Serves `connection` until it closes.
pub async fn serve(context: Arc<ConnectorContext>, connection: Connection) {
    let plain_streams = Arc::new(PlainStreams::new(&connection, &context.services));
    while let Ok((send, receive)) = connection.accept_bi().await {
        let (context, plain_streams) = (Arc::clone(&context), Arc::clone(&plain_streams));
        tokio::spawn(async move {
            if let Err(error) =
                serve_stream(context, &plain_streams, Stream { send, receive }).await
            {
                log_error(&error);
            }
        });
        tokio::task::consume_budget().await;
    }
}

async fn serve_stream(
    context: Arc<ConnectorContext>,
    plain_streams: &PlainStreams,
    mut stream: Stream,
) -> Result<()> {
    let RelayHeader {
        certificates,
        address,
        id,
        request,
        confirms_vehicle,
    } = match read_message(&mut stream.receive, MAX_MESSAGE_LENGTH).await? {
        GatewayRequest::Watch => return announce_services(&context, &mut stream).await,
        GatewayRequest::Control => {
            match Box::pin(
                context
                    .services
                    .notices
                    .states
                    .export_states(&context.services, stream),
            )
            .await? {}
        }
        GatewayRequest::Relay(header) => header,
    };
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
    };
    stream.send.set_class(class.into());
    if request.is_resumable() {
        let request = ResumableRequest {
            context,
            service: service.clone(),
            class,
            origin,
        };
        return request.accept_pipe(&credential, stream).await;
    }
    let grant = credential.authorize_session(None);
    let serve = async {
        match &request {
            Request::Udp(request) => {
                plain_streams
                    .serve_udp(request, &origin, id, &mut stream)
                    .await
            }
            _ if confirms_vehicle => {
                let receive = &mut PlainReceiver::new(&mut stream.receive);
                let service = context.services.find(service, Protocol::Tcp)?;
                service.relay_tcp(&origin, &mut stream.send, receive).await
            }
            _ => plain_streams.serve_tcp(service, &origin, &mut stream).await,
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

async fn announce_services(context: &ConnectorContext, stream: &mut Stream) -> Result<()> {
    let _token = context.gateways.token();
    let mut previous = None;
    let connection = stream.receive.connection().clone();
    connection.set_default_class(Class::Realtime);
    let _notices = (context.services.notices).subscribe_connection(None, &connection);
    loop {
        connection.send_datagram(Default::default())?;
        let announcement = Announcement {
            instance: context.instance,
            available_services: (context.services.list_available().into_iter())
                .chain(context.tunnel.as_ref().map(|_| Name::tunnel()))
                .collect(),
        };
        if previous.as_ref() != Some(&announcement) {
            write_message(&mut stream.send, previous.insert(announcement)).await?;
        }
        tokio::select! {
            result = stream.send.finished() => return Ok(result?),
            () = tokio::time::sleep(HEARTBEAT_INTERVAL) => {}
        }
    }
}

/// A session request or an attachment.
struct ResumableRequest {
    context: Arc<ConnectorContext>,
    service: Name,
    class: ClassName,
    origin: Origin,
}

impl ResumableRequest {
    fn find_tunnel(&self) -> Option<&Tunnel> {
        (self.context.tunnel.as_deref()).filter(|_| self.service == Name::tunnel())
    }

    async fn accept_pipe(self, credential: &Arc<Credential>, stream: Stream) -> Result<()> {
        if let Some(tunnel) = self.find_tunnel() {
            tunnel.record_certificate(credential.identity())?;
        }
        let (owner, label) = (&self.origin.vehicle.name, &self.context.instance.0);
        match self
            .context
            .acceptor
            .with_class(self.class.into())
            .accept_quic(owner, label, stream.send, stream.receive)
            .await?
        {
            Accepted::Session => {}
            Accepted::Attachment { id } => drop(credential.authorize_session(Some(id.session))),
            Accepted::Stream {
                id,
                kind,
                sender,
                receiver,
            } => {
                let grant = credential.authorize_session(Some(id.session));
                // A task of its own is smaller than the one that has read the header.
                let task = self.serve_stream(Arc::clone(&grant), kind, sender, receiver);
                tokio::spawn(grant.poll_budget.limit_future(task));
            }
        }
        Ok(())
    }

    async fn serve_stream(
        self,
        grant: Arc<Grant>,
        kind: StreamKind,
        mut sender: Sender,
        mut receiver: Receiver,
    ) {
        if let Some(tunnel) = self.find_tunnel() {
            let (name, class) = (&self.origin.vehicle.name, self.class.into());
            return tokio::select! {
                biased;
                _ = grant.wait_for_revocation() => {}
                () = Box::pin(tunnel.serve_stream(name, class, kind, (sender, receiver))) => {}
            };
        }
        let result = tokio::select! {
            biased;
            error = grant.wait_for_revocation() => Err(error),
            result = self.relay_stream(kind, &mut sender, &mut receiver) => result,
        };
        if let Some(refusal) = find_refusal(&result) {
            sender.reset(refusal as u64);
        }
        if let Err(error) = result {
            log_error(&error.context(format!("vehicle {}", self.origin.vehicle.name)));
        }
    }

    async fn relay_stream(
        &self,
        kind: StreamKind,
        sender: &mut Sender,
        receiver: &mut Receiver,
    ) -> Result<()> {
        let find_service = |protocol| self.context.services.find(&self.service, protocol);
        match kind {
            StreamKind::Bytes => {
                find_service(Protocol::Tcp)?
                    .relay_tcp(&self.origin, sender, receiver)
                    .await
            }
            // Boxed to keep the task of a TCP connection small.
            StreamKind::Datagrams(expiry) => {
                Box::pin(self.relay_udp(&find_service(Protocol::Udp)?, expiry, sender, receiver))
                    .await
            }
            StreamKind::Distributed => bail!(Refusal::InvalidRequest),
        }
    }

    async fn relay_udp(
        &self,
        service: &Arc<Service>,
        expiry: Expiry,
        sender: &mut Sender,
        receiver: &mut Receiver,
    ) -> Result<()> {
        let _permit = self.origin.vehicle.reserve_socket(self.class)?;
        let record = service.counters.start_record();
        let (mut early_input, guard) = (EarlyInput::default(), receiver.create_pause_guard());
        let open = Box::pin(service.connect_udp(&self.origin));
        let socket = Arc::new(early_input.read_during(open, receiver, guard).await?);
        let flow = ResumableFlow {
            socket: &FlowSocket::Service(Arc::clone(&socket)),
            class: self.class,
            expiry,
            counters: &service.counters,
            is_active: &AtomicBool::default(),
        };
        let replies = stream::repeat(()).then(|()| async {
            (
                socket.receive(expiry.deadline, &service.counters).await,
                read_clock(),
            )
        });
        tokio::select! {
            biased;
            result = flow.relay(replies, sender, receiver, early_input) => result?,
            error = socket.wait_for_refusal() => return Err(error),
            never = service.monitor_udp_flow(&self.origin.vehicle, self.class, &socket) => match never {},
        }
        record.finish(sender.finish().map_err(Into::into))
    }
}

fn find_refusal(result: &Result<()>) -> Option<Refusal> {
    result.as_ref().err()?.downcast_ref().copied()
}

fn log_error(error: &anyhow::Error) {
    match error.is::<Refusal>() {
        true => warn!(error = format!("{error:#}"), "stream refused"),
        false => debug!(error = format!("{error:#}"), "stream aborted"),
    }
}
