//! Sends the vehicle's reports to the gateway that has its feed.

mod feed_history;
mod monitor;
mod usage;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use trenza::{Class, Connection, RecvStream};

use self::monitor::Monitor;
use super::Agent;
use super::dialer::Dialer;
use crate::config::{AgentConfig, ClassName};
use crate::protocol::{Refusal, Request, find_error_code, write_message};
use crate::state_file::StateFile;
use crate::status::{MonthlyUsage, VehicleReport};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

/// The seconds between reports: at least, after a change, and at most.
const REGULAR_INTERVALS_S: (u16, u16) = (1, 5);
/// The same while the feed is late, and its age changes fast.
const LATE_INTERVALS_S: (u16, u16) = (1, 3);
/// The same while only a backup link works, which may be billed by the byte.
const METERED_INTERVALS_S: (u16, u16) = (5, 30);
/// The same without a feed. This costs about 1 MB a month.
const IDLE_METERED_INTERVALS_S: (u16, u16) = (5, 3600);

pub struct Reporter {
    monitor: Mutex<Monitor>,
    usage_file: StateFile,
    instance: u32,
    report_count: AtomicU64,
    sample: watch::Sender<VehicleReport>,
}

impl Reporter {
    pub fn open(config: &AgentConfig) -> Self {
        let (usage_file, months) = StateFile::open(config.state_directory.join("usage.json"));
        Self {
            monitor: Mutex::new(Monitor::new(months)),
            usage_file,
            instance: rand::random(),
            report_count: AtomicU64::default(),
            sample: watch::Sender::default(),
        }
    }

    pub fn get_usage(&self) -> MonthlyUsage {
        self.monitor.lock().unwrap().usage.get_recent_months()
    }
}

impl Agent {
    pub(super) fn spawn_reporter(self: &Arc<Self>) {
        let agent = Arc::clone(self);
        tokio::spawn(async move {
            tokio::join!(
                agent.run_sampling_loop(),
                agent.save_usage_periodically(),
                agent.run_report_loop()
            )
        });
    }

    /// Tells the gateway that the agent shuts down. Unlike a close, this is retransmitted.
    pub(super) async fn send_last_report(&self) {
        self.reporter
            .sample
            .send_modify(|sample| sample.stopping = true);
        let dialer = self.find_report_dialer();
        if let Some(connection) = dialer.and_then(|d| d.watch_connection().borrow().clone()) {
            let _ = self.send_report(&connection, &self.build_report()).await;
        }
    }

    pub(super) async fn save_usage(&self) {
        self.update_sample();
        let months = self.reporter.monitor.lock().unwrap().usage.months.clone();
        self.reporter.usage_file.save(months).await;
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

    async fn save_usage_periodically(&self) {
        let mut samples = self.reporter.sample.subscribe();
        while samples.changed().await.is_ok() {
            let now = Instant::now().into_std();
            let months = self
                .reporter
                .monitor
                .lock()
                .unwrap()
                .usage
                .take_unsaved(now);
            if let Some(months) = months {
                self.reporter.usage_file.save(months).await;
            }
        }
    }

    /// The dialer of the highest class, so that reports need no connection of their own.
    fn find_report_dialer(&self) -> Option<&Dialer> {
        let forwards = self.forwards.iter().map(|forward| &*forward.dialer);
        let dialers = forwards.chain(self.uploads.get_dialer());
        dialers.min_by_key(|dialer| dialer.class)
    }

    async fn run_report_loop(&self) {
        let Some(dialer) = self.find_report_dialer() else {
            return;
        };
        let mut connections = dialer.watch_connection();
        loop {
            let connection = connections.borrow_and_update().clone();
            let report = async {
                if let Some(connection) = connection {
                    self.report_until_refused(&connection).await;
                }
                std::future::pending().await
            };
            tokio::select! {
                _ = connections.changed() => {}
                () = report => {}
            }
        }
    }

    /// Keeps one report in flight at a time, so that none queue up during an outage. A gateway of
    /// version 1 refuses the first.
    async fn report_until_refused(&self, connection: &Connection) {
        let mut samples = self.reporter.sample.subscribe();
        self.update_sample();
        loop {
            let (report, send_time) = (self.build_report(), Instant::now());
            let result = self.send_report(connection, &report).await;
            let has_failed = result.is_err();
            let is_refused = async {
                let result = async { Ok(result?.read(&mut [0]).await?) }.await;
                result.is_err_and(|error| {
                    find_error_code(&error) == Some(Refusal::InvalidRequest as u64)
                })
            };
            let is_due = |sample: &VehicleReport| {
                let (min_s, max_s) = select_intervals_s(sample);
                let interval_s = match has_failed || has_changed(&report, sample) {
                    // The change to a backup link is itself reported at once.
                    true => min_s.min(select_intervals_s(&report).0),
                    false => max_s.min(report.interval_s),
                };
                send_time.elapsed().as_secs() >= interval_s.into()
            };
            tokio::select! {
                true = is_refused => return,
                _ = samples.wait_for(is_due) => {}
            }
        }
    }

    fn build_report(&self) -> VehicleReport {
        let mut report = self.reporter.sample.borrow().clone();
        report.instance = self.reporter.instance;
        report.sequence = self.reporter.report_count.fetch_add(1, Relaxed);
        report.usage = self.reporter.get_usage();
        report.gateways = self.endpoint.gateway_addresses();
        report.interval_s = select_intervals_s(&report).1;
        report.sanitize_values();
        report
    }

    /// Returns once the gateway has acknowledged `report`. A refusal may follow on the result.
    async fn send_report(
        &self,
        connection: &Connection,
        report: &VehicleReport,
    ) -> Result<RecvStream> {
        let (mut send, receive) = connection.open_bi().await?;
        let mut samples = self.reporter.sample.subscribe();
        let select_class = || self.select_report_class(connection);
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

    /// A report yields to the feed and avoids backup links, unless it could not arrive that way.
    fn select_report_class(&self, connection: &Connection) -> Class {
        let highest_class = connection.default_class();
        let sample = self.reporter.sample.borrow();
        let has_link = (sample.links.iter().zip(&self.config.links)).any(|(link, config)| {
            link.is_working() && config.classes.contains(&ClassName::Standard)
        });
        if has_link && !sample.feed.late {
            Class::Standard
        } else {
            highest_class
        }
    }
}

fn select_intervals_s(sample: &VehicleReport) -> (u16, u16) {
    let has_regular_link = sample
        .links
        .iter()
        .any(|link| link.is_working() && !link.backup);
    match (has_regular_link, sample.feed.age_ms) {
        (true, _) if sample.feed.late => LATE_INTERVALS_S,
        (true, _) => REGULAR_INTERVALS_S,
        (false, Some(_)) => METERED_INTERVALS_S,
        (false, None) => IDLE_METERED_INTERVALS_S,
    }
}

/// Whether the vehicle's state may differ. A dead modem that keeps restarting is no change.
fn has_changed(old: &VehicleReport, new: &VehicleReport) -> bool {
    let summarize = |report: &VehicleReport| {
        let links = Vec::from_iter(report.links.iter().map(|link| link.is_working()));
        (
            report.feed.late,
            report.feed.error.is_some(),
            report.stall_count,
            links,
        )
    };
    summarize(old) != summarize(new)
}
