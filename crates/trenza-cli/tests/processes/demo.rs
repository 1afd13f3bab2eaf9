//! `trenza demo`, as a user runs it.

use std::io::{BufRead, BufReader, Lines, PipeReader, Read, Write};
use std::net::TcpStream;
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use trenza_testbed::{Process, wait_for};

use crate::support::PROGRAM;

struct Demo {
    process: Process,
    output: Lines<BufReader<PipeReader>>,
    /// Its working and temporary directory.
    directory: TempDir,
}

impl Demo {
    fn start(duration_s: &str) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let (reader, writer) = std::io::pipe().unwrap();
        let mut command = Command::new(PROGRAM);
        command
            .args(["demo", "--duration-s", duration_s])
            .stdout(writer.try_clone().unwrap())
            .stderr(writer);
        command
            .current_dir(&directory)
            .env("TMPDIR", directory.path());
        let process = Process::spawn(&mut command).unwrap();
        let output = BufReader::new(reader).lines();
        Self {
            process,
            output,
            directory,
        }
    }

    #[track_caller]
    fn find_line(&mut self, text: &str) -> String {
        let mut lines = self
            .output
            .by_ref()
            .map(Result::unwrap)
            .inspect(|line| println!("{line}"));
        lines.find(|line| line.contains(text)).expect(text)
    }

    /// The live processes whose command line names a file of this demo, with that command line.
    fn list_children(&self) -> Vec<(Pid, String)> {
        let entries = std::fs::read_dir("/proc").unwrap().map(Result::unwrap);
        let processes = entries.filter_map(|entry| {
            let pid = Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)?;
            Some((
                pid,
                std::fs::read_to_string(entry.path().join("cmdline")).ok()?,
            ))
        });
        let path = self.directory.path().to_str().unwrap();
        processes
            .filter(|(_, command)| command.contains(path))
            .collect()
    }

    fn assert_clean(&self) {
        assert_eq!(self.list_children(), []);
        assert_eq!(self.directory.path().read_dir().unwrap().count(), 0);
    }
}

#[test]
fn the_demo_passes_and_serves_the_fleet_page() {
    let mut demo = Demo::start("18");
    let line = demo.find_line("http://");
    let address = line.split('/').nth(2).unwrap();
    let mut socket = TcpStream::connect(address).unwrap();
    write!(socket, "GET / HTTP/1.0\r\nHost: {address}\r\n\r\n").unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).unwrap();
    assert!(
        response.contains(" 200 ") && response.contains("<html"),
        "{response}"
    );

    demo.find_line("DOWN");
    demo.find_line("is killed");
    demo.find_line("PASS");
    assert!(demo.process.wait_for_exit().unwrap().success());
    demo.assert_clean();
}

#[test]
fn the_demo_fails_when_a_feed_stalls() {
    let mut demo = Demo::start("6");
    demo.find_line("all links work");
    let mut children = demo.list_children().into_iter();
    let (agent, _) = children
        .find(|(_, command)| command.contains("\0agent\0"))
        .unwrap();
    kill_process(agent, Signal::STOP).unwrap();
    demo.find_line("loses its uplink");
    kill_process(agent, Signal::CONT).unwrap();
    assert!(demo.find_line("FAIL").contains("exceeded 1 s + 3 RTT"));
    assert_eq!(demo.process.wait_for_exit().unwrap().code(), Some(1));
    demo.assert_clean();
}

#[test]
fn a_signal_leaves_no_process_behind() {
    for signal in [Signal::INT, Signal::KILL] {
        let mut demo = Demo::start("600");
        demo.find_line("all links work");
        assert!(demo.list_children().len() >= 6);
        demo.process.send_signal(signal).unwrap();
        assert!(!demo.process.wait_for_exit().unwrap().success());
        wait_for("the children to exit", || {
            Ok(demo.list_children().is_empty().then_some(()))
        })
        .unwrap();
        if signal == Signal::INT {
            demo.assert_clean();
        }
    }
}
