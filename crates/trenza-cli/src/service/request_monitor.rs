//! Finds out whether a service reads the requests of a feed with one connection for each message
//! (journal/healthy-with-unread-requests.md, journal/healthy-with-a-half-closing-service.md).

use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::time::sleep;
use trenza::{PauseGuard, StreamSink};

use super::read_delay::{ReadDelay, RequestState};
use super::{NOTICE_INTERVAL, NoticeHistory, Service, Vehicle};
use crate::relay::stream::{ByteReceiver, ByteSender};

/// The first interval between samples of a new connection, which may last only for a vehicle's RTT.
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
/// The longest that the end of a request waits for the service to read its start.
const READ_TIMEOUT: Duration = Duration::from_secs(1);

pub struct RequestMonitor<'a> {
    service: &'a Service,
    vehicle: &'a Arc<Vehicle>,
    pub delay: ReadDelay,
    start: Instant,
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
            state: Mutex::default(),
        }
    }

    pub async fn take_samples(&self) -> Infallible {
        loop {
            sleep((self.start.elapsed()).clamp(MIN_SAMPLE_INTERVAL, NOTICE_INTERVAL)).await;
            match self.update_state() {
                Some(RequestState::Accepted) => break,
                Some(_) if self.start.elapsed() >= NOTICE_INTERVAL => self.report_unread_request(),
                _ => {}
            }
        }
        self.update_history(|history| history.record_accepted_request(self.start));
        std::future::pending().await
    }

    /// The relay has ended, and has closed the socket.
    pub fn record_end(&self, is_complete: bool) {
        let (state, start) = (*self.state.lock().unwrap(), self.start);
        match state {
            Some(RequestState::Accepted) => {
                self.update_history(|history| history.record_accepted_request(start));
            }
            Some(RequestState::Discarded) => self.report_discarded_request(),
            _ if is_complete => {
                self.update_history(|history| history.record_unverified_request(start));
            }
            _ => {}
        }
    }

    /// After both FINs the kernel no longer shows the service's queue. The relay's FIN therefore waits
    /// for a read if the service has sent its own, or if the previous request may have been discarded.
    async fn wait_for_read(&self) {
        let (start, mut state) = (Instant::now(), self.update_state());
        let is_suspect = state == Some(RequestState::Discarded)
            || self.update_history(|history| history.needs_verification);
        while is_suspect && state != Some(RequestState::Accepted) && start.elapsed() < READ_TIMEOUT
        {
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
            *state = self.delay.read_request_state().or(*state);
        }
        *state
    }

    fn update_history<T>(&self, update: impl FnOnce(&mut NoticeHistory) -> T) -> T {
        (self.vehicle).update_notices(&self.service.config.name, update)
    }

    fn report_unread_request(&self) {
        let now = Instant::now();
        let delay = self.update_history(|history| history.record_unread_request(now, self.start));
        if let Some(delay) = delay {
            self.service.report_delay(self.vehicle, delay);
        }
    }

    /// The notices continue until the next connection's result, which may be long after this one's end.
    fn report_discarded_request(&self) {
        let time = Instant::now();
        self.update_history(|history| history.record_discarded_request(time, self.start));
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
        self.0.finished()
    }

    fn reset(&mut self, code: u64) {
        self.0.reset(code);
    }
}

impl<H: ByteReceiver> ByteReceiver for MonitoredHalf<'_, H> {
    async fn read_with<R: Send>(
        &mut self,
        consume: impl FnOnce(&[u8]) -> R + Send,
    ) -> Result<Option<R>> {
        if let Some(result) = self.0.read_with(consume).await? {
            return Ok(Some(result));
        }
        if let Some(monitor) = self.1.take() {
            // Boxed so that the task of an idle connection keeps no room for it.
            Box::pin(monitor.wait_for_read()).await;
        }
        Ok(None)
    }

    fn failed(&self) -> impl Future<Output = anyhow::Error> + Send {
        self.0.failed()
    }

    fn create_pause_guard(&self) -> PauseGuard {
        self.0.create_pause_guard()
    }

    fn set_sink(&mut self, sink: &Arc<impl StreamSink + 'static>) {
        self.0.set_sink(sink);
    }
}
