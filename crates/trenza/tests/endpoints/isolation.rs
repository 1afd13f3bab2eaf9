//! A panic in one connection closes only that connection. A qlog output injects the panics, because
//! it is called in the middle of receiving, sending, loss recovery and closing.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use trenza::{ConnectionError, Endpoint, ErrorCode, QlogSink};
use trenza_proto::pki::Authority;

use crate::support::{
    Pair, build_client_config, build_server_config, check_echo, run_test, serve_echo,
};

/// Traces the connections that start while `is_tracing`, and panics at `events` while `is_armed`.
#[derive(Clone, Debug)]
struct PanickingTrace {
    events: &'static [&'static str],
    is_tracing: Arc<AtomicBool>,
    is_armed: Arc<AtomicBool>,
}

impl QlogSink for PanickingTrace {
    fn create_trace(&self, _: &str) -> Option<Box<dyn Write + Send>> {
        self.is_tracing
            .load(Ordering::SeqCst)
            .then(|| Box::new(self.clone()) as _)
    }
}

impl Write for PanickingTrace {
    fn write(&mut self, record: &[u8]) -> io::Result<usize> {
        let text = String::from_utf8_lossy(record);
        if self.is_armed.load(Ordering::SeqCst)
            && self.events.iter().any(|event| text.contains(event))
        {
            panic!("injected panic");
        }
        Ok(record.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Returns the error with which the client's end of the panicking connection closes.
async fn inject_panic(events: &'static [&'static str]) -> ConnectionError {
    let trace = PanickingTrace {
        events,
        is_tracing: Arc::default(),
        is_armed: Arc::default(),
    };
    let authority = Authority::generate().unwrap();
    let mut config = build_server_config(&authority);
    config.transport.qlog = Some(Arc::new(trace.clone()));
    let server = Endpoint::server(config).unwrap();
    let client =
        Endpoint::client(build_client_config(&authority, "ambulance-001", &server)).unwrap();
    let earlier = Pair::connect(&client, &server).await;
    trace.is_tracing.store(true, Ordering::SeqCst);
    let faulty = Pair::connect(&client, &server).await;
    trace.is_tracing.store(false, Ordering::SeqCst);

    let ((_client_send, mut receive), (mut send, _server_receive)) = faulty.open_stream().await;
    let writer = tokio::spawn(async move { while send.write_all(&[7; 65_536]).await.is_ok() {} });
    receive.read_exact(&mut vec![0; 200_000]).await.unwrap();
    trace.is_armed.store(true, Ordering::SeqCst);
    tokio::io::copy(&mut receive, &mut tokio::io::sink())
        .await
        .unwrap_err();
    writer.await.unwrap();
    let error = faulty.server.closed().await;
    assert!(
        matches!(&error, ConnectionError::Transport(error) if error.code == ErrorCode::INTERNAL_ERROR),
        "{error}"
    );
    assert!(server.stats().internal_errors > 0);

    // Both share the worker and the links of the closed connection.
    for pair in [earlier, Pair::connect(&client, &server).await] {
        tokio::spawn(serve_echo(pair.server));
        check_echo(&pair.client, 500_000).await;
    }
    faulty.client.closed().await
}

#[test]
fn a_panic_closes_one_connection_with_internal_error() {
    for events in [&["packet_received"], &["metrics_updated"]] {
        run_test(async {
            let error = inject_panic(events).await;
            assert!(
                matches!(&error, ConnectionError::PeerTransport(error) if error.code == ErrorCode::INTERNAL_ERROR),
                "{events:?}: {error}"
            );
        });
    }
}

#[test]
fn a_connection_that_also_panics_while_closing_is_reset() {
    for events in [
        &["packet_sent"][..],
        &["metrics_updated", "connection_closed"],
    ] {
        run_test(async {
            assert_eq!(
                inject_panic(events).await,
                ConnectionError::StatelessReset,
                "{events:?}"
            );
        });
    }
}
