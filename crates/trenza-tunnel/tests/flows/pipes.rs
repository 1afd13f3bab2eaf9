//! The QUIC streams of a simulated network with one gateway, as the pipes of resumable streams.

use trenza_proto::resumable::{HopStatus, PipeError, Pipes, RouteId};
use trenza_proto::{Class, ConnectionRef, Direction, ReadError, StreamId, WriteError};

use crate::network::{Network, Pair};

/// The class selects the connection.
#[derive(Clone, Copy)]
pub struct Pipe {
    pub is_client: bool,
    pub class: Class,
    pub id: StreamId,
}

pub struct NetworkPipes {
    pub network: Network,
    /// A connection for each class, whose index is its [`RouteId`].
    pub pairs: [Pair; 4],
}

impl NetworkPipes {
    pub fn borrow_connection(&mut self, is_client: bool, class: Class) -> ConnectionRef<'_> {
        let pair = self.pairs[class.index()];
        match is_client {
            true => self.network.borrow_client(pair.client),
            false => self.network.borrow_server(pair.server),
        }
    }
}

impl Pipes<Pipe> for NetworkPipes {
    fn read(&mut self, pipe: &mut Pipe, buffer: &mut [u8]) -> Result<usize, PipeError> {
        match (self.borrow_connection(pipe.is_client, pipe.class)).read(pipe.id, buffer) {
            Err(ReadError::Blocked) => Ok(0),
            result => result.ok().flatten().ok_or(PipeError::Closed),
        }
    }

    fn write(&mut self, pipe: &mut Pipe, data: &[u8]) -> Result<usize, PipeError> {
        match (self.borrow_connection(pipe.is_client, pipe.class)).write(pipe.id, data) {
            Err(WriteError::Blocked) => Ok(0),
            result => result.or(Err(PipeError::Closed)),
        }
    }

    fn close(&mut self, pipe: Pipe) {
        let mut connection = self.borrow_connection(pipe.is_client, pipe.class);
        connection.reset(pipe.id, 0);
        connection.stop(pipe.id, 0);
    }

    fn get_hop_status(&mut self, pipe: &Pipe) -> Option<HopStatus> {
        let connection = self.borrow_connection(pipe.is_client, pipe.class);
        connection.hop_status(pipe.id).filter(|_| pipe.is_client)
    }

    fn open(&mut self, route: RouteId) -> Option<Pipe> {
        let (is_client, class) = (true, Class::ALL[route.0 as usize]);
        let id =
            (self.borrow_connection(is_client, class)).open_stream(Direction::Bidirectional)?;
        Some(Pipe {
            is_client,
            class,
            id,
        })
    }
}
