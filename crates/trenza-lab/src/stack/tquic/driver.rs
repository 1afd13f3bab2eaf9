//! An event loop for a tquic endpoint with one connection. tquic's types are not `Send`, so the loop
//! has its own thread, and each stream reaches the application through an in-memory pipe.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::{Buf, Bytes};
use tokio::io::{AsyncRead, AsyncWrite, DuplexStream, ReadBuf};
use tokio::net::UdpSocket;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tquic::{
    Config, Connection, Endpoint, PacketInfo, PacketSendHandler, Shutdown, TransportHandler,
};
use trenza_proto::Class;

use super::{PIPE_BYTES, SERVER_NAME, StreamHandler};

pub struct OpenRequest {
    pub class: Class,
    pub deadline: Option<Instant>,
    pub pipe: DuplexStream,
}

pub enum Role {
    Server(StreamHandler),
    Client {
        server: SocketAddr,
        connected: Option<oneshot::Sender<()>>,
    },
}

/// Runs an endpoint until the returned sender is dropped.
pub fn spawn_driver(
    build_config: impl FnOnce() -> Result<Config> + Send + 'static,
    sockets: Vec<std::net::UdpSocket>,
    role: Role,
) -> mpsc::UnboundedSender<OpenRequest> {
    let (sender, requests) = mpsc::unbounded_channel();
    let runtime = Handle::current();
    std::thread::spawn(move || {
        let run = async {
            Driver::new(build_config()?, sockets, role, requests)?
                .run()
                .await
        };
        if let Err(error) = runtime.block_on(run) {
            eprintln!("tquic endpoint stopped: {error:#}");
        }
    });
    sender
}

struct Sockets(Vec<(SocketAddr, UdpSocket)>);

impl PacketSendHandler for Sockets {
    fn on_packets_send(&self, packets: &[(Vec<u8>, PacketInfo)]) -> tquic::Result<usize> {
        let is_sent = |(packet, info): &&(Vec<u8>, PacketInfo)| {
            let mut sockets = self.0.iter().filter(|(address, _)| *address == info.src);
            sockets.all(|(_, socket)| socket.try_send_to(packet, info.dst).is_ok())
        };
        Ok(packets.iter().take_while(is_sent).count())
    }
}

enum Event {
    Established(u64),
    StreamCreated(u64),
    StreamClosed(u64),
}

struct EventQueue(Rc<RefCell<Vec<Event>>>);

impl TransportHandler for EventQueue {
    fn on_conn_established(&mut self, connection: &mut Connection) {
        self.0
            .borrow_mut()
            .extend(connection.index().map(Event::Established));
    }
    fn on_stream_created(&mut self, _: &mut Connection, id: u64) {
        self.0.borrow_mut().push(Event::StreamCreated(id));
    }
    fn on_stream_closed(&mut self, _: &mut Connection, id: u64) {
        self.0.borrow_mut().push(Event::StreamClosed(id));
    }
    fn on_conn_created(&mut self, _: &mut Connection) {}
    fn on_conn_closed(&mut self, _: &mut Connection) {}
    fn on_stream_readable(&mut self, _: &mut Connection, _: u64) {}
    fn on_stream_writable(&mut self, _: &mut Connection, _: u64) {}
    fn on_new_token(&mut self, _: &mut Connection, _: Vec<u8>) {}
}

struct Driver {
    endpoint: Endpoint,
    sockets: Rc<Sockets>,
    events: Rc<RefCell<Vec<Event>>>,
    role: Role,
    requests: mpsc::UnboundedReceiver<OpenRequest>,
    connection_index: Option<u64>,
    bridges: BTreeMap<u64, Bridge>,
    buffer: Vec<u8>,
}

impl Driver {
    fn new(
        config: Config,
        sockets: Vec<std::net::UdpSocket>,
        role: Role,
        requests: mpsc::UnboundedReceiver<OpenRequest>,
    ) -> Result<Self> {
        let register_socket = |socket: std::net::UdpSocket| {
            socket.set_nonblocking(true)?;
            socket2::SockRef::from(&socket).set_recv_buffer_size(4 << 20)?;
            Ok((socket.local_addr()?, UdpSocket::from_std(socket)?))
        };
        let sockets = Rc::new(Sockets(
            sockets
                .into_iter()
                .map(register_socket)
                .collect::<Result<_>>()?,
        ));
        let events = Rc::new(RefCell::new(Vec::new()));
        let is_server = matches!(role, Role::Server(_));
        let handler = Box::new(EventQueue(events.clone()));
        let mut endpoint = Endpoint::new(Box::new(config), is_server, handler, sockets.clone());
        if let Role::Client { server, .. } = role {
            endpoint.connect(sockets.0[0].0, server, Some(SERVER_NAME), None, None, None)?;
        }
        Ok(Self {
            endpoint,
            sockets,
            events,
            role,
            requests,
            connection_index: None,
            bridges: BTreeMap::new(),
            buffer: vec![0; PIPE_BYTES],
        })
    }

    async fn run(mut self) -> Result<()> {
        let mut timer = pin!(tokio::time::sleep(Duration::ZERO));
        poll_fn(|context| {
            if self.requests.is_closed() {
                return Poll::Ready(Ok(()));
            }
            self.receive_datagrams(context);
            self.endpoint.on_timeout(Instant::now());
            self.endpoint.process_connections()?;
            self.handle_events()?;
            self.serve_application(context);
            self.endpoint.process_connections()?;
            let timeout = self.endpoint.timeout().unwrap_or(Duration::from_secs(1));
            timer.as_mut().reset((Instant::now() + timeout).into());
            if timer.as_mut().poll(context).is_ready() || !self.events.borrow().is_empty() {
                context.waker().wake_by_ref();
            }
            Poll::Pending
        })
        .await
    }

    fn receive_datagrams(&mut self, context: &mut Context<'_>) {
        for &(dst, ref socket) in &self.sockets.0 {
            let mut buffer = ReadBuf::new(&mut self.buffer);
            while let Poll::Ready(Ok(src)) = socket.poll_recv_from(context, &mut buffer) {
                let info = PacketInfo {
                    src,
                    dst,
                    time: Instant::now(),
                };
                // An error means that tquic discarded this datagram.
                self.endpoint.recv(buffer.filled_mut(), &info).ok();
                buffer.clear();
            }
        }
    }

    fn handle_events(&mut self) -> Result<()> {
        for event in self.events.take() {
            match (event, &mut self.role) {
                (Event::Established(index), role) => {
                    self.connection_index = Some(index);
                    if let (Role::Client { server, connected }, Some(connection)) =
                        (role, self.endpoint.conn_get_mut(index))
                    {
                        for (address, _) in &self.sockets.0[1..] {
                            connection.add_path(*address, *server)?;
                        }
                        connected.take().map(|sender| sender.send(()));
                    }
                }
                (Event::StreamCreated(id), Role::Server(handler)) => {
                    let (application_end, pipe) = tokio::io::duplex(PIPE_BYTES);
                    handler(Box::new(application_end));
                    self.bridges.insert(id, Bridge::new(pipe, None));
                }
                (Event::StreamCreated(_), Role::Client { .. }) => {}
                (Event::StreamClosed(id), _) => drop(self.bridges.remove(&id)),
            }
        }
        Ok(())
    }

    fn serve_application(&mut self, context: &mut Context<'_>) {
        let Some(connection) = self
            .connection_index
            .and_then(|index| self.endpoint.conn_get_mut(index))
        else {
            return self.bridges.clear();
        };
        while let Poll::Ready(Some(request)) = self.requests.poll_recv(context) {
            if let Ok(id) = connection.stream_bidi_new(request.class.index() as u8, false) {
                self.bridges
                    .insert(id, Bridge::new(request.pipe, request.deadline));
            }
        }
        for (&id, bridge) in &mut self.bridges {
            bridge.copy_to_stream(context, connection, id, &mut self.buffer);
            bridge.copy_from_stream(context, connection, id, &mut self.buffer);
        }
    }
}

/// Copies between a tquic stream and the application's pipe.
struct Bridge {
    pipe: DuplexStream,
    deadline: Option<Instant>,
    outgoing: Bytes,
    incoming: Bytes,
    is_send_closed: bool,
    is_receive_closed: bool,
}

impl Bridge {
    fn new(pipe: DuplexStream, deadline: Option<Instant>) -> Self {
        Self {
            pipe,
            deadline,
            outgoing: Bytes::new(),
            incoming: Bytes::new(),
            is_send_closed: false,
            is_receive_closed: false,
        }
    }

    fn copy_to_stream(
        &mut self,
        context: &mut Context<'_>,
        connection: &mut Connection,
        id: u64,
        buffer: &mut [u8],
    ) {
        if self
            .deadline
            .take_if(|deadline| *deadline <= Instant::now())
            .is_some()
        {
            connection.stream_shutdown(id, Shutdown::Write, 0).ok();
            self.is_send_closed = true;
        }
        while !self.is_send_closed {
            if self.outgoing.is_empty() {
                let mut buffer = ReadBuf::new(buffer);
                if Pin::new(&mut self.pipe)
                    .poll_read(context, &mut buffer)
                    .is_pending()
                {
                    return;
                }
                self.outgoing = Bytes::copy_from_slice(buffer.filled());
                self.is_send_closed = self.outgoing.is_empty();
            }
            match connection.stream_write(id, self.outgoing.clone(), self.is_send_closed) {
                Ok(length) if length > 0 => self.outgoing.advance(length),
                _ => return,
            }
        }
    }

    fn copy_from_stream(
        &mut self,
        context: &mut Context<'_>,
        connection: &mut Connection,
        id: u64,
        buffer: &mut [u8],
    ) {
        loop {
            while !self.incoming.is_empty() {
                match Pin::new(&mut self.pipe).poll_write(context, &self.incoming) {
                    Poll::Ready(Ok(length)) => self.incoming.advance(length),
                    Poll::Ready(Err(_)) => self.incoming.clear(),
                    Poll::Pending => return,
                }
            }
            if self.is_receive_closed {
                _ = Pin::new(&mut self.pipe).poll_shutdown(context);
                return;
            }
            if !connection.stream_readable(id) {
                return;
            }
            match connection.stream_read(id, buffer) {
                Ok((length, is_finished)) => {
                    self.incoming = Bytes::copy_from_slice(&buffer[..length]);
                    self.is_receive_closed = is_finished;
                }
                Err(tquic::Error::Done) => return,
                Err(_) => self.is_receive_closed = true,
            }
        }
    }
}
