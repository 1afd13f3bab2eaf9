//! A connection's deadlines. They are computed from its state, so none can be left unarmed.

use std::time::Duration;

use super::{Connection, Phase};
use crate::context::EndpointContext;
use crate::control::Control;
use crate::path::{LossDetector, Path};
use crate::{ConnectionError, Instant, Side};

/// A client that has no confirmation of its handshake has abandoned it after this long.
const ORPHAN_TIMEOUT: Duration = Duration::from_secs(4);

impl Connection {
    /// When `write_urgent` next has a packet.
    pub(crate) fn get_urgent_time(&self, now: Instant) -> Instant {
        if let Phase::Closed(closing) = &self.phase {
            return if closing.has_unsent_close() {
                Instant::ZERO
            } else {
                Instant::NEVER
            };
        }
        if self
            .handshake
            .as_ref()
            .is_some_and(|handshake| handshake.can_send())
        {
            return Instant::ZERO;
        }
        let times = self
            .paths
            .iter()
            .map(|path| match path.is_ack_left_to_group(now) {
                true => path.next_validation_time(),
                false => path.next_validation_time().min(path.received.deadline()),
            });
        times.min().unwrap_or(Instant::NEVER)
    }

    /// When `handle_timeout` next has something to do.
    pub(crate) fn get_deadline(&self, context: &EndpointContext) -> Instant {
        if let Phase::Closed(closing) = &self.phase {
            return closing.deadline().min(closing.next_repeat_time());
        }
        let deadline = match &self.handshake {
            Some(handshake) => handshake.get_deadline().min(handshake.get_probe_deadline()),
            None => self
                .get_idle_deadline(context)
                .min(self.get_keep_alive_time(context.side)),
        };
        let detector = LossDetector::new(
            self.ack_frequency.peer_ack_delay(),
            self.paths.has_single_link(),
        );
        let tls_expiry = self.tls.as_ref().map_or(Instant::NEVER, |tls| tls.expiry);
        [
            detector.get_deadline(&self.paths, &context.links),
            self.paths.next_update_time(),
            self.ids.next_release_time(),
            self.liveness.check_deadline(),
            tls_expiry,
            self.get_orphan_time(),
            self.stall_detector.next_scan(),
            self.mirror.deadline(),
            self.streams.next_deadline(),
        ]
        .into_iter()
        .fold(deadline, Instant::min)
    }

    fn get_idle_deadline(&self, context: &EndpointContext) -> Instant {
        let deadline = self.liveness.idle_start() + self.peer.idle_timeout();
        if deadline > context.now {
            return deadline;
        }
        // RFC 9000 section 10.1.
        let timeouts = self.paths.iter().map(|path| {
            self.get_path_owner()
                .get_standard_timeout(context, path.link_id())
        });
        deadline.max(self.liveness.idle_start() + 3 * timeouts.max().unwrap_or_default())
    }

    /// Server: when to stop sending to a client that has sent nothing since the handshake. If it has
    /// abandoned the connection, it cannot report that: a stateless reset needs a token that it never sent.
    fn get_orphan_time(&self) -> Instant {
        let has_received_nothing =
            |path: &Path| path.link_id().is_some() && path.received.next_expected() == 0;
        if self.registration.is_tentative
            && self.paths.len() == 1
            && self.paths.iter().all(has_received_nothing)
        {
            self.liveness.last_received() + ORPHAN_TIMEOUT
        } else {
            Instant::NEVER
        }
    }

    fn get_keep_alive_time(&self, side: Side) -> Instant {
        match side {
            Side::Client => self.liveness.get_keep_alive_time(self.peer.idle_timeout()),
            Side::Server => Instant::NEVER,
        }
    }

    pub(crate) fn handle_timeout(&mut self, context: &mut EndpointContext) {
        let now = context.now;
        if let Phase::Closed(closing) = &mut self.phase {
            closing.handle_repeat_timeout(now);
            if closing.deadline() <= now {
                self.finish_closing(context);
            }
            return;
        }
        if let Some(error) = self.find_fatal_timeout(context) {
            return self.close(context, error);
        }
        if let Some(handshake) = self
            .handshake
            .as_mut()
            .filter(|handshake| handshake.get_probe_deadline() <= now)
        {
            handshake.handle_probe_timeout(now);
        }
        if self.get_keep_alive_time(context.side) <= now {
            self.liveness.on_keep_alive_queued();
            self.control.push(Control::Ping);
        }
        for index in 0..self.paths.len() {
            self.borrow_loss_recovery().detect_losses(context, index);
        }
        self.paths.handle_timeout(now);
        if self.get_orphan_time() <= now {
            // The client may only have lost its uplink. Its next packet brings the path back.
            self.borrow_path_manager().detach_path(context, 0);
        }
        if self.ids.next_release_time() <= now {
            self.borrow_path_manager().release_abandoned_paths(context);
        }
        if self.streams.next_deadline() <= now {
            self.streams.expire_deadlines(now);
        }
        self.drop_finished_tls(context);
    }

    fn find_fatal_timeout(&self, context: &EndpointContext) -> Option<ConnectionError> {
        let now = context.now;
        match &self.handshake {
            Some(handshake) => {
                (handshake.get_deadline() <= now).then_some(ConnectionError::ConnectTimeout)
            }
            None if self.liveness.check_deadline() <= now => Some(match context.side {
                Side::Client => ConnectionError::GatewayFailed,
                Side::Server => ConnectionError::ClientRestarted,
            }),
            None => {
                (self.get_idle_deadline(context) <= now).then_some(ConnectionError::IdleTimeout)
            }
        }
    }

    pub(crate) fn is_peer_alive_since(&self, time: Instant) -> bool {
        self.liveness.is_alive_since(time)
    }

    pub(crate) fn last_received(&self) -> Instant {
        self.liveness.last_received()
    }

    /// Shortens the liveness check if `instance` is a later one of the connection's own process.
    pub(crate) fn check_abandonment(&mut self, context: &EndpointContext, instance: u64) {
        if let Some(own) = self.registration.instance {
            self.liveness.check_abandonment(context.now, own, instance);
        }
    }

    /// Starts a liveness check. Another process of the peer has connected, so this connection's process
    /// may have crashed.
    pub(crate) fn check_peer_alive(&mut self, context: &EndpointContext) {
        // A client's connections share the link on which the new instance has just answered.
        let working = self.paths.list_working_links(&context.links);
        let probe_timeout = (working.map(|link| link.probe_timeout()).min())
            .filter(|_| context.side == Side::Client)
            .unwrap_or_else(|| self.get_largest_probe_timeout(context));
        self.liveness.start_check(context.now, probe_timeout);
        self.control.push(Control::LivenessCheck);
    }
}
