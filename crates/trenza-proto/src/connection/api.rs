//! What an application can do with a connection.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use super::Connection;
use crate::context::EndpointContext;
use crate::control::Control;
use crate::path::PathState;
use crate::scheduler::{PAYLOAD_PERCENT, Ranking, compute_repair_share};
use crate::{
    Class, CongestionAlgorithm, ConnectionError, ConnectionStats, Direction, Instant, PathStats,
    PeerIdentity, ReadError, RealtimeStatus, SendDatagramError, StreamId, WriteError,
};

/// Unsent data covers this long beyond the RTTs, so that a late application task leaves no link idle.
const SEND_WINDOW_MARGIN: Duration = Duration::from_millis(10);

/// A connection, borrowed from its [`Endpoint`](crate::Endpoint).
///
/// After the connection has closed, what was received stays readable. Every further call returns the
/// connection's error, never the end of a stream that the peer did not finish.
pub struct ConnectionRef<'a> {
    pub(crate) connection: &'a mut Connection,
    pub(crate) context: &'a mut EndpointContext,
}

impl ConnectionRef<'_> {
    fn check_open(&self) -> Result<(), ConnectionError> {
        self.connection.close_reason().cloned().map_or(Ok(()), Err)
    }

    /// Received data stays readable after any close but an abort.
    fn check_readable(&self) -> Result<(), ConnectionError> {
        match self.connection.registration.is_aborted {
            true => self.check_open(),
            false => Ok(()),
        }
    }

    /// Opens a stream. `None` if the peer's limit is reached, or the connection has closed.
    pub fn open_stream(&mut self, direction: Direction) -> Option<StreamId> {
        self.check_open().ok()?;
        self.connection.streams.open_stream(direction)
    }

    /// Client: says whether the application replaces this connection at a
    /// [`Draining`](crate::ConnectionEvent::Draining) event, and loses nothing by that. A movable
    /// connection also gets the event to return to a better-ranked gateway, or to use a renewed certificate.
    pub fn set_movable(&mut self, is_movable: bool) {
        self.connection.registration.is_movable = is_movable;
        self.connection.report_pending_move(self.context);
    }

    /// Client: makes the connection movable for an application that leaves its open streams where they are.
    /// A better gateway or certificate then causes [`Superseded`](crate::ConnectionEvent::Superseded)
    /// instead of `Draining`, which still tells of a gateway that stops or fails.
    pub fn allow_supersession(&mut self) {
        self.connection.registration.allows_supersession = true;
        self.set_movable(true);
    }

    /// Client: whether the gateway has reported an overload within the last second.
    pub fn is_gateway_overloaded(&self) -> bool {
        self.connection.has_overload_report(self.context)
    }

    /// The next stream that the peer has opened.
    pub fn accept_stream(&mut self, direction: Direction) -> Option<StreamId> {
        self.connection.streams.accept_stream(direction)
    }

    /// Buffers a prefix of `data`, and returns its length.
    pub fn write(&mut self, id: StreamId, data: &[u8]) -> Result<usize, WriteError> {
        self.check_open().map_err(WriteError::Connection)?;
        self.connection.prefetch_for_writer(self.context);
        // A slower path sends bytes that lie ahead of the faster ones by twice the difference in delay.
        let links = self
            .connection
            .paths
            .list_working_links(&self.context.links);
        let (rate, repair_share) = links.fold((0, 0.0_f32), |(rate, share), link| {
            (
                rate + link.congestion.rate(),
                share.max(compute_repair_share(link, Class::Bulk)),
            )
        });
        // The delay includes repairs, and a writer resumes only when half of the window is free.
        let period = self
            .connection
            .paths
            .window_rtt()
            .mul_f32(1.5 + 4.0 * repair_share)
            + SEND_WINDOW_MARGIN;
        self.connection
            .streams
            .set_send_window((rate as f32 * period.as_secs_f32()) as u64);
        self.connection.account_memory(self.context);
        self.connection.streams.write(self.context.now, id, data)
    }

    /// Ends the stream after the bytes written so far.
    pub fn finish(&mut self, id: StreamId) -> Result<(), WriteError> {
        self.check_open().map_err(WriteError::Connection)?;
        self.connection.streams.finish(self.context.now, id)
    }

    /// Abandons the sending half. The peer's reads end in an error with `code`.
    pub fn reset(&mut self, id: StreamId, code: u64) {
        self.connection.streams.reset(id, code);
    }

    /// Copies the next bytes to `buffer`, and returns their count; `None` at the end of the stream.
    pub fn read(&mut self, id: StreamId, buffer: &mut [u8]) -> Result<Option<usize>, ReadError> {
        self.read_with(id, buffer, <[u8]>::len)
    }

    /// Like [`read`](Self::read), but passes the bytes to `consume`, and removes only as many of
    /// them from the stream as it returns.
    pub fn read_with(
        &mut self,
        id: StreamId,
        buffer: &mut [u8],
        consume: impl FnOnce(&[u8]) -> usize,
    ) -> Result<Option<usize>, ReadError> {
        self.check_readable()?;
        match self.connection.streams.read_with(
            self.context.now,
            self.connection.paths.window_rtt(),
            id,
            buffer,
            consume,
        ) {
            Err(ReadError::Blocked) => Err(self
                .check_open()
                .err()
                .map_or(ReadError::Blocked, ReadError::Connection)),
            result => result,
        }
    }

    /// The bytes of the stream that have arrived without a gap, and have not been read.
    pub fn count_unread_bytes(&self, id: StreamId) -> u64 {
        self.connection.streams.count_unread_bytes(id)
    }

    /// Whether all of the stream has arrived, or the error that reads end in. Changes nothing.
    pub fn check_receive(&self, id: StreamId) -> Result<bool, ReadError> {
        self.check_readable()?;
        let is_complete = self.connection.streams.check_receive(id)?;
        if !is_complete {
            self.check_open()?;
        }
        Ok(is_complete)
    }

    /// The error with which a write would fail, other than `Blocked`. Changes nothing.
    pub fn check_send(&self, id: StreamId) -> Result<(), WriteError> {
        self.check_open()?;
        self.connection.streams.check_send(id)
    }

    /// Keeps the stream's receive window from growing beyond its present size.
    pub fn disable_window_growth(&mut self, id: StreamId) {
        self.connection.streams.disable_window_growth(id);
    }

    /// Abandons the receiving half, and asks the peer to stop sending.
    pub fn stop(&mut self, id: StreamId, code: u64) {
        self.connection.streams.stop(id, code);
    }

    /// The peer's transport has all bytes before this offset. `None` once the sending half is gone.
    pub fn acknowledged_offset(&self, id: StreamId) -> Option<u64> {
        self.connection.streams.acknowledged_offset(id)
    }

    /// Asks for one [`StreamEvent::Acknowledged`](crate::StreamEvent::Acknowledged) when that offset advances.
    pub fn watch_acknowledged(&mut self, id: StreamId) {
        self.connection.streams.watch_acknowledged(id);
    }

    /// Marks a stream that stays open without further data. Unlike a `bulk` transfer, it keeps no backup
    /// link off standby.
    pub fn mark_stream_idle(&mut self, id: StreamId) {
        self.connection.streams.mark_stream_idle(id);
    }

    /// Sets the class of the stream's unsent bytes.
    pub fn set_stream_class(&mut self, id: StreamId, class: Class) {
        self.connection.streams.set_stream_class(id, class);
    }

    /// Makes the stream share its credit in the peer's reserve only with those of the same `group`.
    pub fn set_credit_group(&mut self, id: StreamId, group: u16) {
        self.connection.streams.set_credit_group(id, group);
    }

    /// Resets the stream with `reset_code` unless all of it is acknowledged by `deadline`.
    pub fn set_stream_deadline(&mut self, id: StreamId, deadline: Instant, reset_code: u64) {
        self.connection
            .streams
            .set_stream_deadline(id, deadline, reset_code);
    }

    /// Sets the class of new streams.
    pub fn set_default_class(&mut self, class: Class) {
        self.connection.streams.set_default_class(class);
    }

    /// The class of new streams.
    pub fn default_class(&self) -> Class {
        self.connection.streams.default_class()
    }

    /// Queues an unreliable datagram (RFC 9221), which is dropped if it is not sent by `deadline`.
    pub fn send_datagram(
        &mut self,
        data: Bytes,
        class: Class,
        deadline: Option<Instant>,
    ) -> Result<(), SendDatagramError> {
        self.check_open().map_err(SendDatagramError::Connection)?;
        let limit = self
            .max_datagram_size()
            .ok_or(SendDatagramError::Unsupported)?;
        if data.len() > limit {
            return Err(SendDatagramError::TooLarge {
                length: data.len(),
                limit,
            });
        }
        self.connection.datagrams.queue(
            data,
            class,
            deadline.unwrap_or(Instant::NEVER),
            self.context.config.datagram_buffer,
        );
        Ok(())
    }

    /// The oldest datagram that has not been read.
    pub fn receive_datagram(&mut self) -> Option<Bytes> {
        self.check_readable().ok()?;
        self.connection.datagrams.receive()
    }

    /// The largest datagram that every path can carry. `None` if the peer accepts no datagrams.
    pub fn max_datagram_size(&self) -> Option<usize> {
        self.connection.get_max_datagram_size()
    }

    /// Closes the connection at once. Unacknowledged data is lost.
    pub fn close(&mut self, code: u64, reason: &str) {
        self.connection
            .close_by_application(self.context, code, reason);
    }

    /// Why the connection closed, if it has.
    pub fn close_reason(&self) -> Option<&ConnectionError> {
        self.connection.close_reason()
    }

    /// Starts a key update as soon as RFC 9001 allows one. Updates also happen without this call.
    pub fn update_keys(&mut self) {
        if let Some(keys) = &mut self.connection.keys {
            keys.request_update();
            self.connection.control.push(Control::Ping);
        }
    }

    /// The certificates with which the peer authenticated.
    pub fn peer_identity(&self) -> Option<&Arc<PeerIdentity>> {
        self.connection.identity.as_ref()
    }

    /// Payload bytes per second that the links which may carry `class` can deliver together.
    pub fn rate_estimate(&self, class: Class) -> u64 {
        let ranking = Ranking::for_data(
            self.context.now,
            &self.connection.paths,
            &self.context.links,
            class,
        );
        let controllers = ranking
            .choices()
            .iter()
            .filter_map(|choice| Some(&self.context.links.get(choice.link)?.congestion));
        controllers
            .map(|congestion| {
                (congestion.rate() as f32 * (1.0 - congestion.loss_rate()) * PAYLOAD_PERCENT
                    / 100.0) as u64
            })
            .sum()
    }

    /// Restarts congestion control with `algorithm` on the connection's present links, and so for
    /// every connection that shares them.
    pub fn set_congestion_algorithm(&mut self, algorithm: CongestionAlgorithm) {
        let now = self.context.now;
        for link in self
            .connection
            .paths
            .iter()
            .filter_map(|path| path.link_id())
        {
            (self.context.links).modify(link, |link| {
                link.congestion.replace_algorithm(algorithm, now)
            });
        }
    }

    /// How fresh the `realtime` data is that this end sends.
    pub fn realtime_status(&self) -> RealtimeStatus {
        self.connection.get_realtime_status(self.context)
    }

    /// The paths that are on a link.
    pub fn paths(&self) -> impl Iterator<Item = PathStats> {
        self.connection.paths.iter().filter_map(|path| {
            Some(PathStats {
                id: path.id(),
                validated: path.state() == PathState::Open,
                link: self
                    .context
                    .links
                    .get_stats(path.get_link(&self.context.links)?, self.is_standby()),
            })
        })
    }

    /// The number of key updates so far, whichever end started them.
    pub fn key_update_count(&self) -> u64 {
        let keys = self.connection.keys.as_ref();
        keys.map_or(0, |keys| keys.update_count())
    }

    /// What the connection has sent.
    pub fn stats(&self) -> ConnectionStats {
        ConnectionStats {
            unacknowledged_bytes: self.connection.streams.unacknowledged_bytes(),
            ..self.connection.stats
        }
    }

    /// Client: the gateway's position in [`ClientConfig::gateways`](crate::ClientConfig::gateways), while the connection is open.
    pub fn gateway_index(&self) -> Option<usize> {
        let (peer, _) = self.connection.registration.peer?;
        self.context.links.peers.get(peer)?.entry_index
    }

    /// Client: the server's [site](crate::ServerConfig::site), while the connection is open.
    pub fn peer_site(&self) -> Option<crate::Site> {
        let (peer, _) = self.connection.registration.peer?;
        self.context.links.peers.get(peer)?.site.clone()
    }

    /// Client: the node at the other end.
    pub fn gateway(&self) -> Option<crate::GatewayId> {
        self.connection.registration.gateway
    }

    /// Whether the client keeps the connection as its [standby](crate::Endpoint::connect_standby).
    pub fn is_standby(&self) -> bool {
        self.connection.registration.is_standby
    }
}
