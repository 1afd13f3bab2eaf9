//! Admitting new clients: tokens, Retry, refusal, and the share of a worker that handshakes get.

use rand::RngExt;

use super::Core;
use super::handshake_queue::{Datagrams, is_last_resort_id, is_realtime_id};
use super::receive::{Input, Origin, Outcome};
use super::server::Server;
use crate::connection::Connection;
use crate::connection_id::LocalId;
use crate::context::EndpointContext;
use crate::crypto::{TokenStatus, write_retry};
use crate::handshake::{Handshake, HandshakeIds, write_initial_close};
use crate::tls::TlsSession;
use crate::wire::{ConnectionId, Header};
use crate::{Class, ErrorCode, FourTuple, Instant, PathId, Side, TransportError};

/// Handshakes that start between two rounds of input. One takes about as long as 100 packets.
const HANDSHAKES_PER_ROUND: u32 = 4;
/// While input waits, this many rounds pass between two handshakes.
const BACKLOG_SKIPPED_ROUNDS: u32 = 3;
/// Handshakes beyond `max_connections` that are refused only after authentication. The client's
/// identity shows whether the connections of its crashed predecessor occupy the limit.
const EXCESS_HANDSHAKES: usize = 16;
/// RFC 9000 section 7.2.
const MIN_INITIAL_ID_LENGTH: usize = 8;
const RETRY_ID_LENGTH: usize = 16;

impl Server {
    pub(super) fn next_handshake_time(&self, context: &EndpointContext) -> Instant {
        match self.waiting.datagram_count() {
            0 => Instant::NEVER,
            // A vehicle has few `realtime` handshakes, and its monitor feed waits for them.
            _ if self.waiting.has_realtime() => context.now,
            _ => context.overload.next_handshake_time().max(context.now),
        }
    }

    /// The Initial datagrams of the next handshake, unless this round's share is used up.
    pub(super) fn pop_waiting_handshake(
        &mut self,
        context: &mut EndpointContext,
    ) -> Option<Datagrams> {
        let limit = if context.load.has_backlog() {
            u32::from(self.skipped_round_count >= BACKLOG_SKIPPED_ROUNDS)
        } else {
            HANDSHAKES_PER_ROUND
        };
        if self.started_count < limit && self.next_handshake_time(context) <= context.now {
            context
                .overload
                .on_handshake_started(context.now, self.waiting.get_longest_wait(context.now));
            context.update_overload_limits();
            self.started_count += 1;
            return self.waiting.pop(context.now);
        }
        self.skipped_round_count = match std::mem::take(&mut self.started_count) {
            0 => self.skipped_round_count.saturating_add(1),
            _ => 0,
        };
        None
    }

    /// Handles an Initial packet that belongs to no connection. Returns the new connection, if there is one.
    pub(super) fn admit_client(
        &mut self,
        core: &mut Core,
        input: &Input<'_>,
    ) -> Result<LocalId, Outcome> {
        let Header::Initial {
            destination,
            source,
            token,
        } = &input.parsed.header
        else {
            return Err(Outcome::Dropped);
        };
        if !input.is_first_packet() {
            return Err(Outcome::Dropped);
        }
        let (route, token, context) = (input.route, &input.rest[token.clone()], &mut core.context);
        let Some((key, epoch)) = context
            .token_issuer
            .as_ref()
            .filter(|_| destination.len() >= MIN_INITIAL_ID_LENGTH)
        else {
            return Err(Outcome::Dropped);
        };
        let time = *epoch + (context.now - Instant::ZERO);
        let mut ids = HandshakeIds {
            local: *destination,
            remote: *source,
            original_destination: *destination,
            retry_source: None,
        };
        let (limits, load) = (
            self.config.limits,
            self.handshake_count.total() as usize + self.waiting.datagram_count(),
        );
        let token_status = key.check_token(time, token, route.remote, destination);
        let is_last_resort = is_last_resort_id(match &token_status {
            TokenStatus::Retry {
                original_destination,
            } => original_destination,
            _ => destination,
        });
        let is_validated = match token_status {
            _ if self.drain.is_some() && !is_last_resort => {
                return Err(refuse(
                    core,
                    route,
                    ids,
                    ErrorCode::CONNECTION_REFUSED.with_reason("the gateway is draining"),
                ));
            }
            _ if core.connections.len().saturating_sub(EXCESS_HANDSHAKES)
                >= limits.max_connections =>
            {
                let reason = format!(
                    "the worker has max_connections = {}",
                    limits.max_connections
                );
                return Err(refuse(
                    core,
                    route,
                    ids,
                    ErrorCode::CONNECTION_REFUSED.with_reason(reason),
                ));
            }
            // RFC 9000 section 8.1.2.
            TokenStatus::InvalidRetry => {
                return Err(refuse(
                    core,
                    route,
                    ids,
                    ErrorCode::INVALID_TOKEN
                        .with_reason("the Retry token is expired or for another address"),
                ));
            }
            TokenStatus::Retry {
                original_destination,
            } => {
                ids = HandshakeIds {
                    original_destination,
                    retry_source: Some(*destination),
                    ..ids
                };
                true
            }
            TokenStatus::Unknown
                if load >= limits.retry_threshold && input.origin != Origin::HandshakeQueue =>
            {
                if !context.load.admit_response(context.now) {
                    return Err(Outcome::Dropped);
                }
                let retry_source =
                    ConnectionId::new(&context.rng.random::<[u8; RETRY_ID_LENGTH]>())
                        .ok_or(Outcome::Dropped)?;
                let token = key.issue_retry_token(
                    &mut context.rng,
                    time,
                    route.remote,
                    destination,
                    &retry_source,
                );
                core.responses.push(route, |buffer| {
                    write_retry(buffer, source, &retry_source, destination, &token)
                });
                context.stats.retries += 1;
                return Err(Outcome::Consumed);
            }
            // RFC 9000 section 8.1.4: any observer can replay a token from NEW_TOKEN for its whole
            // lifetime, so it saves the Retry but does not lift the amplification limit.
            TokenStatus::Address | TokenStatus::Unknown => false,
        };
        if input.origin == Origin::HandshakeQueue {
            // Other workers may have started handshakes while this one waited.
            if self.handshake_count.total() >= limits.max_handshakes as u64 {
                return Err(Outcome::Dropped);
            }
            return self
                .create_connection(core, route, ids, is_validated)
                .ok_or(Outcome::Dropped);
        }
        if load >= limits.max_handshakes {
            return Err(Outcome::Dropped);
        }
        let is_realtime = is_realtime_id(&ids.original_destination);
        self.waiting
            .push(context.now, route, *destination, is_realtime, input.rest);
        Err(Outcome::Consumed)
    }

    fn create_connection(
        &mut self,
        core: &mut Core,
        route: FourTuple,
        mut ids: HandshakeIds,
        is_validated: bool,
    ) -> Option<LocalId> {
        let context = &mut core.context;
        let local = LocalId {
            handle: core.connections.create_handle(context)?,
            path: PathId(0),
            sequence: 0,
        };
        ids.local = context.codec.encode(local);
        let mut parameters = Connection::build_parameters(context, &ids);
        self.config.describe_node(context.now, &mut parameters);
        let session = TlsSession::new_server(self.tls.clone(), &parameters).ok()?;
        let mut handshake = Handshake::new(context.now, Side::Server, route, ids, None);
        if is_validated {
            handshake.mark_address_validated();
        }
        core.connections.insert(Box::new(Connection::new(
            context,
            local.handle,
            session,
            handshake,
            Class::default(),
        )));
        self.handshakes
            .insert((ids.get_initial_destination(), route.remote), local.handle);
        self.handshake_count.set_value(self.handshakes.len() as u64);
        Some(local)
    }
}

fn refuse(core: &mut Core, route: FourTuple, ids: HandshakeIds, error: TransportError) -> Outcome {
    if !core.context.load.admit_response(core.context.now) {
        return Outcome::Dropped;
    }
    core.context.stats.refusals += 1;
    core.responses.push(route, |buffer| {
        write_initial_close(core.context.now, route, ids, &error, buffer)
    });
    Outcome::Consumed
}
