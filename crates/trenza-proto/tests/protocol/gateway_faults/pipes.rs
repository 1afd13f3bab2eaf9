//! The QUIC streams of a [`Network`] as the pipes of a resumable stream.

use trenza_proto::resumable::{HopStatus, PipeError, Pipes, RouteId};
use trenza_proto::{
    Class, ConnectionHandle, ConnectionRef, Direction, ReadError, StreamId, WriteError,
};

use crate::network::{Network, ServerHandle};

const MAX_RELAY_BACKLOG: usize = 256 << 10;

pub enum Pipe {
    Client(ConnectionHandle, StreamId),
    /// With the bytes that the node has not relayed yet.
    Server(ServerHandle, StreamId, Vec<u8>),
}

/// The gateways relay to the accepting end without delay, so it uses their streams directly.
pub struct NetworkPipes {
    pub network: Network,
    pub class: Class,
    /// Indexed by [`RouteId`].
    pub connections: Vec<ConnectionHandle>,
    /// These nodes acknowledge the vehicle's packets, but do not reach the accepting end.
    pub isolated_nodes: Vec<usize>,
    /// These nodes refuse each attachment, because they do not reach the accepting end.
    pub refusing_nodes: Vec<usize>,
    pub refusal: PipeError,
}

impl NetworkPipes {
    /// `Ok(None)` while the pipe's node relays nothing.
    fn borrow_stream(
        &mut self,
        pipe: &Pipe,
    ) -> Result<Option<(ConnectionRef<'_>, StreamId)>, PipeError> {
        let now = self.network.instant();
        let (endpoint, handle, id) = match *pipe {
            Pipe::Client(handle, id) => (&mut self.network.client, handle, id),
            Pipe::Server(server, id, _) => {
                let node = &mut self.network.nodes[server.node];
                let is_isolated = self.isolated_nodes.contains(&server.node);
                if is_isolated || node.is_paused || node.workers.is_empty() {
                    return Ok(None);
                }
                (&mut node.workers[server.worker], server.handle, id)
            }
        };
        let connection = endpoint.connection(now, handle).ok_or(PipeError::Closed)?;
        Ok(Some((connection, id)))
    }

    fn write_stream(&mut self, pipe: &Pipe, data: &[u8]) -> Result<usize, PipeError> {
        let Some((mut connection, id)) = self.borrow_stream(pipe)? else {
            return Ok(0);
        };
        match connection.write(id, data) {
            Ok(length) => Ok(length),
            Err(WriteError::Blocked) => Ok(0),
            Err(_) => Err(PipeError::Closed),
        }
    }

    fn flush_backlog(&mut self, pipe: &mut Pipe) -> Result<(), PipeError> {
        if let Pipe::Server(server, id, backlog) = pipe
            && !backlog.is_empty()
        {
            let length = self.write_stream(&Pipe::Server(*server, *id, Vec::new()), backlog)?;
            backlog.drain(..length);
        }
        Ok(())
    }
}

impl Pipes<Pipe> for NetworkPipes {
    fn read(&mut self, pipe: &mut Pipe, buffer: &mut [u8]) -> Result<usize, PipeError> {
        if let Pipe::Client(handle, _) = *pipe
            && let Some(node) = self.network.borrow_client(handle).gateway_index()
            && self.refusing_nodes.contains(&node)
        {
            return Err(self.refusal);
        }
        self.flush_backlog(pipe)?;
        let Some((mut connection, id)) = self.borrow_stream(pipe)? else {
            return Ok(0);
        };
        match connection.read(id, buffer) {
            Ok(Some(length)) => Ok(length),
            Err(ReadError::Blocked) => Ok(0),
            _ => Err(PipeError::Closed),
        }
    }

    fn write(&mut self, pipe: &mut Pipe, data: &[u8]) -> Result<usize, PipeError> {
        let Pipe::Server(_, _, backlog) = pipe else {
            return self.write_stream(pipe, data);
        };
        let length = data.len().min(MAX_RELAY_BACKLOG - backlog.len());
        backlog.extend_from_slice(&data[..length]);
        self.flush_backlog(pipe)?;
        Ok(length)
    }

    fn close(&mut self, pipe: Pipe) {
        if let Ok(Some((mut connection, id))) = self.borrow_stream(&pipe) {
            connection.reset(id, 0);
            connection.stop(id, 0);
        }
    }

    fn get_hop_status(&mut self, pipe: &Pipe) -> Option<HopStatus> {
        let Pipe::Client(handle, id) = *pipe else {
            return None;
        };
        self.network.borrow_client(handle).hop_status(id)
    }

    fn replace_standby(&mut self) {
        self.network.client.replace_standby(self.network.instant());
    }

    fn replace_refusing_standby(&mut self) -> bool {
        (self.network.client).replace_refusing_standby(self.network.instant())
    }

    fn demote_gateway(&mut self, route: RouteId) {
        let handle = self.connections[route.0 as usize];
        (self.network.client).demote_gateway(self.network.instant(), handle);
    }

    fn open(&mut self, route: RouteId) -> Option<Pipe> {
        let handle = self.connections[route.0 as usize];
        let mut connection = self.network.borrow_client(handle);
        let id = connection.open_stream(Direction::Bidirectional)?;
        connection.set_stream_class(id, self.class);
        Some(Pipe::Client(handle, id))
    }
}
