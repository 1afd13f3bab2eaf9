//! Limits on the number and the duration of HTTP connections.

use std::collections::VecDeque;
use std::pin::pin;
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;
use trenza_linux::descriptors::Priority;
use trenza_linux::listener::accept_with_retry;

/// A further connection closes the oldest, so that idle ones cannot block a health check.
const MAX_CONNECTION_COUNT: usize = 128;
/// For a request's header, and for the last response of a connection.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// After this long, a connection takes no further request.
const MAX_KEEP_ALIVE_DURATION: Duration = Duration::from_secs(60);
const MAX_HEADER_LENGTH: usize = 64 << 10;

pub async fn serve_connections(listener: TcpListener, router: Router) {
    let mut tasks = VecDeque::<AbortOnDropHandle<()>>::new();
    loop {
        let (socket, _) = accept_with_retry(Priority::Management, || listener.accept()).await;
        tasks.retain(|task| !task.is_finished());
        if tasks.len() == MAX_CONNECTION_COUNT {
            tasks.pop_front();
        }
        let task = tokio::spawn(serve_connection(socket, router.clone()));
        tasks.push_back(AbortOnDropHandle::new(task));
    }
}

async fn serve_connection(socket: TcpStream, router: Router) {
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(REQUEST_TIMEOUT)
        .max_buf_size(MAX_HEADER_LENGTH)
        .serve_connection(TokioIo::new(socket), TowerToHyperService::new(router));
    let mut connection = pin!(connection);
    if timeout(MAX_KEEP_ALIVE_DURATION, &mut connection)
        .await
        .is_err()
    {
        connection.as_mut().graceful_shutdown();
        let _ = timeout(REQUEST_TIMEOUT, connection).await;
    }
}
