//! No call waits for ever after a node has dropped a stream, or the client has stopped.

use super::*;

fn open_distributed_stream(backend: &Backend) -> Halves {
    let client = Client::new(&backend.vehicle, ClientConfig::new(Class::Standard));
    client.open_distributed_stream(Bytes::from(vec![DISTRIBUTED_PREFIX]))
}

#[test]
fn nodes_that_drop_a_distributed_stream_read_it_once_and_then_it_fails() {
    run_test(async {
        let mut backend = Backend::new();
        let (sender, receiver) = open_distributed_stream(&backend);
        let serve_streams = async {
            let mut data = Vec::new();
            while let Some((_sender, mut receiver)) = backend.streams.recv().await {
                let _ = receiver.read_to_end(&mut data).await;
                assert!(data.len() <= 1000, "the upload was repeated");
            }
        };
        let upload = async {
            write_and_finish(sender, &[7; 1000]).await;
            assert_eq!(receiver.failed().await, StreamError::Detached);
        };
        tokio::select! {
            () = serve_streams => unreachable!(),
            () = upload => {}
        }
    });
}

#[test]
fn the_next_node_of_a_distributed_stream_reads_the_end_too() {
    run_test(async {
        let mut backend = Backend::new();
        let (sender, mut receiver) = open_distributed_stream(&backend);
        let (_, _first) = tokio::join!(write_and_finish(sender, b"request"), async {
            let mut first = backend.streams.recv().await.unwrap();
            first.1.read_to_end(&mut Vec::new()).await.unwrap();
            first
        });
        backend.close_connections();
        tokio::spawn(async move {
            while let Some((mut sender, mut receiver)) = backend.streams.recv().await {
                tokio::spawn(async move {
                    receiver.read_to_end(&mut Vec::new()).await?;
                    sender
                        .write_all(b"reply")
                        .await
                        .map_err(std::io::Error::other)?;
                    sender.finish().map_err(std::io::Error::other)
                });
            }
        });
        expect_bytes(&mut receiver, b"reply").await;
    });
}

#[test]
fn sessions_and_streams_fail_after_a_shutdown() {
    run_test(async {
        let mut backend = Backend::new();
        let client = backend.create_client(Class::Standard, MERGED_PREFIX);
        let (near, _far) = backend.open_stream(&client, StreamKind::Bytes).await;
        backend.vehicle.shutdown(0, "").await;
        assert_eq!(near.1.failed().await, StreamError::Detached);
        assert_eq!(client.session().await.unwrap_err(), SessionError::Stopped);
    });
}

#[test]
fn a_stream_that_is_opened_after_a_shutdown_fails() {
    run_test(async {
        let backend = Backend::new();
        let client = backend.create_client(Class::Standard, MERGED_PREFIX);
        backend.vehicle.shutdown(0, "").await;
        while client.session().await.is_ok() {
            tokio::task::yield_now().await;
        }
        let (_sender, receiver) = client.open_distributed_stream(Bytes::new());
        assert_eq!(receiver.failed().await, StreamError::Detached);
    });
}

#[test]
fn a_session_fails_after_the_end_of_the_runtime() {
    let mut client = None;
    run_test(async { client = Some(Backend::new().create_client(Class::Standard, MERGED_PREFIX)) });
    run_test(async {
        assert_eq!(
            client.unwrap().session().await.unwrap_err(),
            SessionError::Stopped
        );
    });
}
