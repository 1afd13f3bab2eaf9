//! After a pause, an accepting end waits for its client's answer.

use tokio::io::{AsyncWriteExt, DuplexStream};
use trenza::resumable::Hedging;
use trenza_proto::resumable::{Attach, Decoder, Frame, ResumableId};

use super::*;

const PAUSE_DURATION: Duration = Duration::from_millis(1200);

#[test]
fn a_node_of_a_distributed_stream_confirms_its_client_after_a_pause() {
    run_test(async {
        let authority = Authority::generate().unwrap();
        let (result_sender, mut results) = mpsc::unbounded_channel();
        let handle_connection = move |connection: Connection| {
            let result_sender = result_sender.clone();
            async move {
                let (send, receive) = connection.accept_bi().await.unwrap();
                let (_sender, mut receiver) = accept_distributed(send, receive).await.unwrap();
                let guard = receiver.create_pause_guard();
                expect_bytes(&mut receiver, b"first").await;
                // The handler runs on the worker's thread.
                std::thread::sleep(PAUSE_DURATION);
                let was_confirmed = guard.is_peer_confirmed();
                expect_bytes(&mut receiver, b"second").await;
                let _ = result_sender.send((was_confirmed, guard.is_peer_confirmed()));
            }
        };
        let mut config = build_server_config(&authority);
        // The sleep stops only one worker. A task of another that locks it would count as activity.
        config.worker_count = 1;
        let server = Endpoint::server_with_handler(config, handle_connection).unwrap();
        let config = build_client_config(&authority, "ambulance-001", &server);
        let vehicle = Endpoint::client(config).unwrap();
        let client = Client::new(&vehicle, ClientConfig::new(Class::Standard));
        let (mut sender, _receiver) = client.open_distributed_stream(Bytes::new());
        sender.write_all(b"firstsecond").await.unwrap();
        assert_eq!(results.recv().await, Some((false, true)));
    });
}

async fn write_frames(pipe: &mut DuplexStream, frames: &[Frame]) {
    let mut bytes = Vec::new();
    frames.iter().for_each(|frame| frame.encode(&mut bytes));
    pipe.write_all(&bytes).await.unwrap();
}

async fn read_frame(pipe: &mut DuplexStream) -> Frame {
    let mut decoder = Decoder::default();
    loop {
        let byte = pipe.read_u8().await.unwrap();
        if let Some(frame) = decoder.take_frame(&mut &[byte][..]).unwrap() {
            return frame;
        }
    }
}

async fn open_pipe(acceptor: &Acceptor, frames: &[Frame]) -> (DuplexStream, Accepted) {
    let (mut pipe, far_end) = tokio::io::duplex(4096);
    write_frames(&mut pipe, frames).await;
    let (receive, send) = tokio::io::split(far_end);
    let accepted = acceptor.accept("ambulance-001", b"", send, receive).await;
    (pipe, accepted.unwrap())
}

/// The client's report of an empty direction's end.
fn build_end_report(is_answer: bool) -> Frame {
    Frame::Report {
        position: 1,
        credit: 0,
        is_answer,
        has_fin: true,
    }
}

/// Returns the client's pipe of a half-closed stream whose other end has arrived during a pause.
async fn finish_during_pause() -> (DuplexStream, Receiver) {
    let acceptor = Acceptor::new(AcceptorConfig::default());
    let request = Frame::SessionRequest {
        process: 1,
        previous: None,
    };
    let (mut session_pipe, _) = open_pipe(&acceptor, &[request]).await;
    let Frame::Session { id: session, .. } = read_frame(&mut session_pipe).await else {
        panic!("the acceptor issued no session");
    };
    let attach = Frame::Attach(Attach {
        id: ResumableId { session, number: 0 },
        kind: StreamKind::Bytes,
        hedging: Hedging::Off,
        sequence: 0,
        send_offset: 0,
        received_offset: 0,
    });
    let role = Frame::Role {
        epoch: 1,
        is_metered: false,
    };
    let (mut pipe, accepted) = open_pipe(&acceptor, &[attach, role]).await;
    let Accepted::Stream {
        mut sender,
        mut receiver,
        ..
    } = accepted
    else {
        panic!("the acceptor created no stream");
    };
    sender.finish().unwrap();
    write_frames(&mut pipe, &[build_end_report(false)]).await;
    sender.finished().await.unwrap();
    write_frames(&mut pipe, &[Frame::Fin, Frame::ReportRequest]).await;
    std::thread::sleep(PAUSE_DURATION);
    assert_eq!(receiver.read(&mut [0]).await, Ok(None));
    (pipe, receiver)
}

#[test]
fn a_half_closed_acceptor_does_not_confirm_a_request_that_was_reset_during_its_pause() {
    run_test(async {
        let (mut pipe, receiver) = finish_during_pause().await;
        write_frames(&mut pipe, &[Frame::Reset(9)]).await;
        let guard = receiver.create_pause_guard();
        guard.confirm_peer().await.unwrap_err();
    });
}

#[test]
fn a_half_closed_acceptor_confirms_the_end_only_after_its_client_has_answered() {
    run_test(async {
        let (mut pipe, receiver) = finish_during_pause().await;
        let (guard, mut answer_count) = (receiver.create_pause_guard(), 0);
        loop {
            match read_frame(&mut pipe).await {
                Frame::Close | Frame::Report { has_fin: true, .. } => break,
                Frame::ReportRequest => {
                    answer_count += usize::from(!guard.is_peer_confirmed());
                    write_frames(&mut pipe, &[build_end_report(true)]).await;
                }
                _ => {}
            }
        }
        assert_ne!(answer_count, 0);
        assert!(guard.is_peer_confirmed());
    });
}
