//! `trenza emulate` between plain UDP sockets.

use std::io::{BufRead, BufReader, Write};
use std::net::UdpSocket;
use std::process::{Command, Stdio};

use rustix::process::Signal;
use trenza_testbed::{Process, WAIT_TIMEOUT};

use crate::operations::retry_interrupted;
use crate::support::PROGRAM;

const ROUTE: &str = "--listen 127.0.0.1:0 --target 127.0.0.1:9";

fn create_command(arguments: &str) -> Command {
    let mut command = Command::new(PROGRAM);
    command.arg("emulate").args(arguments.split(' '));
    command
}

#[test]
fn commands_on_standard_input_change_a_running_link() {
    let [client, server] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    server.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
    let target = server.local_addr().unwrap();
    let mut command = create_command(&format!(
        "--listen 127.0.0.1:0 --target {target} rtt_ms=2 --script - --duration-s 60"
    ));
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut process = Process::spawn_with_stdin(&mut command, Stdio::piped()).unwrap();
    let mut input = process.0.stdin.take().unwrap();
    let mut lines = BufReader::new(process.0.stdout.take().unwrap())
        .lines()
        .map(Result::unwrap);
    client
        .connect(lines.next().unwrap().split(' ').nth(1).unwrap())
        .unwrap();

    client.send(&[0; 500]).unwrap();
    let (length, old_source) = retry_interrupted(|| server.recv_from(&mut [0; 1500])).unwrap();
    assert_eq!(length, 500);

    // The invalid line must leave the link's parameters as they were.
    writeln!(
        input,
        "set default rtt_ms=-1\nset default mtu_bytes=400\nrebind default\nstats"
    )
    .unwrap();
    assert!(lines.any(|line| line.starts_with("relay: 1 packets forwarded")));
    client.send(&[0; 500]).unwrap();
    client.send(&[0; 300]).unwrap();
    let (length, new_source) = retry_interrupted(|| server.recv_from(&mut [0; 1500])).unwrap();
    assert_eq!(length, 300);
    assert_ne!(new_source.ip(), old_source.ip());

    process.send_signal(Signal::TERM).unwrap();
    let summary = lines.next().unwrap();
    assert!(
        summary.contains("3 packets sent, 2 delivered") && summary.contains("1 MTU"),
        "{summary}"
    );
    assert!(process.wait_for_exit().unwrap().success());
    let errors = std::io::read_to_string(process.0.stderr.take().unwrap()).unwrap();
    assert!(errors.contains("`rtt_ms` = -1"), "{errors}");
}

#[test]
fn files_are_validated_before_the_relay_starts() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::create_dir(directory.path().join("etc")).unwrap();
    let config = "\u{feff}[[routes]]\r\nlisten = '127.0.0.1:0'\r\ntarget = '127.0.0.1:9'\r\n\
                  [[links]]\r\nname = 'lte'\r\nuplink_trace = 'lte.up'\r\ndownlink_kbit_s = 900\r\nrtt_ms = 50\r\n";
    for (name, content) in [
        ("etc/valid.toml", config),
        ("etc/typo.toml", &config.replace("rtt_ms", "rtt")),
        ("etc/lte.up", "\u{feff}1\r\n4\r\n"),
        ("descending.up", "4\n1\n"),
        (
            "valid.script",
            "\u{feff}stall lte # comment\r\n\r\nsleep 0.5\r\nrestore lte\r\n",
        ),
        ("typo.script", "sleep 1\nstall wifi\n"),
    ] {
        std::fs::write(directory.path().join(name), content).unwrap();
    }
    let run = |arguments: &str| {
        let mut command = create_command(&format!("--duration-s 0 {arguments}"));
        let output = command.current_dir(&directory).output().unwrap();
        (
            output.status.success(),
            String::from_utf8(output.stderr).unwrap(),
        )
    };
    assert_eq!(
        run("--config etc/valid.toml --script valid.script"),
        (true, String::new())
    );
    for (arguments, expected) in [
        (
            "--config etc/typo.toml",
            "etc/typo.toml: link \"lte\": unknown field `rtt`",
        ),
        (
            "--config etc/valid.toml --script typo.script",
            "typo.script:2: no link is named \"wifi\"",
        ),
        (
            &format!("{ROUTE} uplink_trace=descending.up"),
            "descending.up: line 2",
        ),
        (
            &format!("{ROUTE} random_loss_percent=101"),
            "`random_loss_percent` = 101",
        ),
        (&format!("{ROUTE} rtt_ms=nan"), "`rtt_ms` = NaN"),
        (&format!("{ROUTE} rtt_ms=fast"), "rtt_ms"),
    ] {
        let (is_success, message) = run(arguments);
        assert!(
            !is_success && message.contains(expected),
            "{arguments}: {message}"
        );
    }
}
