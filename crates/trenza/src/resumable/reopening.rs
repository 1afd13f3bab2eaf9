//! Moves a stream to another session, if its accepting process has ended without seeing it.

use std::future::poll_fn;
use std::task::Poll;

use bytes::Bytes;

use super::driver::Driver;
use super::{Client, ResumableId, Sender, Session};

/// Lets a client's stream outlive a session in which it has never reached the accepting process, as
/// when that restarts during an outage of the vehicle. No byte reaches two processes.
pub struct Reopener(Driver);

impl Reopener {
    /// Call it right after [`Session::open_stream`]. The gateways must reset an attachment with
    /// [`CODE_PEER_GONE`](super::CODE_PEER_GONE) or [`CODE_PEER_UNREACHABLE`](super::CODE_PEER_UNREACHABLE)
    /// only if they have relayed nothing of it.
    pub fn new(sender: &Sender) -> Self {
        sender.driver.lock().stream.allow_reopening();
        Self(sender.driver.clone())
    }

    /// Waits until the stream has given up its session, and makes its `client` ask for another. The
    /// stream then fails only after [`DETACHED_TIMEOUT`](super::DETACHED_TIMEOUT). Cancel-safe.
    pub async fn wait_for_session_end(&self, client: &Client) {
        let id = poll_fn(|context| {
            let mut state = self.0.lock();
            if state.stream.needs_session() {
                return Poll::Ready(state.stream.id());
            }
            state.add_end_waiter(context.waker());
            Poll::Pending
        });
        client.invalidate_session(id.await.session);
    }

    /// Waits until no gateway reaches the accepting process, which would otherwise fail the stream.
    /// From the first poll on, only [`decide_failure`](Self::decide_failure) does that. Cancel-safe.
    pub async fn wait_until_unreachable(&self) {
        poll_fn(|context| {
            let mut state = self.0.lock();
            state.stream.defer_failures();
            if state.stream.needs_decision() {
                return Poll::Ready(());
            }
            state.add_end_waiter(context.waker());
            Poll::Pending
        })
        .await;
    }

    /// Fails an [unreachable](Self::wait_until_unreachable) stream, unless `keeps_waiting`.
    pub fn decide_failure(&self, keeps_waiting: bool) {
        (self.0).update(|stream, _| stream.decide_failure(keeps_waiting));
    }

    /// Continues the stream from its first byte in `session`, unless it has been reset meanwhile.
    /// Returns its new identity.
    pub fn reopen_stream(&self, session: &Session, prefix: Bytes) -> ResumableId {
        let id = session.take_stream_id();
        session.client.reopen_stream(&self.0, id, prefix);
        id
    }
}

impl std::fmt::Debug for Reopener {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Reopener({})", self.0.lock().stream.id())
    }
}
