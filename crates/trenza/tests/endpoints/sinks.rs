use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Waker};
use std::time::Duration;

use trenza::*;
use trenza_proto::pki::Authority;

use crate::support::*;

/// Takes as many bytes as `select_length` returns for the number offered.
struct RecordingSink {
    bytes: Mutex<Vec<u8>>,
    select_length: fn(usize) -> usize,
}

impl StreamSink for RecordingSink {
    fn try_write(&self, bytes: &[u8]) -> usize {
        let length = (self.select_length)(bytes.len());
        self.bytes.lock().unwrap().extend(&bytes[..length]);
        length
    }
}

/// Sets a sink, and activates it with a read that waits.
fn activate_sink(
    receive: &mut RecvStream,
    select_length: fn(usize) -> usize,
) -> Arc<RecordingSink> {
    let sink = Arc::new(RecordingSink {
        bytes: Mutex::default(),
        select_length,
    });
    receive.set_sink(&sink);
    let context = &mut Context::from_waker(Waker::noop());
    assert!(pin!(receive.read_with(|_| ())).poll(context).is_pending());
    sink
}

#[test]
fn a_sink_gets_the_bytes_until_it_is_dropped() {
    run_test(async {
        let pair = Pair::new().await;
        let ((mut send, _receive), (_send, mut receive)) = pair.open_stream().await;
        let sink = activate_sink(&mut receive, |length| length);
        send.write_all(b"first").await.unwrap();
        wait_until(|| *sink.bytes.lock().unwrap() == b"first").await;
        drop(sink);
        send.write_all(b"second").await.unwrap();
        send.finish().unwrap();
        assert_eq!(receive.read_to_end(100).await.unwrap(), b"second");
    });
}

#[test]
fn the_end_of_a_stream_with_a_sink_reaches_its_reader() {
    run_test(async {
        let pair = Pair::new().await;
        for expected in [Ok(None), Err(ReadError::Reset(7))] {
            let ((mut send, _receive), (_send, mut receive)) = pair.open_stream().await;
            let _sink = activate_sink(&mut receive, |length| length);
            let end_stream = async {
                match expected {
                    Ok(_) => send.finish().unwrap(),
                    Err(_) => send.reset(7),
                }
            };
            let (result, ()) = tokio::join!(biased; receive.read_with(|_| ()), end_stream);
            assert_eq!(result, expected);
        }
    });
}

#[test]
fn a_sink_does_not_overtake_the_bytes_that_the_reader_holds() {
    run_test(async {
        let pair = Pair::new().await;
        let ((mut send, _receive), (_send, mut receive)) = pair.open_stream().await;
        let sink = activate_sink(&mut receive, |length| length - length % 2);
        let expected: Vec<u8> = rand::random_iter().take(4 << 20).collect();
        let write = async {
            for chunk in expected.chunks(3001) {
                send.write_all(chunk).await.unwrap();
                tokio::task::yield_now().await;
            }
            send.finish().unwrap();
        };
        let read = async {
            while let Some(bytes) = receive.read_with(<[u8]>::to_vec).await.unwrap() {
                tokio::task::yield_now().await;
                sink.bytes.lock().unwrap().extend(bytes);
            }
        };
        tokio::join!(write, read);
        assert!(*sink.bytes.lock().unwrap() == expected);
    });
}

#[test]
fn a_panic_in_a_sink_closes_its_connection() {
    run_test(async {
        let pair = Pair::new().await;
        let ((mut send, _receive), (_send, mut receive)) = pair.open_stream().await;
        let _sink = activate_sink(&mut receive, |_| panic!("a planted fault"));
        send.write_all(b"first").await.unwrap();
        let error = pair.server.closed().await;
        assert!(
            matches!(&error, ConnectionError::Transport(error) if error.code == ErrorCode::INTERNAL_ERROR),
            "{error}"
        );
    });
}

#[test]
fn a_send_stream_as_a_sink_relays_and_counts_the_bytes_until_it_has_finished() {
    run_test(async {
        let (source, target) = (Pair::new().await, Pair::new().await);
        let ((mut send, _receive), (_send, mut relay_receive)) = source.open_stream().await;
        let ((mut relay_send, _receive), (_send, mut receive)) = target.open_stream().await;
        let sink = Arc::new(relay_send.create_sink());
        // This thread drives the client, so its worker is not locked now.
        assert_eq!(sink.try_write(b"first"), 5);
        relay_receive.set_sink(&sink);
        let data: Vec<u8> = rand::random_iter().take(2 << 20).collect();
        let write = async {
            send.write_all(&data).await.unwrap();
            send.finish().unwrap();
        };
        let relay = async {
            while let Some(chunk) = relay_receive.read_with(<[u8]>::to_vec).await.unwrap() {
                relay_send.write_all(&chunk).await.unwrap();
            }
            relay_send.finish().unwrap();
        };
        let ((), (), received) = tokio::join!(write, relay, receive.read_to_end(4 << 20));
        let expected = [b"first", &data[..]].concat();
        assert!(received.unwrap() == expected);
        assert_eq!(sink.try_write(b"late"), 0);
        // `open_stream` has written one byte.
        assert_eq!(relay_send.written_offset(), 1 + expected.len() as u64);
    });
}

/// Records the class of each write. A `standard` write takes a millisecond, like a slow system call.
struct OrderSink {
    class: Class,
    order: Arc<Mutex<Vec<Class>>>,
}

impl StreamSink for OrderSink {
    fn try_write(&self, bytes: &[u8]) -> usize {
        self.order.lock().unwrap().push(self.class);
        std::thread::sleep(Duration::from_millis(
            (self.class == Class::Standard).into(),
        ));
        bytes.len()
    }
}

#[test]
fn a_feed_passes_the_writes_of_a_few_datagrams_with_many_streams() {
    const CONNECTION_COUNT: usize = 10;
    const STREAM_COUNT: usize = 100;
    const WRITE_COUNT: usize = CONNECTION_COUNT * STREAM_COUNT;
    run_test(async {
        let authority = Authority::generate().unwrap();
        let server = Endpoint::server(ServerConfig {
            worker_count: 1,
            ..build_server_config(&authority)
        })
        .unwrap();
        let config = build_client_config(&authority, "ambulance-001", &server);
        let (client, order) = (Endpoint::client(config).unwrap(), Arc::default());
        let (mut senders, mut receivers) = (Vec::new(), Vec::new());
        let layout = [(Class::Standard, STREAM_COUNT); CONNECTION_COUNT];
        // The feed connects first, since its handshake's connection ID still selects the general queue.
        for (class, stream_count) in [(Class::Realtime, 1)].into_iter().chain(layout) {
            let pair = Pair {
                client: client.connect(class).await.unwrap(),
                server: server.accept().await.unwrap(),
            };
            pair.server.set_default_class(class);
            for _ in 0..stream_count {
                let (client_halves, (send, mut receive)) = pair.open_stream().await;
                let order = Arc::clone(&order);
                let sink = Arc::new(OrderSink { class, order });
                receive.set_sink(&sink);
                let context = &mut Context::from_waker(Waker::noop());
                assert!(pin!(receive.read_with(|_| ())).poll(context).is_pending());
                senders.push(client_halves);
                receivers.push((send, receive, sink));
            }
        }
        let ((feed, _), others) = senders.split_first_mut().unwrap();
        let count_standard_writes = |writes: &[Class]| {
            let classes = writes.iter();
            classes.filter(|class| **class == Class::Standard).count()
        };
        let write_feed = async {
            while count_standard_writes(&order.lock().unwrap()) < WRITE_COUNT {
                feed.write_all(b"x").await.unwrap();
                tokio::time::sleep(Duration::from_millis(2)).await;
            }
        };
        let write_burst = async {
            for (send, _) in others {
                send.write_all(b"x").await.unwrap();
            }
        };
        tokio::join!(write_feed, write_burst);
        let order = order.lock().unwrap();
        let runs = order.split(|class| *class == Class::Realtime);
        let longest_run = runs.map(count_standard_writes).max().unwrap();
        assert!(
            longest_run < WRITE_COUNT * 3 / 4,
            "longest_run = {longest_run}"
        );
    });
}
