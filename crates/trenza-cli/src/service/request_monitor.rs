//! Finds out whether a service reads the requests of a feed with one connection for each message
//! (journal/healthy-with-unread-requests.md, journal/healthy-with-a-half-closing-service.md).

use std::convert::Infallible;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::{FutureExt, TryFutureExt};
use tokio::time::sleep;
use trenza::{PauseGuard, StreamSink};

use super::read_delay::{ReadDelay, RequestState};
use super::{NOTICE_INTERVAL, NoticeHistory, Service, Vehicle};
use crate::relay::stream::{ByteReceiver, ByteSender};

/// The first interval between samples of a new connection, which may last only for a vehicle's RTT.
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
/// The longest that the end of a request waits for the service to read its start.
const READ_TIMEOUT: Duration = Duration::from_secs(1);
/// A request that is reset after it has been unread for this time counts as discarded.
const MIN_ABORT_DELAY: Duration = Duration::from_millis(900);

pub struct RequestMonitor<'a> {
    service: &'a Service,
    vehicle: &'a Arc<Vehicle>,
    pub delay: ReadDelay,
    start: Instant,
    /// The time of the first sample with a state. A connection may be idle before its request.
    request_time: OnceLock<Instant>,
    /// The latest known state.
    state: Mutex<Option<RequestState>>,
}

impl<'a> RequestMonitor<'a> {
    pub fn new(service: &'a Service, vehicle: &'a Arc<Vehicle>, delay: ReadDelay) -> Self {
        Self {
            service,
            vehicle,
            delay,
            start: Instant::now(),
            request_time: OnceLock::new(),
            state: Mutex::default(),
        }
    }

    pub async fn take_samples(&self) -> Infallible {
        loop {
            sleep((self.start.elapsed()).clamp(MIN_SAMPLE_INTERVAL, NOTICE_INTERVAL)).await;
            match self.update_state() {
                Some(RequestState::Accepted) => break,
                Some(_) if self.get_request_time().elapsed() >= NOTICE_INTERVAL => {
                    self.report_unread_request()
                }
                _ => {}
            }
        }
        self.update_history(|history| history.record_accepted_request(self.get_request_time()));
        std::future::pending().await
    }

    /// The relay has ended, and has closed the socket.
    pub fn record_end(&self, is_complete: bool) {
        let (state, start) = (*self.state.lock().unwrap(), self.get_request_time());
        match state {
            Some(RequestState::Accepted) => {
                self.update_history(|history| history.record_accepted_request(start));
            }
            Some(RequestState::Discarded) => self.report_discarded_request(),
            _ if is_complete => {
                self.update_history(|history| history.record_unverified_request(start));
            }
            Some(RequestState::Unread) if start.elapsed() >= MIN_ABORT_DELAY => {
                self.report_discarded_request();
            }
            _ => {}
        }
    }

    /// After both FINs the kernel no longer shows the service's queue. The relay's FIN therefore waits
    /// for a read if the service has sent its own. Any other service gets it at once, because one that reads
    /// each connection to its end would block on it, and its accept queue would grow.
    async fn wait_for_read(&self) {
        let (start, mut state) = (Instant::now(), self.update_state());
        while state == Some(RequestState::Discarded) && start.elapsed() < READ_TIMEOUT {
            if !self.delay.has_unread_request() {
                // The service may have read since the previous sample.
                self.update_state();
                return;
            }
            sleep(start.elapsed() / 4).await;
            state = self.update_state();
        }
    }

    fn update_state(&self) -> Option<RequestState> {
        let mut state = self.state.lock().unwrap();
        if *state != Some(RequestState::Accepted) {
            // The service may have read an `Unread` request since the previous sample.
            let previous = state.filter(|state| *state == RequestState::Discarded);
            *state = self.delay.read_request_state().or(previous);
            if state.is_some() {
                self.request_time.get_or_init(Instant::now);
            }
        }
        *state
    }

    fn get_request_time(&self) -> Instant {
        *self.request_time.get().unwrap_or(&self.start)
    }

    fn update_history<T>(&self, update: impl FnOnce(&mut NoticeHistory) -> T) -> T {
        (self.vehicle).update_notices(&self.service.config.name, update)
    }

    fn report_unread_request(&self) {
        let (now, start) = (Instant::now(), self.get_request_time());
        let delay = self.update_history(|history| history.record_unread_request(now, start));
        if let Some(delay) = delay {
            self.service.report_delay(self.vehicle, delay);
        }
    }

    /// The notices continue until the next connection's result, which may be long after this one's end.
    fn report_discarded_request(&self) {
        let (time, start) = (Instant::now(), self.get_request_time());
        self.update_history(|history| history.record_discarded_request(time, start));
        let (vehicle, name) = (Arc::clone(self.vehicle), self.service.config.name.clone());
        let notices = Arc::clone(&self.service.notices);
        tokio::spawn(async move {
            while let Some(delay) = vehicle.update_notices(&name, |history| {
                history.get_discard_delay(Instant::now(), time)
            }) {
                vehicle.report_delay(&notices, &name, delay);
                sleep(NOTICE_INTERVAL).await;
            }
        });
    }
}

/// Either half of a stream, which tells its monitor of a response and of the request's end.
pub struct MonitoredHalf<'a, H>(pub &'a mut H, pub Option<&'a RequestMonitor<'a>>);

/// Takes the last sample before the relay resets the service's connection.
fn sample_at_failure(monitor: Option<&RequestMonitor<'_>>) {
    if let Some(monitor) = monitor {
        monitor.update_state();
    }
}

impl<H: ByteSender> ByteSender for MonitoredHalf<'_, H> {
    fn write(&mut self, data: &[u8]) -> impl Future<Output = Result<usize>> + Send {
        if let Some(monitor) = self.1.take() {
            *monitor.state.lock().unwrap() = Some(RequestState::Accepted);
        }
        self.0.write(data)
    }

    fn finish(&mut self) -> Result<()> {
        self.0.finish()
    }

    fn finished(&self) -> impl Future<Output = Result<()>> + Send {
        let monitor = self.1;
        (self.0.finished()).inspect_err(move |_| sample_at_failure(monitor))
    }

    fn reset(&mut self, code: u64) {
        self.0.reset(code);
    }

    fn must_report_reset(&self) -> bool {
        self.1.is_some()
    }
}

impl<H: ByteReceiver> ByteReceiver for MonitoredHalf<'_, H> {
    async fn read_with<R: Send>(
        &mut self,
        consume: impl FnOnce(&[u8]) -> R + Send,
    ) -> Result<Option<R>> {
        let result = self.0.read_with(consume).await;
        if let Some(result) = result.inspect_err(|_| sample_at_failure(self.1))? {
            return Ok(Some(result));
        }
        if let Some(monitor) = self.1.take() {
            // Boxed so that the task of an idle connection keeps no room for it.
            Box::pin(monitor.wait_for_read()).await;
        }
        Ok(None)
    }

    fn failed(&self) -> impl Future<Output = anyhow::Error> + Send {
        let monitor = self.1;
        (self.0.failed()).inspect(move |_| sample_at_failure(monitor))
    }

    fn create_pause_guard(&self) -> PauseGuard {
        self.0.create_pause_guard()
    }

    fn set_sink(&mut self, sink: &Arc<impl StreamSink + 'static>) {
        self.0.set_sink(sink);
    }
}
