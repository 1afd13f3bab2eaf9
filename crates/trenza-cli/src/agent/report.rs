//! Sends the vehicle's reports to the gateway that has its feed.

mod delay_source;
mod drop_meter;
mod events;
mod feed_history;
mod monitor;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use trenza::{Class, Connection, RecvStream};
use trenza_wire::protocol::{Request, Stream, write_message};
use trenza_wire::status::{RealtimeStatus, VehicleReport};

use self::events::Recorder;
use self::monitor::Monitor;
use super::Agent;
use super::dialer::Dialer;
use crate::config::AgentConfig;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// The time between two heartbeats. Their absence tells a gateway that the feed is late when no
/// report can.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);

/// The seconds between reports: at least, after a change, and at most.
const REGULAR_INTERVALS_S: (u16, u16) = (1, 5);
/// The same while the feed is late, and its age changes fast.
const LATE_INTERVALS_S: (u16, u16) = (1, 3);
/// The same without a feed or other traffic. This costs about 10 MB a month.
const IDLE_INTERVALS_S: (u16, u16) = (1, 300);
/// The same while only a backup link works, which may be billed by the byte.
const METERED_INTERVALS_S: (u16, u16) = (5, 30);
/// The same without a feed. This costs about 1 MB a month.
const IDLE_METERED_INTERVALS_S: (u16, u16) = (5, 3600);
/// Probes and reports alone stay below this rate, over all links and both directions.
const MAX_IDLE_BITS_PER_S: u64 = 32_000;

pub struct Reporter {
    pub recorder: Recorder,
    monitor: Mutex<Monitor>,
    instance: u32,
    report_count: AtomicU64,
    sample: watch::Sender<VehicleReport>,
}

impl Reporter {
    pub fn open(config: &AgentConfig, endpoint: &trenza::Endpoint) -> Self {
        Self {
            monitor: Mutex::new(Monitor::new()),
            recorder: Recorder::open(&config.state_directory, endpoint.watch_credentials()),
            instance: rand::random(),
            report_count: AtomicU64::default(),
            sample: watch::Sender::default(),
        }
    }
}

impl Agent {
    /// The feed's age, as the reports have it.
    pub(super) fn get_realtime_status(&self) -> RealtimeStatus {
        let transport = RealtimeStatus::from(self.endpoint.realtime_status());
        let feed = &self.reporter.sample.borrow().feed;
        RealtimeStatus {
            age_ms: feed.age_ms.unwrap_or(0) as f64,
            late: feed.is_failing(),
            service_state: feed.service_state,
            error: feed.error.clone(),
            ..transport
        }
    }

    pub(super) fn spawn_reporter(self: &Arc<Self>) {
        let agent = Arc::clone(self);
        tokio::spawn(async move {
            tokio::join!(
                agent.close_inherited_stalls(),
                agent.run_sampling_loop(),
                agent.run_report_loop()
            )
        });
    }

    /// Tells the gateway that the agent shuts down. Unlike a close, this is retransmitted.
    pub(super) async fn send_last_report(&self) {
        self.reporter
            .sample
            .send_modify(|sample| sample.stopping = true);
        let send_report = async {
            if let Some(connection) = self.find_report_connection() {
                let _ = self.send_report(&connection, &self.build_report()).await;
            }
        };
        let has_feed = self.reporter.sample.borrow().feed.age_ms.is_some();
        let record_stop = self
            .reporter
            .recorder
            .record_stop(self.reporter.instance, has_feed);
        tokio::join!(send_report, record_stop);
    }

    fn update_sample(&self) {
        let new = self.reporter.monitor.lock().unwrap().take_sample(self);
        (self.reporter.sample).send_modify(|old| {
            *old = VehicleReport {
                stopping: old.stopping,
                ..new
            }
        });
    }

    async fn run_sampling_loop(&self) {
        loop {
            self.update_sample();
            sleep(SAMPLE_INTERVAL).await;
        }
    }

    /// Applies `read_value` to the dialers of the forwards, the tunnel and the uploads.
    fn map_dialers<T>(&self, read_value: impl FnMut(&Dialer) -> Option<T>) -> Vec<T> {
        let forwards = self.list_forwards();
        let forwards = forwards.iter().map(|forward| &*forward.dialer);
        let tunnel = Vec::from_iter(self.tunnel.iter().flat_map(|tunnel| tunnel.list_dialers()));
        let dialers = (forwards.chain(tunnel.iter().map(|dialer| &**dialer)))
            .chain(self.uploads.get_dialer());
        dialers.filter_map(read_value).collect()
    }

    /// The working connection of the highest class, so that reports need none of their own.
    fn find_report_connection(&self) -> Option<Connection> {
        let connections = self.map_dialers(|dialer| dialer.watch_connection().borrow().clone());
        (connections.into_iter())
            .min_by_key(|connection| (connection.is_stalled(), connection.default_class()))
    }

    /// Why the highest class has no connection, if a gateway has answered its latest attempt.
    fn find_refusal(&self) -> Option<String> {
        let refusals = self.map_dialers(|dialer| Some((dialer.class, dialer.get_refusal())));
        refusals.into_iter().min_by_key(|(class, _)| *class)?.1
    }

    async fn run_report_loop(&self) {
        loop {
            let connection = self.find_report_connection();
            let id = connection.as_ref().map(Connection::id);
            let report = async {
                if let Some(connection) = &connection {
                    let (has_reported_feed, generation) = Default::default();
                    tokio::select! {
                        () = self.send_reports(connection, &has_reported_feed, &generation) => {}
                        _ = self.send_heartbeats(connection, &has_reported_feed) => {}
                        () = self.send_events(connection, &generation) => {}
                    }
                }
                std::future::pending().await
            };
            let wait_for_change = async {
                while self.find_report_connection().map(|each| each.id()) == id {
                    sleep(SAMPLE_INTERVAL).await;
                }
            };
            tokio::select! {
                () = wait_for_change => {}
                () = report => {}
            }
        }
    }

    /// Sends none while the feed is late, so at most a few are in flight.
    async fn send_heartbeats(&self, connection: &Connection, has_reported_feed: &AtomicBool) {
        loop {
            sleep(HEARTBEAT_INTERVAL).await;
            let (feed, uptime_ms) = {
                let sample = self.reporter.sample.borrow();
                (sample.feed.clone(), sample.uptime_ms)
            };
            let is_needed = feed.age_ms.is_some() || has_reported_feed.load(Relaxed);
            if !is_needed || feed.late || connection.is_stalled() {
                continue;
            }
            let instance = self.reporter.instance;
            let request = Request::Heartbeat {
                instance,
                uptime_ms,
            };
            if let Ok(mut stream) = Stream::open(connection, &request).await {
                stream
                    .send
                    .set_class(self.select_report_class(connection, true));
                let _ = stream.send.finish();
            }
        }
    }

    /// Keeps one report in flight at a time, so that none queue up during an outage. Each answer has
    /// the `history_generation` of the gateway's events.
    async fn send_reports(
        &self,
        connection: &Connection,
        has_reported_feed: &AtomicBool,
        history_generation: &AtomicU8,
    ) {
        let mut samples = self.reporter.sample.subscribe();
        self.update_sample();
        loop {
            let (report, send_time) = (self.build_report(), Instant::now());
            let mut result = self.send_report(connection, &report).await;
            let has_failed = result.is_err();
            has_reported_feed.store(report.feed.age_ms.is_some(), Relaxed);
            let is_due = |sample: &VehicleReport| {
                let (min_s, max_s) = select_intervals_s(sample);
                let interval_s = match has_failed || has_changed(&report, sample) {
                    // The change to a backup link is itself reported at once.
                    true => min_s.min(select_intervals_s(&report).0),
                    false => max_s.min(report.interval_s),
                };
                send_time.elapsed().as_secs() >= interval_s.into()
            };
            // Dropping `result` earlier would cost a packet that stops the gateway's answer.
            let read_answer = async {
                let mut answer = [history_generation.load(Relaxed)];
                if let Ok(receive) = &mut result
                    && receive.read(&mut answer).await.is_ok()
                {
                    history_generation.store(answer[0], Relaxed);
                }
                std::future::pending().await
            };
            tokio::select! {
                biased;
                () = read_answer => {}
                () = async { drop(samples.wait_for(is_due).await) } => {}
            }
        }
    }

    fn build_report(&self) -> VehicleReport {
        let mut report = self.reporter.sample.borrow().clone();
        report.instance = self.reporter.instance;
        report.sequence = self.reporter.report_count.fetch_add(1, Relaxed);
        report.usage = self.links.get_usage();
        report.gateways = self.endpoint.gateway_addresses();
        report.interval_s = select_intervals_s(&report).1;
        report.sanitize_values();
        report
    }

    /// Returns once the gateway has acknowledged `report`.
    async fn send_report(
        &self,
        connection: &Connection,
        report: &VehicleReport,
    ) -> Result<RecvStream> {
        let (mut send, receive) = connection.open_bi().await?;
        let mut samples = self.reporter.sample.subscribe();
        let select_class = || {
            let is_urgent = self.reporter.sample.borrow().feed.late;
            self.select_report_class(connection, is_urgent)
        };
        send.set_class(select_class());
        write_message(&mut send, &Request::Report).await?;
        write_message(&mut send, report).await?;
        send.finish()?;
        loop {
            tokio::select! {
                result = send.finished() => break result?,
                _ = samples.changed() => send.set_class(select_class()),
            }
        }
        Ok(receive)
    }

    /// Unless `is_urgent`, a report yields to the feed and avoids backup links. It takes another class
    /// if no working link carries the preferred one.
    fn select_report_class(&self, connection: &Connection, is_urgent: bool) -> Class {
        let highest_class = connection.default_class();
        let sample = self.reporter.sample.borrow();
        let links = sample.links.iter().filter(|link| link.is_working());
        let classes = links.flat_map(|link| self.links.get_classes(&link.name).iter());
        let preferred = if is_urgent {
            highest_class
        } else {
            Class::Standard
        };
        let class =
            classes.min_by_key(|class| (*class != preferred, *class != highest_class, *class));
        class.unwrap_or(highest_class)
    }
}

fn select_intervals_s(sample: &VehicleReport) -> (u16, u16) {
    let has_regular_link = sample
        .links
        .iter()
        .any(|link| link.is_working() && !link.backup);
    let rates =
        (sample.links.iter()).flat_map(|link| [link.receive_bits_per_s, link.send_bits_per_s]);
    let is_idle = rates.map(u64::from).sum::<u64>() < MAX_IDLE_BITS_PER_S;
    match (has_regular_link, sample.feed.age_ms) {
        (true, _) if sample.feed.late => LATE_INTERVALS_S,
        (true, None) if is_idle => IDLE_INTERVALS_S,
        (true, _) => REGULAR_INTERVALS_S,
        (false, Some(_)) => METERED_INTERVALS_S,
        (false, None) => IDLE_METERED_INTERVALS_S,
    }
}

/// Whether the vehicle's state may differ. A dead modem that keeps restarting is no change.
fn has_changed(old: &VehicleReport, new: &VehicleReport) -> bool {
    let summarize = |report: &VehicleReport| {
        let links = Vec::from_iter(
            report
                .links
                .iter()
                .map(|link| link.is_working().then_some(link.reason.is_some())),
        );
        (
            report.feed.late,
            report.feed.age_ms.is_some(),
            report.feed.error.clone(),
            report.feed.service_state,
            report.certificate_expires_soon,
            // The gateway computes the date of expiry, which a renewal changes.
            report.certificate_expires_in_s / 86_400,
            report.warnings.len(),
            report.stall_count,
            links,
        )
    };
    summarize(old) != summarize(new)
}
