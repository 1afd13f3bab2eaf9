//! Each test gives a service what a faulty gateway might, and expects an integrity error.

use std::io::Write;
use std::net::{SocketAddr, TcpStream, UdpSocket};
use std::ops::Range;
use std::time::{Duration, SystemTime};

use tempfile::TempDir;
use trenza_testbed::wait_for;

use super::*;
use crate::plan::FlowId;
use crate::real::clock::Clock;
use crate::real::event_log::read_events;
use crate::recording::EventKind;
use crate::scenario::Scenario;
use crate::workload::Header;
use crate::workload::content::fill_content;

const MONITOR: FlowId = 0;
const UPLOAD: FlowId = 1;
const VIDEO: FlowId = 2;

struct Backend {
    application: &'static Application,
    services: Services,
    directory: TempDir,
}

impl Backend {
    /// The services of a run that has ended, so that the store's consumer returns after one scan.
    fn start() -> Self {
        let scenario = Scenario::parse(include_str!("../../checker/tests/base.toml")).unwrap();
        let mut plan = Plan::new(scenario, 1.0, None).unwrap();
        plan.connector_classes = Some(Vec::new());
        let clock = Clock::new(SystemTime::now() - Duration::from_nanos(2 * plan.duration));
        let directory = tempfile::tempdir().unwrap();
        let application = Application::new(plan, clock, &directory.path().join("events")).unwrap();
        let _context = Box::leak(Box::new(tokio::runtime::Runtime::new().unwrap())).enter();
        Self {
            application,
            services: Services::start(application, ServiceHost::Gateway(0), false).unwrap(),
            directory,
        }
    }

    fn get_address(&self, service: &str) -> SocketAddr {
        self.services.addresses[service].1
    }

    fn build_content(&self, flow: FlowId, bytes: Range<u64>) -> Vec<u8> {
        let mut content = vec![0; (bytes.end - bytes.start) as usize];
        fill_content(
            self.application.plan.get_flow(flow).seed,
            bytes.start,
            &mut content,
        );
        content
    }

    fn build_message(&self, flow: FlowId, bytes: Range<u64>) -> Vec<u8> {
        let header = Header {
            flow,
            attempt: 0,
            offset: bytes.start,
        };
        [
            header.encode().to_be_bytes().to_vec(),
            self.build_content(flow, bytes),
        ]
        .concat()
    }

    fn wait_for_event(&self, expected: EventKind) {
        wait_for(&format!("{expected:?}"), || {
            let mut is_found = false;
            read_events(&self.directory.path().join("events"), |event| {
                is_found |= event.kind == expected
            })?;
            Ok(is_found.then_some(()))
        })
        .unwrap();
    }

    fn wait_for_error(&self, description: &str) {
        self.wait_for_event(EventKind::IntegrityError(description.into()));
    }
}

#[test]
fn tcp_service_reports_a_repeated_sample_and_a_clean_end() {
    let backend = Backend::start();
    let mut socket = TcpStream::connect(backend.get_address("monitor-tcp")).unwrap();
    socket
        .write_all(&backend.build_message(MONITOR, 0..200))
        .unwrap();
    backend.wait_for_event(EventKind::Read(0..200));
    socket
        .write_all(&backend.build_content(MONITOR, 100..200))
        .unwrap();
    backend.wait_for_error("unexpected byte at offset 200");
    socket.shutdown(std::net::Shutdown::Write).unwrap();
    backend.wait_for_error("clean end of a connection that no application ended");
}

#[test]
fn udp_service_reports_a_repeated_and_a_truncated_datagram() {
    let backend = Backend::start();
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let flow = backend.application.plan.get_flow(VIDEO);
    let mut frames = (0..)
        .map(|frame| flow.get_bytes(frame))
        .filter(|bytes| bytes.end - bytes.start < 1300);
    let (first, second) = (frames.next().unwrap(), frames.next().unwrap());
    for bytes in [
        first.clone(),
        first.clone(),
        second.start..second.start + 10,
    ] {
        socket
            .send_to(
                &backend.build_message(VIDEO, bytes),
                backend.get_address("video-udp"),
            )
            .unwrap();
    }
    backend.wait_for_error(&format!(
        "repeated or reordered datagram at offset {}",
        first.start
    ));
    backend.wait_for_error(&format!(
        "the datagram at offset {} has 10 bytes",
        second.start
    ));
    backend.wait_for_event(EventKind::Read(first));
}

#[test]
fn store_consumer_reports_an_altered_file() {
    let backend = Backend::start();
    let store = backend.directory.path().join("store");
    std::fs::create_dir_all(store.join("vehicle")).unwrap();
    let mut altered = backend.build_content(UPLOAD, 10_000..20_000);
    altered[5] ^= 1;
    std::fs::write(
        store.join("vehicle/1-0"),
        backend.build_content(UPLOAD, 0..10_000),
    )
    .unwrap();
    std::fs::write(store.join("vehicle/1-10000"), altered).unwrap();
    StoreConsumer::new(backend.application, &store, 0)
        .unwrap()
        .run()
        .unwrap();
    backend.wait_for_event(EventKind::Stored(0..10_000));
    backend.wait_for_error("unexpected byte at offset 10005");
}
