//! The pipes of attachments, on tokio's I/O traits.

use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::sync::watch;
use trenza_proto::resumable::{
    CODE_PEER_GONE, CODE_PEER_UNREACHABLE, Decoder, Frame, HopStatus, PipeError, Pipes, RouteId,
    Routes, STREAM_RESET_CODES,
};

use super::confirmation::ConfirmedStream;
use super::wake_filter::WakeFilter;
use crate::worker::Worker;
use crate::{Class, Connection, ReadError, RecvStream, SendStream, StreamId, WriteError};

trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Duplex for T {}

/// Dropping it aborts both directions.
pub(super) struct Pipe {
    duplex: Box<dyn Duplex>,
    /// The next byte of input, if it has been read already.
    peeked_byte: Option<u8>,
    quic_stream: Option<(Connection, StreamId)>,
    /// Whether `quic_stream` is a client's. At the other end, the first hop does not reach the vehicle's links.
    has_hop: bool,
    /// The worker of a QUIC stream, which detects pauses.
    pub worker: Option<Arc<Worker>>,
}

impl Pipe {
    pub fn new(
        send: impl AsyncWrite + Send + Unpin + 'static,
        receive: impl AsyncRead + Send + Unpin + 'static,
    ) -> Self {
        Self {
            duplex: Box::new(tokio::io::join(receive, send)),
            peeked_byte: None,
            quic_stream: None,
            has_hop: false,
            worker: None,
        }
    }

    /// A pipe that is not read after a pause until its connection's peer has answered.
    pub fn with_confirmation(send: SendStream, receive: RecvStream) -> Self {
        Self {
            quic_stream: Some((receive.connection().clone(), send.id())),
            worker: Some(Arc::clone(&receive.connection().0.worker)),
            ..Self::new(send, WakeFilter::new(ConfirmedStream::new(receive)))
        }
    }

    pub fn with_hop(send: SendStream, receive: RecvStream) -> Self {
        Self {
            has_hop: true,
            ..Self::with_confirmation(send, receive)
        }
    }

    /// Reads one frame, and no byte after it.
    pub async fn read_frame(&mut self) -> io::Result<Frame> {
        let mut decoder = Decoder::default();
        loop {
            let byte = self.duplex.read_u8().await?;
            let result = decoder.take_frame(&mut &[byte][..]);
            if let Some(frame) =
                result.map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?
            {
                return Ok(frame);
            }
        }
    }

    /// Waits for the next frame's type, and leaves it for the stream to read.
    pub async fn peek_frame_type(&mut self) -> io::Result<u8> {
        Ok(*self.peeked_byte.insert(self.duplex.read_u8().await?))
    }

    pub async fn write_frame(&mut self, prefix: &[u8], frame: &Frame) -> io::Result<()> {
        let mut bytes = prefix.to_vec();
        frame.encode(&mut bytes);
        self.duplex.write_all(&bytes).await
    }

    /// Discards input until the peer ends the pipe.
    pub async fn wait_until_closed(&mut self) {
        let mut buffer = [0; 256];
        while let Ok(1..) = self.duplex.read(&mut buffer).await {}
    }
}

/// The code with which the peer reset or stopped a QUIC stream.
pub(super) fn get_reset_code(error: &io::Error) -> Option<u64> {
    let cause = error.get_ref()?;
    match (cause.downcast_ref(), cause.downcast_ref()) {
        (Some(ReadError::Reset(code)), _) | (_, Some(WriteError::Stopped(code))) => Some(*code),
        _ => None,
    }
}

/// The connections on which a client's streams open pipes.
#[derive(Clone, Default)]
pub(super) struct Connections {
    pub primary: Option<Connection>,
    pub standby: Option<Connection>,
    pub class: Class,
    pub credit_group: u16,
    /// Gets the ID of a connection whose gateway does not reach the accepting process.
    pub unreachable: Option<watch::Sender<Option<u64>>>,
}

impl Connections {
    pub fn get_routes(&self) -> Routes {
        let get_route = |connection: &Connection| RouteId(connection.id());
        let primary = self.primary.as_ref();
        let is_independent = |standby: &&Connection| {
            primary.is_none_or(|primary| primary.gateway() != standby.gateway())
        };
        Routes {
            primary: primary.map(get_route),
            standby: self.standby.as_ref().filter(is_independent).map(get_route),
        }
    }

    /// The class that most of the connections can send. Their own class wins a tie.
    pub fn select_usable_class(&self) -> Class {
        let rank_class = |class: &Class| {
            let usable = (self.primary.iter().chain(&self.standby))
                .filter(|each| !each.is_stalled() && each.rate_estimate(*class) > 0);
            (usable.count(), *class == self.class)
        };
        (Class::ALL.into_iter().max_by_key(rank_class)).unwrap_or(self.class)
    }

    fn find_worker(&self) -> Option<&Worker> {
        Some(&self.primary.as_ref().or(self.standby.as_ref())?.0.worker)
    }

    fn find_connection(&self, route: RouteId) -> Option<&Connection> {
        self.primary
            .iter()
            .chain(&self.standby)
            .find(|connection| connection.id() == route.0)
    }
}

/// The pipes during one call into the state machine. They wake the stream's task.
pub(super) struct TaskPipes<'a> {
    pub context: Context<'a>,
    pub connections: &'a Connections,
    /// Whether a pipe was opened, which has no registered waker until it has been read.
    pub has_opened: bool,
}

impl Pipes<Pipe> for TaskPipes<'_> {
    fn read(&mut self, pipe: &mut Pipe, buffer: &mut [u8]) -> Result<usize, PipeError> {
        if let Some(byte) = pipe.peeked_byte.take() {
            buffer[0] = byte;
            return Ok(1);
        }
        let mut buffer = ReadBuf::new(buffer);
        let poll = Pin::new(&mut pipe.duplex).poll_read(&mut self.context, &mut buffer);
        convert_poll(poll.map_ok(|()| buffer.filled().len()))
    }

    fn write(&mut self, pipe: &mut Pipe, data: &[u8]) -> Result<usize, PipeError> {
        convert_poll(Pin::new(&mut pipe.duplex).poll_write(&mut self.context, data))
    }

    fn close(&mut self, _pipe: Pipe) {}

    fn close_for_reset(&mut self, pipe: Pipe, code: u64) {
        let code = STREAM_RESET_CODES.start.saturating_add(code);
        if let Some((connection, id)) = &pipe.quic_stream
            && STREAM_RESET_CODES.contains(&code)
        {
            connection.update(|connection, _| {
                connection.reset(*id, code);
                connection.stop(*id, code);
            });
        }
    }

    fn get_hop_status(&mut self, pipe: &Pipe) -> Option<HopStatus> {
        let (connection, id) = pipe.quic_stream.as_ref().filter(|_| pipe.has_hop)?;
        connection.inspect(|connection, _| connection.hop_status(*id))
    }

    fn open(&mut self, route: RouteId) -> Option<Pipe> {
        let connection = self.connections.find_connection(route)?;
        let Poll::Ready(Ok((mut send, receive))) =
            pin!(connection.open_bi()).poll(&mut self.context)
        else {
            return None;
        };
        send.set_class(self.connections.class);
        send.set_credit_group(self.connections.credit_group);
        self.has_opened = true;
        Some(Pipe::with_hop(send, receive))
    }

    fn replace_standby(&mut self) {
        if let Some(worker) = self.connections.find_worker() {
            worker.update(|state, now| state.endpoint.replace_standby(now));
        }
    }

    fn replace_refusing_standby(&mut self) -> bool {
        self.connections.find_worker().is_some_and(|worker| {
            worker.update(|state, now| state.endpoint.replace_refusing_standby(now))
        })
    }

    fn replace_route(&mut self, route: RouteId) {
        if let Some(unreachable) = &self.connections.unreachable {
            unreachable.send_replace(Some(route.0));
        }
    }

    fn keep_standby(&mut self) {
        if let Some(worker) = self.connections.find_worker() {
            worker.update(|state, now| state.endpoint.keep_standby(now));
        }
    }

    fn demote_gateway(&mut self, route: RouteId) {
        if let Some(Connection(shared)) = self.connections.find_connection(route) {
            (shared.worker).update(|state, now| state.endpoint.demote_gateway(now, shared.handle));
        }
    }

    fn waker(&self) -> &Waker {
        self.context.waker()
    }

    fn is_stalled(&mut self, route: RouteId) -> bool {
        self.connections
            .find_connection(route)
            .is_some_and(Connection::is_stalled)
    }

    fn is_route_closed(&mut self, route: RouteId) -> bool {
        (self.connections.find_connection(route)).is_none_or(|each| each.close_reason().is_some())
    }

    fn is_class_barred(&mut self) -> bool {
        self.connections.select_usable_class() != self.connections.class
    }

    fn set_substitute_class(&mut self, pipe: &Pipe, is_substituted: bool) {
        let class = match is_substituted {
            true => self.connections.select_usable_class(),
            false => self.connections.class,
        };
        if let Some((connection, id)) = &pipe.quic_stream {
            connection.update(|connection, _| connection.set_stream_class(*id, class));
        }
    }
}

fn convert_poll(poll: Poll<io::Result<usize>>) -> Result<usize, PipeError> {
    match poll {
        Poll::Pending => Ok(0),
        Poll::Ready(Ok(length @ 1..)) => Ok(length),
        Poll::Ready(Err(error)) => Err(match get_reset_code(&error) {
            Some(CODE_PEER_GONE) => PipeError::PeerGone,
            Some(CODE_PEER_UNREACHABLE) => PipeError::PeerUnreachable,
            Some(code) if STREAM_RESET_CODES.contains(&code) => {
                PipeError::StreamReset(code - STREAM_RESET_CODES.start)
            }
            Some(code @ 1..) => PipeError::Refused(code),
            _ => PipeError::Closed,
        }),
        Poll::Ready(Ok(0)) => Err(PipeError::Closed),
    }
}
