//! A `[[forwards]]` entry: a local listener whose traffic goes to one service.

mod coverage;
mod descriptor_share;
mod drain;
mod exposure;
mod feed;
mod held_count;
mod message_queue;
mod record;
mod resumable;
mod schedule;
mod service_state;
mod tcp;
mod totals;
mod udp_flow;

use std::net::SocketAddr;
use std::path::Path;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, OnceLock};

use anyhow::Result;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tracing::{info, warn};
use trenza::Connection;
use trenza::resumable::Client;
use trenza_forward::relay::TrafficCounters;
use trenza_wire::protocol::Refusal;
use trenza_wire::status::{ForwardStatus, ResumableStatus, Traffic};

use self::coverage::Coverage;
pub use self::feed::FeedSample;
use self::feed::FeedState;
pub use self::held_count::{HeldCount, take_held_counts};
pub use self::message_queue::MessageQueue;
use self::service_state::ServiceStates;
use super::dialer::{Dialer, Dialers};
use super::failover::Failover;
use super::listener::Listener;
use crate::config::ForwardConfig;

pub struct Forward {
    /// `listen` is the bound address.
    config: ForwardConfig,
    pub dialer: Arc<Dialer>,
    client: Client,
    failover: Arc<Failover>,
    /// Has the listener's task, which `listener_end` ends.
    tcp_listeners: TaskTracker,
    listener_end: CancellationToken,
    /// Cancelled before `removal` and `shutdown`.
    drain: CancellationToken,
    /// Resets the TCP connections that hold no message.
    removal: CancellationToken,
    /// Resets every connection and flow.
    shutdown: CancellationToken,
    /// The tasks of the TCP connections.
    records: TaskTracker,
    /// Those of them whose client has been found open during the drain.
    resettable_count: AtomicUsize,
    /// Each task waits until a gateway has the reset of a plain stream.
    pending_resets: TaskTracker,
    coverage: tokio::sync::Mutex<Coverage>,
    pub messages: Arc<MessageQueue>,
    counters: Arc<TrafficCounters>,
    inherited_counts: OnceLock<(Traffic, ResumableStatus)>,
    feed: Mutex<FeedState>,
    service_states: ServiceStates,
}

impl Forward {
    /// Starts serving `listener`. An error leaves nothing running.
    pub fn spawn(
        config: &ForwardConfig,
        listener: Listener,
        dialers: &Arc<Dialers>,
        state_directory: &Path,
        messages: Arc<MessageQueue>,
    ) -> Result<Arc<Self>> {
        let create = |listen| {
            let (purpose, class) = (config.service.as_str(), config.class.into());
            let dialer = dialers.create(purpose, class, Some(config.into()));
            let client = resumable::create_client(config, &dialer)?;
            let failover = Failover::spawn(config, &dialer, &client);
            anyhow::Ok(Arc::new(Self {
                config: ForwardConfig {
                    listen,
                    ..config.clone()
                },
                dialer,
                client,
                failover,
                tcp_listeners: TaskTracker::new(),
                listener_end: CancellationToken::new(),
                drain: CancellationToken::new(),
                removal: CancellationToken::new(),
                shutdown: CancellationToken::new(),
                records: TaskTracker::new(),
                resettable_count: AtomicUsize::new(0),
                pending_resets: TaskTracker::new(),
                coverage: tokio::sync::Mutex::default(),
                messages,
                counters: Arc::default(),
                inherited_counts: OnceLock::new(),
                feed: Mutex::default(),
                service_states: ServiceStates::default(),
            }))
        };
        let forward;
        match listener {
            Listener::Tcp(listener) => {
                forward = create(listener.socket.local_addr()?)?;
                let marker_name =
                    format!("feed-{}-{}", config.service, config.listen).replace(':', "-");
                forward.open_feed_marker(state_directory.join(marker_name));
                (forward.tcp_listeners).spawn(Arc::clone(&forward).serve_tcp(listener));
                (forward.dialer).spawn_task(Arc::clone(&forward).monitor_coverage());
            }
            Listener::Udp(socket) => {
                forward = create(socket.local_addr()?)?;
                tokio::spawn(Arc::clone(&forward).serve_udp(socket));
            }
        }
        (forward.dialer).spawn_task(Arc::clone(&forward).follow_announcements());
        (forward.dialer).spawn_task(Arc::clone(&forward).follow_service_states());
        Ok(forward)
    }

    pub fn get_status(&self) -> ForwardStatus {
        let (traffic, resumable) = self.sum_counts();
        let dropped_count = self.messages.dropped_count.load(Relaxed);
        ForwardStatus {
            service: self.config.service.clone(),
            protocol: self.config.protocol,
            listen: self.config.listen,
            class: self.config.class,
            session: self.get_session_state(),
            service_state: self.get_service_state(),
            resumable,
            connection: self.dialer.get_status(),
            traffic: Traffic {
                dropped_message_count: traffic.dropped_message_count + dropped_count,
                ..traffic
            },
        }
    }

    fn has_working_connection(&self) -> bool {
        let connection = self.dialer.watch_connection().borrow().clone();
        connection.is_some_and(|each| self.can_carry_class(&each))
    }

    /// The rate is 0 if every working link bars the forward's class.
    fn can_carry_class(&self, connection: &Connection) -> bool {
        !connection.is_stalled() && connection.rate_estimate(self.dialer.class) > 0
    }

    fn record_close(&self, client: SocketAddr, result: Result<()>) {
        self.counters.record_close(result.is_err());
        let service = self.config.service.as_str();
        let Err(error) = result.map_err(Refusal::decode) else {
            return;
        };
        if error.is::<Refusal>() {
            warn!(service, %client, %error, "refused");
        } else {
            info!(service, %client, %error, "forwarding aborted");
        }
    }
}
