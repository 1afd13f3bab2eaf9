//! Uploads to a real S3-compatible server, SeaweedFS.

mod faults;

use std::fs::File;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use futures_util::TryStreamExt;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::{ObjectStore, ObjectStoreExt};
use tokio::runtime::Runtime;
use toml::toml;
use trenza_testbed::{Process, Testbed, Upload, WAIT_TIMEOUT};

use crate::operations::*;
use crate::uploads::finish_on_other_gateway;

/// Replaces the S3 client's default of 30 s, so that a test exceeds it sooner.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(8);

pub struct S3Server {
    pub address: SocketAddr,
    client: AmazonS3,
    runtime: Runtime,
    _process: Process,
    _lock: File,
}

fn build_environment(endpoint: SocketAddr) -> [(&'static str, String); 4] {
    [
        ("AWS_ENDPOINT", format!("http://{endpoint}")),
        ("AWS_ALLOW_HTTP", "true".to_owned()),
        ("AWS_ACCESS_KEY_ID", "test-key".to_owned()),
        ("AWS_SECRET_ACCESS_KEY", "test-secret".to_owned()),
    ]
}

/// Starts the gateways with a store at `endpoint`, and the first agent.
fn start_s3_nodes(testbed: &mut Testbed, endpoint: SocketAddr, request_timeout: Duration) {
    for gateway in &mut testbed.gateways {
        gateway
            .merge_config(toml! { upload_store = "s3://fleet/uploads" })
            .unwrap();
        let mut command = gateway.create_command("gateway");
        command.env_clear().envs(build_environment(endpoint));
        command.env("AWS_TIMEOUT", format!("{request_timeout:?}"));
        gateway.process = Some(gateway.spawn_logged(&mut command).unwrap());
    }
    testbed.agents[0].start().unwrap();
}

impl S3Server {
    pub fn start(testbed: &Testbed) -> Self {
        // The components of two servers would meet at /tmp/seaweedfs-*-<port>.sock.
        let lock_ports = |port_prefix: u16| {
            let lock = File::create(format!("/tmp/trenza-seaweedfs-{port_prefix}.lock")).unwrap();
            lock.try_lock().is_ok().then_some((port_prefix, lock))
        };
        let (prefix, lock) = (3100..3200).find_map(lock_ports).unwrap();
        let s3_port = prefix * 10 + 7;
        let ip = testbed.ip();
        let environment = build_environment((ip, s3_port).into());
        let directory = testbed.directory().join("s3");
        std::fs::create_dir(&directory).unwrap();
        // Each component also listens for gRPC, by default on an ephemeral port number.
        let arguments = format!(
            "server -dir=. -ip={ip} -master.telemetry=false -master.volumeSizeLimitMB=256 \
             -master.port={prefix}0 -master.port.grpc={prefix}1 -volume.port={prefix}2 \
             -volume.port.grpc={prefix}3 -volume.max=32 -filer.port={prefix}4 -filer.port.grpc={prefix}5 \
             -filer.localSocket=filer.sock -s3 -s3.port={s3_port} -s3.port.grpc={prefix}6 \
             -s3.port.iceberg=0 -s3.localSocket=s3.sock"
        );
        let mut command = Command::new("weed");
        command
            .args(arguments.split_whitespace())
            .envs(environment.clone());
        command.current_dir(directory).stderr(Stdio::null());
        let process = Process::spawn(&mut command).expect("weed must be on PATH; see scripts/test");
        wait_until("the S3 server", || {
            TcpStream::connect((ip, s3_port)).is_ok()
        });
        let mut builder = AmazonS3Builder::new().with_bucket_name("fleet");
        for (key, value) in &environment {
            builder = builder.with_config(key.to_lowercase().parse().unwrap(), value);
        }
        let server = Self {
            address: (ip, s3_port).into(),
            client: builder.build().unwrap(),
            runtime: Runtime::new().unwrap(),
            _process: process,
            _lock: lock,
        };
        // The first write creates the bucket. Later ones stall until its volumes exist, 15 s later.
        server.write_object("created", &"x".repeat(MIB));
        let volume_path = testbed.directory().join("s3/fleet_2.dat");
        wait_until("the bucket's volumes", || volume_path.exists());
        server
    }

    /// Starts the gateways, which reach the server at `endpoint`, and the agent.
    pub fn start_nodes(&self, testbed: &mut Testbed, endpoint: SocketAddr) {
        start_s3_nodes(testbed, endpoint, REQUEST_TIMEOUT);
    }

    fn write_object(&self, key: &str, content: &str) {
        let write = async {
            self.client
                .put(&key.into(), content.to_owned().into())
                .await
        };
        self.runtime.block_on(write).unwrap();
    }

    fn list_keys(&self, prefix: &str) -> Vec<String> {
        let list = async {
            let objects = self.client.list(Some(&prefix.into()));
            objects
                .map_ok(|object| object.location.to_string())
                .try_collect()
                .await
        };
        self.runtime.block_on(list).unwrap()
    }

    pub fn read_upload(&self, name: &str) -> Vec<u8> {
        let key = format!("uploads/ambulance-001/{name}").into();
        let read = async { self.client.get(&key).await?.bytes().await };
        self.runtime.block_on(read).unwrap().into()
    }
}

#[test]
#[ignore = "needs SeaweedFS; scripts/test runs it"]
fn s3_uploads_resume_on_another_node_and_never_overwrite() {
    let mut testbed = create_clean_testbed(2, 1, 50);
    let server = S3Server::start(&testbed);
    server.start_nodes(&mut testbed, server.address);

    let mut upload = Upload::start(&testbed, 0, "scan.dcm", 20 * MIB).unwrap();
    wait_until("parts", || server.list_keys("uploads/.trenza").len() >= 10);
    assert_eq!(server.list_keys("uploads/ambulance-001"), [""; 0]);
    let received_bytes = finish_on_other_gateway(&mut testbed, &mut upload);
    assert!(
        (MIB..14 * MIB).contains(&received_bytes),
        "{received_bytes}"
    );

    std::fs::create_dir(testbed.directory().join("copy")).unwrap();
    for size in [100, 2 * MIB] {
        let content = generate_bytes(size);
        let [first, repeated] = [0; 2].map(|_| {
            let output = run_successfully(&mut create_send_command(
                &testbed,
                "copy/scan.dcm",
                &content,
            ));
            output.rsplit('"').nth(1).unwrap().to_owned()
        });
        assert_eq!(first, repeated);
        assert!(server.read_upload(&first) == content);
    }
    assert!(server.read_upload("scan.dcm") == std::fs::read(&upload.source_path).unwrap());
    assert_eq!(server.list_keys("uploads").len(), 3);
}

/// Relays TCP from `listener` to `target`, and passes each request line to `intercept` first.
/// If that returns an HTTP status, the proxy answers the request itself.
fn spawn_proxy(
    listener: TcpListener,
    target: SocketAddr,
    intercept: impl Fn(&str) -> Option<u16> + Clone + Send + 'static,
) {
    let relay = move |mut client: TcpStream| {
        let mut server = TcpStream::connect(target)?;
        let (mut reader, mut writer) = (server.try_clone()?, client.try_clone()?);
        thread::spawn(move || io::copy(&mut reader, &mut writer));
        let mut buffer = [0; 1 << 16];
        while let length @ 1.. = client.read(&mut buffer)? {
            let text = String::from_utf8_lossy(&buffer[..length.min(1024)]);
            let request_line = text.split_once(" HTTP/1.1\r\n").map(|(line, _)| line);
            if let Some(status) = request_line.and_then(&intercept) {
                let headers = "Connection: close\r\nContent-Length: 0";
                write!(client, "HTTP/1.1 {status} Error\r\n{headers}\r\n\r\n")?;
                return io::copy(&mut client, &mut io::sink()).map(drop);
            }
            server.write_all(&buffer[..length])?;
        }
        io::Result::Ok(())
    };
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let relay = relay.clone();
            thread::spawn(move || relay(client));
        }
    });
}

/// Starts a gateway that reaches a new server through a proxy with `intercept`, and an agent.
fn start_proxied_testbed(
    intercept: impl Fn(&str) -> Option<u16> + Clone + Send + 'static,
) -> (Testbed, S3Server) {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let server = S3Server::start(&testbed);
    let listener = TcpListener::bind((testbed.ip(), 0)).unwrap();
    server.start_nodes(&mut testbed, listener.local_addr().unwrap());
    spawn_proxy(listener, server.address, intercept);
    (testbed, server)
}

fn is_completion(request_line: &str) -> bool {
    request_line.starts_with("POST") && request_line.contains("?uploadId=")
}

#[test]
#[ignore = "needs SeaweedFS; scripts/test runs it"]
fn s3_keeps_a_file_that_takes_the_name_during_an_assembly() {
    // Each CreateMultipartUpload request waits until the channel that it sends is dropped.
    let (pause_sender, pauses) = mpsc::channel();
    let (testbed, server) = start_proxied_testbed(move |request_line| {
        if request_line.contains("?uploads") {
            pause_request(&pause_sender);
        }
        None
    });

    let mut upload = Upload::start(&testbed, 0, "scan.dcm", 9 * MIB).unwrap();
    let pause = pauses.recv_timeout(WAIT_TIMEOUT).unwrap();
    server.write_object("uploads/ambulance-001/scan.dcm", "earlier");
    drop((pauses, pause));
    assert!(upload.process.wait_for_exit().unwrap().success());

    assert_eq!(server.read_upload("scan.dcm"), b"earlier");
    let keys = server.list_keys("uploads");
    assert_eq!(keys.len(), 2);
    let tagged_key = keys.iter().find(|key| !key.ends_with("/scan.dcm")).unwrap();
    let content = server.read_upload(tagged_key.rsplit('/').next().unwrap());
    assert!(content == std::fs::read(&upload.source_path).unwrap());
}

#[test]
#[ignore = "needs SeaweedFS; scripts/test runs it"]
fn s3_completes_an_abandoned_assembly_for_a_rerun_of_send() {
    assert_rerun_reuses_assembly(false);
}

#[test]
#[ignore = "needs SeaweedFS; scripts/test runs it"]
fn s3_keeps_an_abandoned_assembly_for_a_delayed_rerun_of_send() {
    assert_rerun_reuses_assembly(true);
}

/// The sender passes the check before the first completion request, and fails that before its retry.
#[test]
#[ignore = "needs SeaweedFS; scripts/test runs it"]
fn s3_keeps_an_assembly_whose_rerun_ends_between_the_sender_checks() {
    static ASSEMBLY_COUNT: AtomicUsize = AtomicUsize::new(0);
    let (pause_sender, pauses) = mpsc::channel();
    let (testbed, server) = start_proxied_testbed(move |request_line| {
        ASSEMBLY_COUNT.fetch_add(request_line.contains("?uploads").into(), Relaxed);
        (is_completion(request_line) && pause_request(&pause_sender)).then_some(503)
    });
    let (agent, content) = (&testbed.agents[0], generate_bytes(2 * MIB));
    let mut command = create_send_command(&testbed, "scan.dcm", &content);
    let first_run = agent.spawn_logged(&mut command).unwrap();
    let pause = pauses.recv_timeout(WAIT_TIMEOUT).unwrap();
    drop((first_run, pauses));
    wait_for_status(agent, "/uploads/active_count", 0);
    // This upload follows the reset on the same connection.
    run_successfully(&mut create_send_command(&testbed, "other", b"other"));
    drop(pause);
    wait_for_status(&testbed.gateways[0], "/uploads/active_count", 0);
    assert_eq!(server.list_keys("uploads/ambulance-001").len(), 1);
    run_successfully(&mut command);
    assert_eq!(ASSEMBLY_COUNT.load(Relaxed), 1, "the assembly was repeated");
    assert!(server.read_upload("scan.dcm") == content);
}

/// Waits until the channel that it sends is dropped. Returns false if nothing receives that.
fn pause_request(pause_sender: &mpsc::Sender<mpsc::Sender<()>>) -> bool {
    let (resume_sender, resume_receiver) = mpsc::channel();
    pause_sender.send(resume_sender).is_ok() && resume_receiver.recv().is_err()
}

/// Each CreateMultipartUpload request waits until the channel that it sends is dropped.
fn start_testbed_with_paused_assemblies() -> (Testbed, S3Server, mpsc::Receiver<mpsc::Sender<()>>) {
    let (pause_sender, pauses) = mpsc::channel();
    let (testbed, server) = start_proxied_testbed(move |request_line| {
        if request_line.contains("?uploads") {
            pause_request(&pause_sender);
        }
        None
    });
    (testbed, server, pauses)
}

/// With `is_delayed`, the rerun starts after the abandoned attempt has ended.
fn assert_rerun_reuses_assembly(is_delayed: bool) {
    let (testbed, server, pauses) = start_testbed_with_paused_assemblies();
    let (agent, content) = (&testbed.agents[0], generate_bytes(2 * MIB));
    let mut command = create_send_command(&testbed, "scan.dcm", &content);
    let first_run = agent.spawn_logged(&mut command).unwrap();
    let pause = pauses.recv_timeout(WAIT_TIMEOUT).unwrap();
    drop(first_run);
    wait_for_status(agent, "/uploads/active_count", 0);
    let mut pause = Some(pause);
    if is_delayed {
        drop(pause.take());
        wait_for_status(&testbed.gateways[0], "/uploads/active_count", 0);
    }
    let mut rerun = agent.spawn_logged(&mut command).unwrap();
    wait_until("the rerun", || {
        is_delayed || agent.read_log().contains("is in progress")
    });
    drop(pause);
    wait_until("the file", || {
        assert!(pauses.try_recv().is_err(), "the assembly was repeated");
        !server.list_keys("uploads/ambulance-001").is_empty()
    });
    assert!(rerun.wait_for_exit().unwrap().success());
    assert!(server.read_upload("scan.dcm") == content);
}

#[test]
#[ignore = "needs SeaweedFS; scripts/test runs it"]
fn s3_saves_large_files_and_replaces_none_if_head_is_forbidden() {
    let (testbed, server) =
        start_proxied_testbed(|request_line| request_line.starts_with("HEAD").then_some(403));
    let contents = [2 * MIB, 3 * MIB].map(generate_bytes);
    for content in &contents {
        run_successfully(&mut create_send_command(&testbed, "scan.dcm", content));
    }
    assert!(server.read_upload("scan.dcm") == contents[0]);
    assert_eq!(server.list_keys("uploads").len(), 2);
}

#[test]
#[ignore = "needs SeaweedFS; scripts/test runs it"]
fn s3_conflicts_on_a_free_name_are_retried() {
    let request_count = Arc::new(AtomicUsize::new(0));
    let (testbed, server) = start_proxied_testbed(move |request_line| {
        let is_conditional =
            is_completion(request_line) || request_line == "PUT /fleet/uploads/ambulance-001/small";
        (is_conditional && request_count.fetch_add(1, Relaxed).is_multiple_of(2)).then_some(409)
    });
    for (name, size) in [("small", 100), ("large", 20 * MIB)] {
        let content = generate_bytes(size);
        run_successfully(&mut create_send_command(&testbed, name, &content));
        assert!(server.read_upload(name) == content);
    }
    assert_eq!(server.list_keys("uploads").len(), 2);
}

#[test]
#[ignore = "needs SeaweedFS; scripts/test runs it"]
fn s3_completion_is_awaited_past_the_timeout_of_other_requests() {
    let (testbed, server) = start_proxied_testbed(|request_line| {
        if is_completion(request_line) {
            thread::sleep(REQUEST_TIMEOUT + Duration::from_secs(1));
        }
        None
    });
    let mut upload = Upload::start(&testbed, 0, "scan.dcm", 20 * MIB).unwrap();
    assert!(upload.process.wait_for_exit().unwrap().success());
    assert!(server.read_upload("scan.dcm") == std::fs::read(&upload.source_path).unwrap());
}

#[test]
#[ignore = "needs SeaweedFS; scripts/test runs it"]
fn s3_requests_of_one_upload_overlap() {
    const SIZE_MIB: usize = 128;
    /// The numbers of part writes and of segment writes that are delayed now, and their maxima.
    static ACTIVE_COUNTS: [AtomicUsize; 2] = [const { AtomicUsize::new(0) }; 2];
    static MAX_COUNTS: [AtomicUsize; 2] = [const { AtomicUsize::new(0) }; 2];
    let (mut testbed, server) = start_proxied_testbed(|request_line| {
        let index = usize::from(request_line.contains("uploadId"));
        let increment = usize::from(request_line.starts_with("PUT"));
        let active_count = ACTIVE_COUNTS[index].fetch_add(increment, Relaxed) + increment;
        MAX_COUNTS[index].fetch_max(active_count, Relaxed);
        thread::sleep(Duration::from_millis(100));
        ACTIVE_COUNTS[index].fetch_sub(increment, Relaxed);
        None
    });
    let gateway = testbed.get_gateway_address(0).to_string();
    testbed.agents[0]
        .merge_config(toml! { gateways = [gateway] })
        .unwrap();
    testbed.agents[0].start().unwrap();
    let content = generate_bytes(SIZE_MIB * MIB);
    let mut command = create_send_command(&testbed, "scan.dcm", &content);
    let start_time = Instant::now();
    run_successfully(&mut command);
    println!(
        "{:.1} MiB/s",
        SIZE_MIB as f64 / start_time.elapsed().as_secs_f64()
    );
    assert!(server.read_upload("scan.dcm") == content);
    assert!(
        MAX_COUNTS.iter().all(|count| count.load(Relaxed) > 1),
        "{MAX_COUNTS:?}"
    );
}

#[test]
#[ignore = "needs SeaweedFS; scripts/test runs it"]
fn s3_retries_save_no_copy_of_a_file_that_has_grown() {
    // Each conditional request waits until the channel that it sends is dropped, and then fails.
    let (pause_sender, pauses) = mpsc::channel();
    let (testbed, server) = start_proxied_testbed(move |request_line| {
        let is_conditional = is_completion(request_line)
            || request_line == "PUT /fleet/uploads/ambulance-001/ecg.dat";
        is_conditional.then(|| {
            pause_request(&pause_sender);
            503
        })
    });
    let (agent, gateway) = (&testbed.agents[0], &testbed.gateways[0]);
    for size in [100, 2 * MIB] {
        let mut upload = Upload::start(&testbed, 0, "ecg.dat", size).unwrap();
        let pause = pauses.recv_timeout(WAIT_TIMEOUT).unwrap();
        std::fs::write(&upload.source_path, generate_bytes(2 * size)).unwrap();
        assert!(!upload.process.wait_for_exit().unwrap().success());
        wait_for_status(agent, "/uploads/active_count", 0);
        // This upload follows the reset on the same connection.
        run_successfully(&mut create_send_command(&testbed, "other", b"other"));
        drop(pause);
        wait_until("the end of the attempt", || {
            assert!(pauses.try_recv().is_err(), "the write was repeated");
            get_status(gateway)["uploads"]["active_count"] == 0
        });
    }
    assert_eq!(server.list_keys("uploads/ambulance-001").len(), 1);
}

#[test]
#[ignore = "needs SeaweedFS; scripts/test runs it"]
fn s3_keeps_both_versions_of_a_file_that_grows_during_the_last_write() {
    // The conditional request waits until the channel that it sends is dropped.
    let (pause_sender, pauses) = mpsc::channel();
    let (testbed, server) = start_proxied_testbed(move |request_line| {
        if request_line == "PUT /fleet/uploads/ambulance-001/ecg.dat" {
            pause_request(&pause_sender);
        }
        None
    });
    let mut upload = Upload::start(&testbed, 0, "ecg.dat", 100).unwrap();
    let pause = pauses.recv_timeout(WAIT_TIMEOUT).unwrap();
    let (old_content, new_content) = (
        std::fs::read(&upload.source_path).unwrap(),
        generate_bytes(200),
    );
    std::fs::write(&upload.source_path, &new_content).unwrap();
    assert!(!upload.process.wait_for_exit().unwrap().success());
    drop((pause, pauses));
    wait_for_status(&testbed.gateways[0], "/uploads/active_count", 0);
    run_successfully(&mut create_send_command(&testbed, "ecg.dat", &new_content));
    let keys = server.list_keys("uploads/ambulance-001");
    let tagged_key = keys.iter().find(|key| !key.ends_with("/ecg.dat")).unwrap();
    assert_eq!(server.read_upload("ecg.dat"), old_content);
    assert_eq!(
        server.read_upload(tagged_key.rsplit('/').next().unwrap()),
        new_content
    );
}
