//! An S3 store that is slow or silent, or holds archived objects. The server is a mock.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::extract::Request;
use axum::http::{Method, StatusCode};
use axum::response::{IntoResponse, Redirect, Response};
use tokio::runtime::Runtime;
use trenza_testbed::{Service, Testbed, Upload};

use super::start_s3_nodes;
use crate::operations::*;
use crate::uploads::directory_store::availability::wait_for_available_store;
use crate::uploads::directory_store::identity::wait_for_store_error;

/// Starts the nodes with a server whose `respond` gets each request's method and path.
fn start_with_mock<F: Future<Output = Response> + Send + 'static>(
    vehicle_count: u8,
    request_timeout: Duration,
    respond: impl Fn(Method, String) -> F + Copy + Send + Sync + 'static,
) -> (Testbed, Runtime) {
    let testbed = create_clean_testbed(1, vehicle_count, 200);
    start_testbed_with_mock(testbed, request_timeout, respond)
}

fn start_testbed_with_mock<F: Future<Output = Response> + Send + 'static>(
    mut testbed: Testbed,
    request_timeout: Duration,
    respond: impl Fn(Method, String) -> F + Copy + Send + Sync + 'static,
) -> (Testbed, Runtime) {
    let runtime = Runtime::new().unwrap();
    let listener = runtime
        .block_on(tokio::net::TcpListener::bind((testbed.ip(), 0)))
        .unwrap();
    let address = listener.local_addr().unwrap();
    let router = axum::Router::new().fallback(move |request: Request| async move {
        let (head, body) = request.into_parts();
        let _ = axum::body::to_bytes(body, usize::MAX).await;
        respond(head.method, head.uri.path().to_owned()).await
    });
    runtime.spawn(axum::serve(listener, router).into_future());
    start_s3_nodes(&mut testbed, address, request_timeout);
    (testbed, runtime)
}

fn describe_object(size: usize) -> Response {
    let headers = [
        ("etag", "\"1\""),
        ("last-modified", "Fri, 01 Jan 2027 00:00:00 GMT"),
    ];
    (headers, vec![0; size]).into_response()
}

/// Answers a GET as that of a range which covers all of `content`.
fn serve_content(method: Method, content: Vec<u8>) -> Response {
    let mut response = describe_object(content.len());
    if method != Method::GET {
        return response;
    }
    let range = format!("bytes 0-{}/{}", content.len() - 1, content.len());
    *response.body_mut() = content.into();
    (
        StatusCode::PARTIAL_CONTENT,
        [("content-range", range)],
        response,
    )
        .into_response()
}

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);

#[test]
fn a_name_with_a_backslash_is_refused() {
    let (testbed, _server) =
        start_with_mock(1, DEFAULT_TIMEOUT, |_, _| async { describe_object(0) });
    for (name, size) in [("..\\ambulance-002\\ecg.txt", 100), ("report\\", 2 * MIB)] {
        let mut command = create_send_command(&testbed, name, &generate_bytes(size));
        assert_failure(&mut command, "must not contain a backslash");
    }
}

#[test]
fn a_file_whose_name_an_archived_object_has_gets_its_other_name() {
    let (testbed, _server) = start_with_mock(1, DEFAULT_TIMEOUT, |method, path| async move {
        let error = "<Error><Code>InvalidObjectState</Code></Error>";
        match method {
            Method::PUT if path.ends_with("/ecg.dat") => {
                StatusCode::PRECONDITION_FAILED.into_response()
            }
            Method::GET => (StatusCode::FORBIDDEN, error).into_response(),
            _ => describe_object(3),
        }
    });
    let output = run_successfully(&mut create_send_command(&testbed, "ecg.dat", b"abc"));
    assert!(output.contains("ecg.ba7816bf8f01.dat"), "{output}");
}

#[test]
fn a_write_that_takes_longer_than_the_request_timeout_is_completed() {
    let (testbed, _server) = start_with_mock(1, Duration::from_secs(2), |method, _| async move {
        if method != Method::PUT {
            return serve_content(method, vec![1; MIB]);
        }
        tokio::time::sleep(Duration::from_secs(3)).await;
        describe_object(0)
    });
    run_successfully(&mut create_send_command(
        &testbed,
        "scan.dcm",
        &vec![1; MIB],
    ));
}

#[test]
fn a_maintenance_page_gives_no_receipt() {
    let (testbed, _server) = start_with_mock(1, DEFAULT_TIMEOUT, |method, path| async move {
        match path.contains("redirected") {
            true => Redirect::to("/maintenance.html").into_response(),
            false => serve_content(method, b"<html>".into()),
        }
    });
    // Both have the page's size.
    let names = ["redirected.txt", "rewritten.txt"];
    let _uploads = names.map(|name| Upload::start(&testbed, 0, name, 6).unwrap());
    wait_until("the failures", || {
        let log = testbed.gateways[0].read_log();
        (names.iter()).all(|name| log.contains(&format!("{name}, but does not return its content")))
    });
    wait_for_status(&testbed.gateways[0], "/uploads/saved_count", 0);
}

/// Sends `abc` to a bucket that answers a write with `headers`, and whose consumer removes it at once.
fn has_receipt_beside_consumer<const N: usize>(headers: [(&'static str, &'static str); N]) -> bool {
    let (testbed, _server) = start_with_mock(1, DEFAULT_TIMEOUT, move |method, _| async move {
        match method {
            Method::PUT => headers.into_response(),
            _ => StatusCode::NOT_FOUND.into_response(),
        }
    });
    let output = create_send_command(&testbed, "report", b"abc").output();
    output.unwrap().status.success()
}

#[test]
fn a_small_file_that_a_consumer_removes_at_once_gets_its_receipt() {
    assert!(has_receipt_beside_consumer([(
        "etag",
        "\"900150983cd24fb0d6963f7d28e17f72\""
    )]));
}

const SSE_KMS_HEADER: (&str, &str) = ("x-amz-server-side-encryption", "aws:kms");

#[test]
fn a_removed_file_gets_its_receipt_from_an_encrypted_bucket() {
    let sse_c_header = ("x-amz-server-side-encryption-customer-algorithm", "AES256");
    for header in [SSE_KMS_HEADER, sse_c_header] {
        assert!(has_receipt_beside_consumer([("etag", "\"1\""), header]));
    }
}

#[test]
fn a_maintenance_page_from_an_encrypted_bucket_gives_no_receipt() {
    let (testbed, _server) = start_with_mock(1, DEFAULT_TIMEOUT, |_, path| async move {
        let page = match path.ends_with("empty") {
            true => describe_object(0),
            false => ([("etag", "\"1\"")], "<html>").into_response(),
        };
        ([SSE_KMS_HEADER], page).into_response()
    });
    for name in ["empty", "undated"] {
        assert_failure(
            &mut create_send_command(&testbed, name, b"abc"),
            "not saved",
        );
    }
    wait_for_status(&testbed.gateways[0], "/uploads/saved_count", 0);
}

/// These answers equal those of a proxy that has discarded the write, so the vehicle keeps the file.
#[test]
fn a_removed_file_gets_no_receipt_if_nothing_confirms_its_write() {
    assert!(!has_receipt_beside_consumer([("etag", "\"1\"")]));
}

#[test]
fn an_attempt_fails_if_the_server_is_silent() {
    let (testbed, _server) =
        start_with_mock(1, 10 * DEFAULT_TIMEOUT, |_, _| std::future::pending());
    let _upload = Upload::start(&testbed, 0, "scan.dcm", 2 * MIB).unwrap();
    wait_for_status(&testbed.gateways[0], "/uploads/active_count", 1);
    std::thread::sleep(Duration::from_secs(25));
    wait_until("the failure", || {
        testbed.gateways[0].read_log().contains("has not answered")
    });
}

#[test]
fn comparisons_share_the_part_limit_of_the_node() {
    const SIZE: usize = 9 * MIB;
    const UPLOAD_COUNT: usize = 16;
    /// One part for each upload, and 64 for the node.
    const MAX_READ_COUNT: usize = UPLOAD_COUNT + 64;
    static READ_COUNT: AtomicUsize = AtomicUsize::new(0);
    let (mut testbed, _server) =
        start_with_mock(2, 10 * DEFAULT_TIMEOUT, |method, path| async move {
            if method == Method::HEAD {
                return describe_object(SIZE);
            }
            READ_COUNT.fetch_add(path.contains("/ambulance-").into(), Relaxed);
            std::future::pending().await
        });
    testbed.agents[1].start().unwrap();
    let start_upload =
        |index: usize| Upload::start(&testbed, index % 2, &index.to_string(), SIZE).unwrap();
    let _uploads: Vec<_> = (0..UPLOAD_COUNT).map(start_upload).collect();
    wait_until("the reads", || READ_COUNT.load(Relaxed) >= MAX_READ_COUNT);
    std::thread::sleep(Duration::from_secs(2));
    assert_eq!(READ_COUNT.load(Relaxed), MAX_READ_COUNT);
}

#[test]
fn a_store_that_takes_no_part_bounds_what_the_gateway_receives() {
    const UPLOAD_COUNT: usize = 24;
    /// One for each vehicle, and four for a quarter of `max_buffered_bytes`.
    const RUNNING_COUNT: usize = 3 + 4;
    /// Each of them has 2.5 MiB, and the node 64 extra parts.
    const MAX_BYTES: usize = RUNNING_COUNT * 5 * MIB / 2 + 64 * MIB;
    /// Grown windows up to 1.5 times `max_buffered_bytes`, and the allocators' huge pages.
    const MARGIN_BYTES: usize = 24 * MIB + 40 * MIB;
    let mut testbed = create_clean_testbed(1, 3, 200);
    let limits = toml::toml! { limits = { max_buffered_bytes = (16 * MIB as i64) } };
    testbed.gateways[0].merge_config(limits).unwrap();
    let (mut testbed, _server) =
        start_testbed_with_mock(testbed, 10 * DEFAULT_TIMEOUT, |method, _| async move {
            match method {
                Method::HEAD => StatusCode::NOT_FOUND.into_response(),
                Method::GET => "<ListBucketResult></ListBucketResult>".into_response(),
                _ => std::future::pending().await,
            }
        });
    (testbed.agents[1..].iter_mut()).for_each(|agent| agent.start().unwrap());
    let gateway = &testbed.gateways[0];
    let read_memory = || crate::resources::read_status_kib(gateway, "RssAnon:") as usize * 1024;
    let initial_memory = read_memory();
    let start_upload =
        |index: usize| Upload::start(&testbed, index % 3, &index.to_string(), 20 * MIB).unwrap();
    let _uploads: Vec<_> = (0..UPLOAD_COUNT).map(start_upload).collect();
    wait_for_status(gateway, "/uploads/active_count", UPLOAD_COUNT);
    wait_until("the extra parts", || get_received_bytes(gateway) > 64 * MIB);
    std::thread::sleep(Duration::from_secs(3));
    let growth = read_memory() - initial_memory;
    assert!(growth < MAX_BYTES + MARGIN_BYTES, "{growth} bytes");
    wait_for_status(
        gateway,
        "/uploads/waiting_count",
        UPLOAD_COUNT - RUNNING_COUNT,
    );
}

#[test]
fn a_file_whose_two_names_are_archived_gets_a_third() {
    let (testbed, _server) = start_with_mock(1, DEFAULT_TIMEOUT, |method, path| async move {
        let error = "<Error><Code>InvalidObjectState</Code></Error>";
        match method {
            Method::PUT if path.ends_with("/ecg") || path.ends_with("/ecg.ba7816bf8f01") => {
                StatusCode::PRECONDITION_FAILED.into_response()
            }
            Method::GET => (StatusCode::FORBIDDEN, error).into_response(),
            _ => describe_object(3),
        }
    });
    let output = run_successfully(&mut create_send_command(&testbed, "ecg", b"abc"));
    assert!(
        output.contains("ecg.") && !output.contains("ba7816bf8f01"),
        "{output}"
    );
}

#[test]
fn small_files_share_a_limited_number_of_connections() {
    /// A third of the largest reserve of descriptors.
    const MAX_WRITE_COUNT: usize = 85;
    static WRITE_COUNT: AtomicUsize = AtomicUsize::new(0);
    let (mut testbed, _server) = start_with_mock(2, 10 * DEFAULT_TIMEOUT, |method, _| async move {
        if method == Method::HEAD {
            return describe_object(0);
        }
        WRITE_COUNT.fetch_add(1, Relaxed);
        std::future::pending().await
    });
    for agent in &mut testbed.agents {
        agent.kill();
        let spool = agent.state_directory().with_extension("spool");
        std::fs::create_dir(&spool).unwrap();
        (0..64).for_each(|index| std::fs::write(spool.join(index.to_string()), "1").unwrap());
        let path = spool.to_str().unwrap();
        agent
            .merge_config(toml::toml! { spool_directory = path })
            .unwrap();
        agent.start().unwrap();
    }
    wait_for_status(&testbed.gateways[0], "/uploads/active_count", 128);
    wait_until("a write", || WRITE_COUNT.load(Relaxed) > 0);
    std::thread::sleep(Duration::from_secs(2));
    assert!(WRITE_COUNT.load(Relaxed) <= MAX_WRITE_COUNT);
}

#[test]
fn a_write_that_only_a_403_follows_needs_a_refused_repetition_for_its_receipt() {
    static WRITE_COUNT: AtomicUsize = AtomicUsize::new(0);
    let (testbed, _server) = start_with_mock(1, DEFAULT_TIMEOUT, |method, path| async move {
        match method {
            Method::PUT if path.ends_with("/stored") && WRITE_COUNT.fetch_add(1, Relaxed) > 0 => {
                StatusCode::PRECONDITION_FAILED.into_response()
            }
            Method::PUT => describe_object(0),
            _ => StatusCode::FORBIDDEN.into_response(),
        }
    });
    run_successfully(&mut create_send_command(&testbed, "stored", b"abc"));
    let mut command = create_send_command(&testbed, "discarded", b"abc");
    assert_failure(&mut command, "does not return its content");
}

#[test]
fn a_client_that_cannot_be_created_refuses_uploads_and_stops_no_feed() {
    for (name, value) in [("AWS_TIMEOUT", "60"), ("SSL_CERT_FILE", "/dev/null")] {
        let mut testbed = create_clean_testbed(1, 1, 200);
        let environment = super::build_environment((testbed.ip(), 9).into());
        let gateway = &mut testbed.gateways[0];
        (gateway.merge_config(toml::toml! { upload_store = "s3://fleet/uploads" })).unwrap();
        let [mut check, mut daemon] = ["check", "gateway"].map(|subcommand| {
            let mut command = gateway.create_command(subcommand);
            command
                .env_clear()
                .envs(environment.clone())
                .env(name, value);
            command
        });
        let reason = "cannot create the S3 client";
        assert_failure(&mut check, reason);
        gateway.process = Some(gateway.spawn_logged(&mut daemon).unwrap());
        testbed.agents[0].start().unwrap();
        testbed.connect(0, Service::Monitor).unwrap();
        assert_failure(&mut create_send_command(&testbed, "report", b"1"), reason);
        assert!(
            run_successfully(&mut testbed.gateways[0].create_command("status")).contains(reason)
        );
    }
}

#[test]
fn a_bucket_that_refuses_or_ignores_requests_is_unavailable_without_an_upload() {
    static PHASE: AtomicUsize = AtomicUsize::new(0);
    let (testbed, _server) = start_with_mock(1, DEFAULT_TIMEOUT, |_, _| async {
        match PHASE.load(Relaxed) {
            0 => StatusCode::FORBIDDEN.into_response(),
            1 => std::future::pending().await,
            _ => "<ListBucketResult></ListBucketResult>".into_response(),
        }
    });
    wait_for_status(&testbed.agents[0], "/upload_connection/state", "connected");
    for reason in ["403", "has not answered"] {
        wait_for_store_error(&testbed.gateways[0], reason);
        PHASE.fetch_add(1, Relaxed);
    }
    wait_for_available_store(&testbed.gateways[0]);
}
