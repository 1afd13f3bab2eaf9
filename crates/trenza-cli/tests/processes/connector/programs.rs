//! Unmodified HL7 MLLP, MQTT and SRT programs keep their sessions while gateways fail.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use toml::Table;
use trenza_testbed::Process;

use super::gateway_faults::{kill_current_gateway, restart_gateways};
use super::{add_forward, create_connector_testbed};
use crate::operations::*;
use crate::udp_forwarding::bind_socket;

/// Debian's interpreter, which has the package python3-hl7.
const MLLP_PEER: &str = concat!(
    "/usr/bin/python3 '",
    env!("CARGO_MANIFEST_DIR"),
    "/tests/processes/connector/mllp_peer.py'"
);
/// Ends the samples if the test has failed.
const MAX_SAMPLE_COUNT: usize = 1000;

struct Program {
    output_path: PathBuf,
    _process: Process,
}

impl Program {
    /// Runs the shell command `script` in `directory`, with its output in a file there.
    fn start(directory: &Path, name: &str, script: &str) -> Self {
        let mut command = Command::new("sh");
        command
            .current_dir(directory)
            .args(["-c", &format!("exec {script} > {name}.out 2>&1")]);
        Self {
            output_path: directory.join(format!("{name}.out")),
            _process: Process::spawn(&mut command).unwrap(),
        }
    }

    fn list_lines_with(&self, text: &str) -> Vec<String> {
        let output = fs::read_to_string(&self.output_path).unwrap_or_default();
        output
            .lines()
            .filter(|line| line.contains(text))
            .map(str::to_owned)
            .collect()
    }

    #[track_caller]
    fn wait_for_output(&self, text: &str) {
        wait_until(&format!("{text:?} in {:?}", self.output_path), || {
            !self.list_lines_with(text).is_empty()
        });
    }
}

/// Creates a named pipe, and opens it without waiting for its reader.
fn create_pipe(path: &Path) -> File {
    run_successfully(Command::new("mkfifo").arg(path));
    File::options().read(true).write(true).open(path).unwrap()
}

#[test]
fn sessions_outlive_a_crash_and_a_rolling_restart() {
    let mut testbed = create_connector_testbed(3, 1);
    for (offset, (protocol, class)) in
        (0..).zip([("tcp", "realtime"), ("tcp", "standard"), ("udp", "video")])
    {
        add_forward(&mut testbed, protocol, class, offset, Table::new());
    }
    testbed.start().unwrap();
    let (directory, ip) = (testbed.directory().to_owned(), testbed.ip());
    let start = |name, script: String| Program::start(&directory, name, &script);
    let mut pipes = ["mllp.in", "mqtt.in"].map(|name| create_pipe(&directory.join(name)));

    let mllp_server = start("mllp-server", format!("{MLLP_PEER} server {ip} 31000"));
    mllp_server.wait_for_output("listening");
    let _mllp_client = start(
        "mllp-client",
        format!("{MLLP_PEER} client {ip} 30000 < mllp.in"),
    );
    // With another user than that of the test, the broker would not end with it.
    let config = format!("listener 31001 {ip}\nallow_anonymous true\nuser root\n");
    fs::write(directory.join("mosquitto.conf"), config).unwrap();
    let broker = start("broker", "/usr/sbin/mosquitto -v -c mosquitto.conf".into());
    broker.wait_for_output("running");
    let subscriber = start(
        "subscriber",
        format!("mosquitto_sub -h {ip} -p 30001 -t vitals"),
    );
    broker.wait_for_output("Sending SUBACK");
    let _publisher = start(
        "publisher",
        format!("mosquitto_pub -h {ip} -p 30001 -t vitals -l < mqtt.in"),
    );
    let srt_listener = start(
        "srt-listener",
        format!("stdbuf -o0 srt-live-transmit -a:no 'srt://{ip}:31002?mode=listener' file://con"),
    );
    let srt_caller = start(
        "srt-caller",
        format!("srt-live-transmit -v -a:no udp://{ip}:32000 srt://{ip}:30002"),
    );
    srt_caller.wait_for_output("SRT target connected");

    let (camera, is_stopping) = (bind_socket((ip, 0).into()), AtomicBool::new(false));
    let send_sample = |index| {
        thread::sleep(Duration::from_millis(50));
        let line = format!("sample {index:04}\n");
        pipes
            .iter_mut()
            .for_each(|pipe| pipe.write_all(line.as_bytes()).unwrap());
        camera.send_to(line.as_bytes(), (ip, 32000)).unwrap();
        line.trim_end().to_owned()
    };
    let samples: Vec<_> = thread::scope(|scope| {
        let indexes = (0..MAX_SAMPLE_COUNT).take_while(|_| !is_stopping.load(Relaxed));
        let sender = scope.spawn(|| indexes.map(send_sample).collect());
        for receiver in [&mllp_server, &subscriber, &srt_listener] {
            receiver.wait_for_output("sample 0020");
        }
        let index = kill_current_gateway(&mut testbed);
        testbed.gateways[index].start().unwrap();
        restart_gateways(&mut testbed);
        is_stopping.store(true, Relaxed);
        sender.join().unwrap()
    });

    for receiver in [&mllp_server, &subscriber, &srt_listener] {
        receiver.wait_for_output(samples.last().unwrap());
        assert_eq!(
            receiver.list_lines_with("sample"),
            samples,
            "{:?}",
            receiver.output_path
        );
    }
    assert_eq!(mllp_server.list_lines_with("connected").len(), 1);
    assert_eq!(broker.list_lines_with("New client connected").len(), 2);
}
