//! `health_check`, and the control streams that carry its verdicts.

use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};

use super::measured_feed::Task;
use super::*;

/// The status code with which a [`HealthServer`] accepts nothing.
const HANG: u16 = 0;

struct HealthServer {
    url: String,
    status_code: Arc<AtomicU16>,
    _task: Task,
}

impl HealthServer {
    fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let status_code = Arc::new(AtomicU16::new(200));
        Self {
            url: format!("http://{}/ready", listener.local_addr().unwrap()),
            status_code: Arc::clone(&status_code),
            _task: Task::spawn(Duration::from_millis(5), move || {
                let code = status_code.load(Relaxed);
                if code != HANG
                    && let Ok((mut socket, _)) = listener.accept()
                {
                    let _ = socket.read(&mut [0; 4096]);
                    let _ = write!(socket, "HTTP/1.1 {code} X\r\ncontent-length: 0\r\n\r\n");
                }
            }),
        }
    }
}

/// Gives the monitor service `instance_count` instances, each with its own health check.
fn start_checked_services(
    instance_count: u8,
    has_connectors: bool,
) -> (Testbed, Vec<HealthServer>) {
    let mut testbed = create_clean_testbed(instance_count, 1, 200);
    testbed.configure_peers().unwrap();
    let mut hosts = &mut testbed.gateways;
    if has_connectors {
        testbed.add_connectors(instance_count.into()).unwrap();
        hosts = &mut testbed.connectors;
    }
    let servers = Vec::from_iter(hosts.iter_mut().map(|host| {
        let server = HealthServer::start();
        let text = std::fs::read_to_string(host.config_path()).unwrap();
        let mut config: toml::Table = text.parse().unwrap();
        let service = config["services"][Service::Monitor as usize].as_table_mut();
        (service.unwrap()).insert("health_check".into(), server.url.as_str().into());
        host.remove_config_key("services").unwrap();
        host.merge_config(config).unwrap();
        server
    }));
    let config = toml! { metrics_listen = (format!("{}:30000", testbed.ip())) };
    testbed.agents[0].merge_config(config).unwrap();
    testbed.start().unwrap();
    wait_for_status(&testbed.agents[0], "/realtime/service_state", "healthy");
    (testbed, servers)
}

fn get_agent_page(testbed: &Testbed, path: &str) -> (u16, String) {
    get_http((testbed.ip(), 30000).into(), path)
}

fn get_text_status(node: &Node) -> String {
    String::from_utf8(node.create_command("status").output().unwrap().stdout).unwrap()
}

fn check_diversion(has_connectors: bool) {
    let (testbed, servers) = start_checked_services(2, has_connectors);
    let find_instance = || testbed.connect(0, Service::Monitor).unwrap().gateway_index;
    let mut feed = testbed.connect(0, Service::Monitor).unwrap();
    let failed_index = feed.gateway_index;
    servers[failed_index].status_code.store(503, Relaxed);
    wait_until("another instance", || find_instance() != failed_index);
    // The agent tries to return to its first gateway after 10 s.
    let start = Instant::now();
    while start.elapsed() < Duration::from_secs(12) {
        assert_ne!(find_instance(), failed_index);
    }
    let reason = "monitor: the service's health_check fails, or its host is silent";
    wait_for_status(&testbed.gateways[0], "/vehicles/0/reasons/0", reason);
    wait_for_status(&testbed.gateways[0], "/vehicles/0/state", "late");
    assert_eq!(get_agent_page(&testbed, "/readyz").0, 503);
    feed.client.write_all(b"sample").unwrap();
    feed.server.read_exact(&mut [0; 6]).unwrap();

    drop(feed);
    wait_for_status(&testbed.agents[0], "/realtime/service_state", "healthy");
    wait_for_status(&testbed.gateways[0], "/vehicles/0/state", "healthy");
    servers[failed_index].status_code.store(200, Relaxed);
    servers[1 - failed_index].status_code.store(HANG, Relaxed);
    wait_until("the first instance", || find_instance() == failed_index);
}

#[test]
fn new_connections_leave_a_failing_direct_service_and_its_feed_is_late() {
    check_diversion(false);
}

#[test]
fn new_connections_leave_a_failing_connectors_service_and_its_feed_is_late() {
    check_diversion(true);
}

#[test]
fn new_connections_stay_until_the_other_instance_accepts_them() {
    for (has_connectors, name) in [(false, "other"), (false, "monitor"), (true, "monitor")] {
        let (mut testbed, servers) = start_checked_services(2, has_connectors);
        let index = testbed.connect(0, Service::Monitor).unwrap().gateway_index;
        let address = format!("{}:30002", testbed.ip());
        let other =
            (testbed.connectors.get_mut(1 - index)).unwrap_or(&mut testbed.gateways[1 - index]);
        other.remove_config_key("services").unwrap();
        (other.merge_config(toml! { services = [{ name = name, tcp = (address.clone()) }] }))
            .unwrap();
        other.send_signal(Signal::HUP).unwrap();
        servers[index].status_code.store(503, Relaxed);
        let start = Instant::now();
        while start.elapsed() < Duration::from_secs(5) {
            assert_eq!(
                testbed.connect(0, Service::Monitor).unwrap().gateway_index,
                index
            );
        }
        if has_connectors {
            let listener = TcpListener::bind(address).unwrap();
            listener.set_nonblocking(true).unwrap();
            sleep(Duration::from_secs(2));
            assert!(listener.accept().is_err(), "the service has seen a probe");
            let mut clients = Vec::new();
            wait_until("a connection to the other instance", || {
                clients.push(testbed.dial(0, Service::Monitor).unwrap());
                sleep(Duration::from_millis(200));
                listener.accept().is_ok()
            });
        }
    }
}

#[test]
fn a_service_whose_every_instance_fails_still_gets_connections() {
    for (instance_count, has_connectors) in [(1, false), (2, false), (2, true)] {
        let (testbed, servers) = start_checked_services(instance_count, has_connectors);
        let host = testbed.connectors.first().unwrap_or(&testbed.gateways[0]);
        (servers.iter()).for_each(|server| server.status_code.store(302, Relaxed));
        wait_for_status(&testbed.agents[0], "/realtime/late", true);
        wait_for_status(host, "/services/0/health_error", "HTTP status 302 Found");
        assert!(get_text_status(host).contains("monitor: health_check fails: HTTP status 302"));
        for _ in 0..10 {
            testbed.connect(0, Service::Monitor).unwrap();
        }
        (servers.iter()).for_each(|server| server.status_code.store(204, Relaxed));
        wait_for_status(&testbed.agents[0], "/realtime/late", false);
    }
}

#[test]
fn a_reload_without_the_check_makes_a_service_unverified_which_raises_no_alarm() {
    let (mut testbed, servers) = start_checked_services(1, false);
    // It keeps the previous configuration in use.
    let feed = testbed.connect(0, Service::Monitor).unwrap();
    servers[0].status_code.store(500, Relaxed);
    wait_for_status(&testbed.agents[0], "/realtime/late", true);
    let address = feed.server.local_addr().unwrap().to_string();
    let gateway = &mut testbed.gateways[0];
    gateway.remove_config_key("services").unwrap();
    (gateway.merge_config(toml! { services = [{ name = "monitor", tcp = address }] })).unwrap();
    gateway.send_signal(Signal::HUP).unwrap();
    (&feed.client).write_all(b"unread request").unwrap();

    let (agent, gateway) = (&testbed.agents[0], &testbed.gateways[0]);
    wait_for_status(
        gateway,
        "/vehicles/0/report/feed/service_state",
        "unverified",
    );
    let metrics = get_http(testbed.get_gateway_address(0), "/metrics").1;
    for line in ["trenza_vehicles_unverified 1", "{state=\"healthy\"} 1"] {
        assert!(metrics.replace("{}", "").contains(line), "{metrics}");
    }
    assert!(get_text_status(gateway).contains("1 with an unverified service"));
    assert!(get_text_status(agent).contains("service unverified"));
    let metrics = get_agent_page(&testbed, "/metrics").1;
    assert!(metrics.lines().any(|line| {
        line.starts_with("trenza_service_state{service=\"monitor\"")
            && line.contains("state=\"unverified\"} 1")
    }));
    assert_eq!(get_agent_page(&testbed, "/readyz").0, 200);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_skips_unknown_control_messages_and_survives_invalid_ones() {
    let testbed = start_clean_testbed(1, 1);
    let (_endpoint, connection) = connect_client(&testbed, "ambulance-001").await;
    for (message, is_valid) in [("[", false), (r#"{"type":"later","value":1}"#, true)] {
        let messages = [
            r#"{"type":"control","class":"standard"}"#,
            r#"{"type":"hello","capabilities":["later"]}"#,
            message,
            r#"{"type":"subscribe","service":"monitor"}"#,
        ];
        let (_send, mut receive) = send_messages(&connection, &messages).await;
        let mut text = String::new();
        while !text.contains("unverified") {
            let read = receive.read_with(|bytes| text += &String::from_utf8_lossy(bytes));
            let Ok(Some(())) = read.await else { break };
        }
        assert_eq!(text.contains("unverified"), is_valid, "{text}");
    }
}
