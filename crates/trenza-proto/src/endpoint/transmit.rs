//! Choosing what the endpoint sends next.

use super::{Core, Endpoint, Role};
use crate::connection::UpdateScope;
use crate::link::LinkId;
use crate::timer::TimerOwner;
use crate::{Class, Instant, PathId, Transmit};

/// Packets in one turn of a connection while others of its class wait.
const SHARED_TURN_SEGMENTS: usize = 16;
/// Turns that may yield no packet before the link waits for its timer, which rules out a busy loop.
const MAX_EMPTY_TURNS: u32 = 1 << 16;

impl Endpoint {
    /// Writes the next datagrams to `buffer`, which must hold at least 1,500 bytes. Up to
    /// `max_segments` of them, all of one size but the last, form a batch for segmentation offload.
    pub fn poll_transmit(
        &mut self,
        now: Instant,
        buffer: &mut [u8],
        max_segments: usize,
    ) -> Option<Transmit> {
        self.core.context.advance_time(now);
        let transmit = self.write_next(buffer, max_segments.max(1))?;
        let stats = &mut self.core.context.stats;
        stats.sent_datagrams += transmit.length.div_ceil(transmit.segment_size) as u64;
        stats.sent_bytes += transmit.length as u64;
        self.count_sent_traffic(&transmit);
        Some(transmit)
    }

    fn write_next(&mut self, buffer: &mut [u8], max_segments: usize) -> Option<Transmit> {
        let mut empty_turn_count = 0;
        loop {
            self.process_pending_events();
            let transmit = if let Some((slot, path)) = self.core.pop_due_ack() {
                self.core.write_grouped_ack(slot, path, buffer)
            } else if let Some(handle) = self.core.connections.urgent.pop_front() {
                let Some(connection) = self.core.connections.get_mut(handle) else {
                    continue;
                };
                connection.registration.is_urgent = false;
                let transmit = connection
                    .run_isolated(&mut self.core.context, |connection, context| {
                        connection.write_urgent(context, buffer)
                    })
                    .flatten();
                self.update_connection(handle, transmit.is_some());
                transmit
            } else if let Some(link) = self.core.context.links.pop_ready() {
                empty_turn_count += 1;
                let may_send = empty_turn_count < MAX_EMPTY_TURNS;
                self.run_isolated(Some(link), |endpoint| {
                    (endpoint.core).serve_link(link, buffer, max_segments, may_send)
                })
                .flatten()
            } else if let Some(transmit) = self.core.responses.pop(buffer) {
                Some(transmit)
            } else if self.start_waiting_handshake() {
                None
            } else {
                // A server wakes up for packets anyway, and its connections are not in the cache.
                if let Role::Client(_) = self.role {
                    self.core.skip_obsolete_timers();
                }
                self.core.context.expected_call = self.core.next_deadline();
                return None;
            };
            if transmit.is_some() {
                return transmit;
            }
        }
    }

    /// New handshakes come after everything that established connections have to send.
    fn start_waiting_handshake(&mut self) -> bool {
        let Role::Server(server) = &mut self.role else {
            return false;
        };
        let Some(datagrams) = server.pop_waiting_handshake(&mut self.core.context) else {
            return false;
        };
        for (route, mut datagram) in datagrams {
            self.route_datagram(route, &mut datagram, super::receive::Origin::HandshakeQueue);
        }
        true
    }
}

impl Core {
    fn write_grouped_ack(
        &mut self,
        slot: u32,
        path: PathId,
        buffer: &mut [u8],
    ) -> Option<Transmit> {
        let handle = self.connections.find_handle(slot)?;
        let connection = self.connections.get_mut(handle)?;
        let (transmit, scope) = connection
            .run_isolated(&mut self.context, |connection, context| {
                connection.write_grouped_ack(context, path, buffer)
            })?;
        if scope == UpdateScope::Receiver {
            self.connections.update_receiver(&mut self.context, handle);
        } else {
            self.connections.modify(handle);
        }
        transmit
    }

    /// Gives one turn to the link's probe or to the connection that is next, or else arms the link's timer.
    fn serve_link(
        &mut self,
        id: LinkId,
        buffer: &mut [u8],
        max_segments: usize,
        may_send: bool,
    ) -> Option<Transmit> {
        let Self {
            context,
            connections,
            timers,
            modems,
            ..
        } = self;
        let (now, link) = (context.now, context.links.get_mut(id)?);
        let probe_timeout = link.probe_timeout() + link.overload.get_ack_allowance(now, &link.rtt);
        if link.health.failure_deadline(probe_timeout) <= now {
            context
                .links
                .update_health(now, id, |health| health.handle_timeout(now, probe_timeout));
            return None;
        }
        if link.validation.expire_deferral(now) {
            context.links.mark_changed(id);
            context.links.mark_ready(id);
            return None;
        }

        let has_members = !link.members.is_empty() && !link.is_down();
        let mut probe_time = if has_members {
            link.health
                .next_probe_time(link.probe_role(), link.members.len(), probe_timeout)
        } else {
            Instant::NEVER
        };
        probe_time = probe_time.max(link.get_earliest_probe_time(now));
        if has_members && link.is_working() {
            probe_time = probe_time.min(link.mtu.next_base_probe_time(link.policy().backup));
        }
        if probe_time <= now {
            let is_padded =
                link.is_working() && link.mtu.next_base_probe_time(link.policy().backup) <= now;
            if is_padded {
                link.mtu.on_base_probe_sent(now);
            } else {
                link.health.on_probe_sent(now);
            }
            let prober = link.members.select_prober();
            context.links.mark_ready(id);
            return connections
                .modify(prober?)?
                .run_isolated(context, |connection, context| {
                    connection.write_probe(context, id, is_padded, buffer)
                })?;
        }
        let stall_probe_time = link.next_stall_probe_time(now);
        if may_send
            && stall_probe_time <= now
            && let Some(request) = link.stall_probes.pop()
        {
            context.links.mark_ready(id);
            let connection = connections.modify(request.connection)?;
            return connection.run_isolated(context, |connection, context| {
                connection.write_stall_probe(context, id, request.deadline <= now, buffer)
            })?;
        }
        // Realtime data may pass the pacer, and so may a lower class whose minimum share comes first.
        let is_waiting = |class: &Class| link.has_ready_waiter(now, *class);
        let first_class = Class::ALL
            .into_iter()
            .find(is_waiting)
            .unwrap_or(Class::Bulk);
        let send_time = link.next_send_time(now, first_class);
        let send_time = link.apply_bulk_limit(now, first_class, send_time);
        let send_time = modems.defer_send_time(context, id, send_time);
        let link = context.links.get_mut(id)?;
        let rate = link.congestion.rate();
        let next_class = (link.queue).next_class(|class| link.has_ready_waiter(now, class));
        let next_class = match link.restart_limiter.has_feed_priority(now) {
            true => next_class.map(|_| first_class),
            false => next_class,
        };
        link.set_busy(now, next_class.is_some());
        let Some(class) = next_class.filter(|_| send_time <= now && may_send) else {
            if next_class.is_none() && send_time != Instant::NEVER {
                link.congestion.on_app_limited();
            }
            let send_time = next_class.map_or(Instant::NEVER, |_| send_time);
            (link.congestion).on_waiting(send_time, link.queue.carries_realtime(now));
            let deadline = send_time
                .min(link.get_slice_deadline(now))
                .min(stall_probe_time)
                .min(probe_time)
                .min(link.validation.get_deferral_end())
                .min(link.health.failure_deadline(probe_timeout));
            timers.arm(now, TimerOwner::Link(id), &mut link.timer, deadline);
            return None;
        };
        let handle = link.pop_waiter(now, class);
        let fair_limit = if link.queue.next_class(|_| true).is_some() {
            SHARED_TURN_SEGMENTS
        } else {
            usize::MAX
        };
        let segment_count = (link
            .congestion
            .burst_allowance(now)
            .min(link.get_bulk_burst(now, class))
            / usize::from(link.mtu.current()))
        .clamp(1, max_segments.min(fair_limit));
        context.links.mark_ready(id);
        let transmit = connections
            .modify(handle?)?
            .run_isolated(context, |connection, context| {
                connection.write_data(context, id, class, buffer, segment_count)
            })??;
        let link = context.links.get_mut(id)?;
        link.queue
            .on_sent(now, class, transmit.length, rate, link.rtt.min());
        link.charge_bulk_limit(now, class, transmit.length);
        modems.on_data_sent(context, id, class, transmit.length);
        Some(transmit)
    }
}
