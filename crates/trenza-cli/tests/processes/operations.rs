//! Ways to drive and observe running processes as an operator does.

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::process::Command;
use std::time::Duration;

use serde_json::Value;
use trenza_emulator::LinkConfig;
use trenza_testbed::{LinkSpec, Node, Testbed, TestbedConfig, wait_for};

use crate::support::PROGRAM;

pub const MIB: usize = 1 << 20;

/// A testbed, not yet started, with one lossless link of 5 ms and `rate_mbit_s` each way.
pub fn create_clean_testbed(gateway_count: u8, vehicle_count: u8, rate_mbit_s: u64) -> Testbed {
    let rate = rate_mbit_s * 1_000_000;
    let link = LinkSpec {
        name: "wifi",
        backup: false,
        config: LinkConfig::new(rate, rate, Duration::from_millis(5)),
    };
    let config = TestbedConfig {
        program: PROGRAM.into(),
        gateway_count,
        vehicle_count,
        links: vec![link],
        seed: 1,
    };
    Testbed::new(config).unwrap()
}

pub fn start_clean_testbed(gateway_count: u8, vehicle_count: u8) -> Testbed {
    let mut testbed = create_clean_testbed(gateway_count, vehicle_count, 200);
    testbed.start().unwrap();
    testbed
}

/// Starts an agent that dials its gateway without the emulator, after `configure`.
pub fn start_direct_testbed(configure: impl FnOnce(&mut Testbed)) -> Testbed {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let gateway = testbed.get_gateway_address(0).to_string();
    testbed.agents[0]
        .merge_config(toml::toml! { gateways = [gateway] })
        .unwrap();
    configure(&mut testbed);
    testbed.start().unwrap();
    testbed
}

/// Returns the standard output of a command that must succeed.
#[track_caller]
pub fn run_successfully(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let errors = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{command:?}: {errors}");
    String::from_utf8(output.stdout).unwrap()
}

/// Asserts that a command exits with status 1 and that its standard error contains `expected`.
#[track_caller]
pub fn assert_failure(command: &mut Command, expected: &str) {
    let output = command.output().unwrap();
    let errors = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(1), "{command:?}: {errors}");
    assert!(errors.contains(expected), "no {expected:?} in {errors}");
}

pub fn create_send_command(testbed: &Testbed, name: &str, content: &[u8]) -> Command {
    let path = testbed.directory().join(name);
    std::fs::write(&path, content).unwrap();
    let mut command = testbed.agents[0].create_command("send");
    command.arg(path);
    command
}

pub fn get_received_bytes(gateway: &Node) -> usize {
    get_status(gateway)["transport"]["received_bytes"]
        .as_u64()
        .unwrap() as usize
}

pub fn create_cert_command(testbed: &Testbed, arguments: &str) -> Command {
    let mut command = Command::new(PROGRAM);
    command.current_dir(testbed.directory());
    command.arg("cert").args(arguments.split(' '));
    command
}

pub fn get_status(node: &Node) -> Value {
    serde_json::from_str(&run_successfully(
        node.create_command("status").arg("--json"),
    ))
    .unwrap()
}

/// Waits until the value at the JSON `pointer` in the node's status equals `expected`.
#[track_caller]
pub fn wait_for_status(node: &Node, pointer: &str, expected: impl Into<Value>) {
    let expected = expected.into();
    let is_reached = || get_status(node).pointer(pointer) == Some(&expected);
    let result = wait_for("a status", || Ok(is_reached().then_some(())));
    assert!(
        result.is_ok(),
        "{pointer} is not {expected} in {:#}",
        get_status(node)
    );
}

#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    wait_for(description, || Ok(condition().then_some(()))).unwrap();
}

/// Returns the status code and the body.
pub fn get_http(address: SocketAddr, path: &str) -> (u16, String) {
    let mut socket = TcpStream::connect(address).unwrap();
    write!(socket, "GET {path} HTTP/1.0\r\n\r\n").unwrap();
    let response = std::io::read_to_string(socket).unwrap();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    (
        head.split(' ').nth(1).unwrap().parse().unwrap(),
        body.to_owned(),
    )
}

#[track_caller]
pub fn assert_successful_exit(node: &mut Node) {
    let status = node.process.as_mut().unwrap().wait_for_exit().unwrap();
    assert!(status.success(), "{} ended with {status}", node.name);
}

/// Asserts that a gateway exits with success, and not because `drain_timeout_s` has passed.
#[track_caller]
pub fn assert_complete_drain(gateway: &mut Node) {
    assert_successful_exit(gateway);
    assert!(gateway.read_log().contains("connection_count=0"));
}

pub fn generate_bytes(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    rand::fill(&mut bytes[..]);
    bytes
}

/// Asserts that the next read reports a reset.
#[track_caller]
pub fn assert_read_reset(mut socket: &TcpStream) {
    let result = retry_interrupted(|| socket.read(&mut [0])).map_err(|error| error.kind());
    assert_eq!(result, Err(ErrorKind::ConnectionReset));
}

/// Asserts that a short message crosses a connection.
#[track_caller]
pub fn assert_delivery(mut sender: &TcpStream, mut receiver: &TcpStream) {
    let mut received = [0; 7];
    sender.write_all(b"message").unwrap();
    receiver.read_exact(&mut received).unwrap();
    assert_eq!(&received, b"message");
}

/// Repeats `call` after `EINTR`. Another test's SIGCHLD can interrupt any thread, and the kernel
/// restarts no call on a socket that has a timeout (signal(7)).
pub fn retry_interrupted<T>(mut call: impl FnMut() -> std::io::Result<T>) -> std::io::Result<T> {
    loop {
        match call() {
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            result => return result,
        }
    }
}
