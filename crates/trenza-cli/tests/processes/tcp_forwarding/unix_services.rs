//! Services on Unix stream sockets, behind a gateway and behind a connector.

use std::io::ErrorKind;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::{scope, sleep};

use trenza_testbed::Node;

use super::aborts::abort_socket;
use super::*;
use crate::connector::upgrade::upgrade_connector;
use crate::support::PROGRAM;

struct Deployment {
    testbed: Testbed,
    forward: SocketAddr,
    listener: UnixListener,
    path: PathBuf,
}

impl Deployment {
    fn start(has_connector: bool, class: &str, proxy_protocol: bool) -> Self {
        let mut testbed = create_clean_testbed(1, 1, 200);
        let forward = SocketAddr::from((testbed.ip(), 30000));
        let table = toml! {
            [[forwards]]
            service = "extra"
            tcp_listen = (forward.to_string())
            class = class
        };
        testbed.agents[0].merge_config(table).unwrap();
        if has_connector {
            testbed.add_connectors(1).unwrap();
            testbed.add_connector_service("extra").unwrap();
        }
        let node = (testbed.connectors.first_mut()).unwrap_or(&mut testbed.gateways[0]);
        let service = toml! {
            [[services]]
            name = "extra"
            unix = "extra.sock"
            proxy_protocol = proxy_protocol
        };
        node.merge_config(service).unwrap();
        let path = node.config_path().with_file_name("extra.sock");
        let listener = bind_listener(&path);
        testbed.start().unwrap();
        Self {
            testbed,
            forward,
            listener,
            path,
        }
    }

    fn get_node(&self) -> &Node {
        (self.testbed.connectors.first()).unwrap_or(&self.testbed.gateways[0])
    }

    fn accept_connection(&self) -> UnixStream {
        let (server, _) = retry_interrupted(|| self.listener.accept()).unwrap();
        server.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
        server
    }

    fn open_connection(&self) -> (TcpStream, UnixStream) {
        (connect(self.forward), self.accept_connection())
    }
}

fn bind_listener(path: &Path) -> UnixListener {
    let listener = UnixListener::bind(path).unwrap();
    (SockRef::from(&listener).set_read_timeout(Some(WAIT_TIMEOUT))).unwrap();
    listener
}

/// Returns the bytes, and whether their end is clean by the manual's rule.
fn read_request(mut server: &UnixStream) -> (Vec<u8>, bool) {
    let mut bytes = Vec::new();
    let is_clean =
        server.read_to_end(&mut bytes).is_ok() && SockRef::from(server).send(&[]).is_ok();
    (bytes, is_clean)
}

#[test]
fn each_direction_blocks_and_ends_by_itself() {
    for has_connector in [false, true] {
        let deployment = Deployment::start(has_connector, "standard", false);
        let (mut client, mut server) = deployment.open_connection();
        let data = generate_bytes(5_000_000);
        scope(|scope| {
            scope.spawn(|| {
                client.write_all(&data).unwrap();
                client.shutdown(Shutdown::Write).unwrap();
            });
            sleep(Duration::from_millis(500));
            assert!(read_request(&server) == (data.clone(), true));
        });
        scope(|scope| {
            scope.spawn(|| {
                server.write_all(&data).unwrap();
                drop(server);
            });
            sleep(Duration::from_millis(500));
            assert!(read_to_end(&client) == data);
        });

        let (mut client, server) = deployment.open_connection();
        server.shutdown(Shutdown::Write).unwrap();
        assert_eq!(read_to_end(&client), b"");
        client.write_all(b"request").unwrap();
        drop(client);
        assert_eq!(read_request(&server).0, b"request");
    }
}

#[test]
fn an_abort_and_a_crash_differ_from_a_clean_end() {
    for has_connector in [false, true] {
        let mut deployment = Deployment::start(has_connector, "standard", false);
        let (client, server) = deployment.open_connection();
        abort_socket(client);
        assert!(!read_request(&server).1);

        // The greeting draws a reset from the closed client.
        let (mut client, mut server) = deployment.open_connection();
        client.write_all(b"message").unwrap();
        drop(client);
        server.write_all(b"greeting").unwrap();
        sleep(Duration::from_secs(2));
        assert_eq!(read_request(&server), (b"message".to_vec(), true));
        wait_until("the relay's close", || server.write(b"more").is_err());

        let (_client, server) = deployment.open_connection();
        let testbed = &mut deployment.testbed;
        (testbed.connectors.first_mut())
            .unwrap_or(&mut testbed.gateways[0])
            .kill();
        assert!(!read_request(&server).1);
    }
}

#[test]
fn a_service_that_has_answered_reads_an_abort_and_a_crash_as_errors() {
    let mut deployment = Deployment::start(true, "standard", false);
    let exchange_bytes = |(mut client, mut server): (TcpStream, UnixStream)| {
        for answer in [&generate_bytes(100_000)[..], b"answer"] {
            server.write_all(answer).unwrap();
            let mut received = vec![0; answer.len()];
            client.read_exact(&mut received).unwrap();
            assert!(received == answer);
        }
        client.write_all(b"part").unwrap();
        server.read_exact(&mut [0; 4]).unwrap();
        (client, server)
    };
    let [aborted, mut finished, crashed] =
        [(); 3].map(|()| exchange_bytes(deployment.open_connection()));
    upgrade_connector(&deployment.testbed);
    let read_end = |mut server: &UnixStream| server.read(&mut [0]).map_err(|error| error.kind());

    abort_socket(aborted.0);
    assert_eq!(read_end(&aborted.1), Err(ErrorKind::ConnectionReset));
    finished.1.write_all(b"more").unwrap();
    finished.1.shutdown(Shutdown::Write).unwrap();
    assert_eq!(read_to_end(&finished.0), b"more");
    drop(finished.0);
    sleep(Duration::from_secs(2));
    assert_eq!(read_end(&finished.1), Ok(0));
    deployment.testbed.connectors[0].kill();
    assert_eq!(read_end(&crashed.1), Err(ErrorKind::ConnectionReset));
}

#[test]
fn a_response_precedes_the_reset_of_a_close_with_unread_input() {
    for has_connector in [false, true] {
        let deployment = Deployment::start(has_connector, "standard", false);
        let (mut client, mut server) = deployment.open_connection();
        client.write_all(b"request").unwrap();
        server.read_exact(&mut [0]).unwrap();
        let (response, mut bytes) = (generate_bytes(50_000), Vec::new());
        server.write_all(&response).unwrap();
        drop(server);
        let error = client.read_to_end(&mut bytes).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::ConnectionReset);
        assert!(bytes == response);

        let (mut client, server) = deployment.open_connection();
        drop(server);
        assert_eq!(read_to_end(&client), b"");
        wait_until("the client's reset", || client.write(b"more").is_err());
    }
}

#[test]
fn messages_wait_in_order_for_a_full_backlog_and_for_a_restart() {
    for has_connector in [false, true] {
        let mut deployment = Deployment::start(has_connector, "standard", true);
        SockRef::from(&deployment.listener).listen(0).unwrap();
        let _queued = UnixStream::connect(&deployment.path).unwrap();
        for index in 0..30u8 {
            connect(deployment.forward).write_all(&[index]).unwrap();
        }
        let status = get_status(deployment.get_node());
        let index = status["services"].as_array().unwrap().len() - 1;
        let address = format!("unix:{}", deployment.path.display());
        assert_eq!(status["services"][index]["address"], address);
        wait_for_status(
            deployment.get_node(),
            &format!("/services/{index}/active_count"),
            30,
        );
        wait_for_status(
            deployment.get_node(),
            &format!("/services/{index}/service_state"),
            "overloaded",
        );
        std::fs::remove_file(&deployment.path).unwrap();
        sleep(Duration::from_secs(1));

        deployment.listener = bind_listener(&deployment.path);
        SockRef::from(&deployment.listener).listen(1).unwrap();
        for index in 0..30 {
            let (bytes, is_clean) = read_request(&deployment.accept_connection());
            assert!(bytes.starts_with(b"\r\n\r\n\0\r\nQUIT\n") && is_clean);
            assert_eq!(bytes.last(), Some(&index));
        }
    }
}

#[test]
fn a_blocked_and_a_half_closed_connection_outlast_upgrades() {
    let deployment = Deployment::start(true, "standard", false);
    let (mut client, server) = deployment.open_connection();
    let (mut finished_client, mut finished_server) = deployment.open_connection();
    finished_client.write_all(b"request").unwrap();
    finished_client.shutdown(Shutdown::Write).unwrap();
    let data = generate_bytes(3_000_000);
    scope(|scope| {
        scope.spawn(|| {
            client.write_all(&data).unwrap();
            client.shutdown(Shutdown::Write).unwrap();
        });
        sleep(Duration::from_millis(500));
        (0..2).for_each(|_| upgrade_connector(&deployment.testbed));
        assert!(read_request(&server) == (data.clone(), true));
    });
    assert_eq!(read_request(&finished_server), (b"request".to_vec(), true));
    finished_server.write_all(b"response").unwrap();
    drop(finished_server);
    assert_eq!(read_to_end(&finished_client), b"response");
}

#[test]
fn the_status_shows_whether_a_feed_is_read() {
    let deployment = Deployment::start(true, "realtime", false);
    let (mut client, mut server) = deployment.open_connection();
    server.set_nonblocking(true).unwrap();
    for expected in ["blocked", "reading", "blocked"] {
        wait_until(expected, || {
            client.write_all(&[0; 160]).unwrap();
            while expected == "reading" && server.read(&mut [0; 4096]).is_ok() {}
            let status = get_status(&deployment.testbed.agents[0]);
            status["forwards"].as_array().unwrap().last().unwrap()["service_state"] == expected
        });
    }
}

#[test]
fn the_check_warns_of_a_socket_that_refuses_and_opens_no_connection() {
    let deployment = Deployment::start(false, "standard", false);
    let config_path = deployment.get_node().config_path().to_owned();
    let has_warning = || {
        let mut command = Command::new(PROGRAM);
        let output = command
            .args(["check", "--config"])
            .arg(&config_path)
            .output()
            .unwrap();
        assert!(output.status.success());
        String::from_utf8_lossy(&output.stderr).contains("key services.unix")
    };
    assert!(!has_warning());
    deployment.listener.set_nonblocking(true).unwrap();
    assert!(deployment.listener.accept().is_err());
    std::fs::remove_file(&deployment.path).unwrap();
    assert!(has_warning());
}
