//! An upgrade that is refused, fails, or is interrupted by a signal.

use std::io::ErrorKind;
use std::net::Shutdown;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};
use toml::toml;
use trenza_testbed::{Connection, Feed, FeedEnd, FeedRate, Node, Service, Testbed};

use super::upgrade::{
    assert_bytes_and_end, assert_complete_feeds, fill_buffers, request_upgrade, start_busy_feeds,
    upgrade_connector,
};
use super::{create_connector_testbed, start_connector_testbed};
use crate::operations::{
    assert_delivery, assert_read_reset, assert_successful_exit, run_successfully, wait_for_status,
    wait_until,
};
use crate::power_loss::Mount;
use crate::support::PROGRAM;

/// Another test's child could inherit a descriptor of this process, and cause ETXTBSY at the `execve`.
fn write_script(path: &Path, text: &str) {
    let command = r#"printf %s "$1" > "$0" && chmod 755 "$0""#;
    run_successfully(Command::new("sh").args(["-c", command]).arg(path).arg(text));
}

/// A testbed whose connector runs from a path that the test can replace.
struct Installation {
    testbed: Testbed,
    path: PathBuf,
}

impl Installation {
    fn start() -> Self {
        Self::start_with_connectors(1)
    }

    /// Only the first connector is started.
    fn start_with_connectors(count: usize) -> Self {
        let mut testbed = create_connector_testbed(2, count);
        let path = testbed.directory().join("trenza");
        let config = std::fs::read_to_string(testbed.connectors[0].config_path()).unwrap();
        let name = testbed.connectors[0].name.clone();
        testbed.connectors[0] = Node::new(
            &path,
            testbed.directory(),
            "connector",
            name,
            "connector.test",
        );
        (testbed.connectors[0].merge_config(config.parse().unwrap())).unwrap();
        symlink(PROGRAM, &path).unwrap();
        let others = testbed.connectors.split_off(1);
        testbed.start().unwrap();
        testbed.connectors.extend(others);
        Self { testbed, path }
    }

    fn install_program(&self) {
        let _ = std::fs::remove_file(&self.path);
        symlink(PROGRAM, &self.path).unwrap();
    }

    /// Installs a script that runs `check_step` during the check, and `start_step` after the `execve`.
    fn install_script(&self, check_step: &str, start_step: &str) {
        let (shell, script) = (
            self.path.with_file_name("sh"),
            self.path.with_file_name("script"),
        );
        let _ = symlink("/bin/sh", &shell);
        let text = format!(
            "#!{}\ncase \"$*\" in\n*--check-upgrade*) {check_step};;\n*) {start_step};;\nesac\nexec {PROGRAM} \"$@\"\n",
            shell.display()
        );
        write_script(&script, &text);
        std::fs::rename(script, &self.path).unwrap();
    }

    fn connector(&self) -> &Node {
        &self.testbed.connectors[0]
    }

    /// Expects every feed to end in an error after correct bytes, and restarts the connector.
    fn assert_resets_after(&mut self, kill_connector: impl FnOnce(&Self)) {
        let feeds = start_busy_feeds(&self.testbed);
        let idle = self.testbed.connect(0, Service::Records).unwrap();
        kill_connector(self);
        let process = self.testbed.connectors[0].process.as_mut().unwrap();
        process.wait_for_exit().unwrap();
        self.install_program();
        self.testbed.connectors[0].start().unwrap();
        [&idle.server, &idle.client]
            .into_iter()
            .for_each(assert_read_reset);
        for (index, feed) in feeds.iter().enumerate() {
            // Linux reports a reset once, so a socket's reader sees an end if its writer had the error.
            match feed.wait_for_end().unwrap() {
                FeedEnd::Truncated => wait_until("the reset at the socket's writer", || {
                    feeds[index ^ 1].get_report().send_error == Some(ErrorKind::ConnectionReset)
                }),
                end => assert_eq!(end, FeedEnd::Failed(ErrorKind::ConnectionReset)),
            }
        }
    }
}

#[test]
fn a_refused_or_failed_upgrade_leaves_the_connector_running() {
    let mut installation = Installation::start();
    let feeds = start_busy_feeds(&installation.testbed);
    std::fs::remove_file(&installation.path).unwrap();
    request_upgrade(installation.connector(), "No such file");
    for (check_step, expected) in [
        ("exit 0", "has refused the upgrade (exit status: 0)"),
        ("touch \"$0\"", "has changed during its check"),
        // Without its interpreter, the script passes the check and cannot be executed.
        ("rm \"${0%/*}/sh\"", "cannot execute"),
        (
            r#"set -- "$1" "$2" "$3" "$4" "$(echo "$5" | sed 's/version":/&99/')""#,
            "state has format 99",
        ),
    ] {
        installation.install_script(check_step, "exit 1");
        request_upgrade(installation.connector(), expected);
    }
    installation.install_program();
    let config = std::fs::read_to_string(installation.connector().config_path()).unwrap();
    for (change, expected) in [
        (toml! { unknown_key = 1 }, "unknown field `unknown_key`"),
        (toml! { listen = "127.0.0.1:1" }, "key listen has changed"),
        (toml! { tls = { private_key = "absent.key" } }, "absent.key"),
    ] {
        let connector = &mut installation.testbed.connectors[0];
        connector.merge_config(change.clone()).unwrap();
        request_upgrade(connector, expected);
        let key = change.keys().next().unwrap();
        connector.remove_config_key(key).unwrap();
        connector.remove_config_key("services").unwrap();
        connector.merge_config(config.parse().unwrap()).unwrap();
    }
    upgrade_connector(&installation.testbed);
    assert_complete_feeds(&feeds);
}

#[test]
fn a_kill_during_the_check_or_after_the_exec_resets_every_stream() {
    let mut installation = Installation::start();
    for [check_step, start_step] in [
        ["kill -KILL $PPID", ":"],
        [":", "kill -KILL $$"],
        [":", "exit 0"],
    ] {
        installation.assert_resets_after(|installation| {
            installation.install_script(check_step, start_step);
            installation.connector().send_signal(Signal::USR2).unwrap();
        });
    }
}

#[test]
#[ignore = "takes 40 s"]
fn a_kill_at_any_time_of_an_upgrade_resets_every_stream() {
    const STEP_COUNT: u32 = 30;
    let mut installation = Installation::start();
    let start = Instant::now();
    upgrade_connector(&installation.testbed);
    let duration = start.elapsed();
    for index in 0..STEP_COUNT {
        installation.assert_resets_after(|installation| {
            installation.connector().send_signal(Signal::USR2).unwrap();
            sleep(2 * duration * index / STEP_COUNT);
            installation.connector().send_signal(Signal::KILL).unwrap();
        });
    }
}

#[test]
fn signals_that_arrive_during_an_upgrade_take_effect_after_it() {
    let mut installation = Installation::start();
    let connection = installation.testbed.connect(0, Service::Records).unwrap();
    installation.install_script("kill -HUP $PPID", "kill -HUP $$; kill -USR2 $$");
    installation.connector().send_signal(Signal::USR2).unwrap();
    wait_until("the reload and the second upgrade", || {
        let log = installation.connector().read_log();
        log.contains("reloaded") && log.matches("connector upgraded").count() == 2
    });
    assert_delivery(&connection.client, &connection.server);

    installation.install_program();
    installation.testbed.connectors[0].start().unwrap();
    installation.install_script("kill -TERM $PPID", ":");
    request_upgrade(installation.connector(), "connector upgraded");
    assert_successful_exit(&mut installation.testbed.connectors[0]);
}

#[test]
fn a_pause_between_the_programs_closes_nothing() {
    let installation = Installation::start();
    let feeds = start_busy_feeds(&installation.testbed);
    installation.install_script(":", "sleep 1.5");
    upgrade_connector(&installation.testbed);
    let connection = installation.testbed.connect(0, Service::Monitor).unwrap();
    let feed = Feed::start(&connection.client, &connection.server, FeedRate::MONITOR);
    assert_complete_feeds(&[feed.unwrap()]);
    assert_complete_feeds(&feeds);
}

/// Returns a feed of the first of two connectors, whose next program runs `start_step` first.
fn start_feed_beside_another_connector(start_step: &str) -> (Installation, Connection) {
    let mut installation = Installation::start_with_connectors(2);
    let monitor = installation.testbed.connect(0, Service::Monitor).unwrap();
    installation.testbed.connectors[1].start().unwrap();
    for gateway in &installation.testbed.gateways {
        wait_for_status(gateway, "/connectors/1/state", "connected");
    }
    installation.install_script(":", start_step);
    (installation, monitor)
}

/// The pause is that of about 270,000 connections.
#[test]
fn a_pause_beyond_the_failover_timeout_resets_no_feed() {
    let (installation, monitor) = start_feed_beside_another_connector("sleep 3");
    upgrade_connector(&installation.testbed);
    assert_delivery(&monitor.client, &monitor.server);
    assert_delivery(&monitor.server, &monitor.client);
}

#[test]
fn a_feed_leaves_a_next_program_that_hangs() {
    let (installation, monitor) = start_feed_beside_another_connector("exec sleep 60");
    installation.connector().send_signal(Signal::USR2).unwrap();
    assert_read_reset(&monitor.client);
}

#[test]
fn the_package_upgrades_in_place_unless_the_process_would_die_of_the_signal() {
    let installation = Installation::start();
    let (testbed, directory) = (&installation.testbed, installation.testbed.directory());
    let connection = testbed.connect(0, Service::Monitor).unwrap();
    for (name, command) in [
        ("systemctl", "echo $MAIN_PID"),
        ("deb-systemd-invoke", "echo $@"),
    ] {
        write_script(&directory.join(name), &format!("#!/bin/sh\n{command}\n"));
    }
    let run_script = |node: &Node| {
        let script = concat!(env!("CARGO_MANIFEST_DIR"), "/packaging/upgrade-connector");
        let pid = node.process.as_ref().unwrap().0.id();
        run_successfully(
            (Command::new(script).arg(&installation.path))
                .env("PATH", format!("{}:/usr/bin:/bin", directory.display()))
                .env("MAIN_PID", pid.to_string()),
        )
    };
    std::fs::remove_file(&installation.path).unwrap();
    run_successfully(Command::new("cp").arg(PROGRAM).arg(&installation.path));
    assert_eq!(run_script(installation.connector()), "");
    // A gateway handles the same signals as a connector that cannot upgrade in place.
    assert_eq!(
        run_script(&testbed.gateways[0]),
        "try-restart trenza-connector.service\n"
    );
    assert_delivery(&connection.client, &connection.server);
    assert!(installation.connector().read_log().contains("upgrading"));
}

#[test]
fn the_state_that_is_written_in_the_pause_omits_the_backlogs() {
    let installation = Installation::start();
    let connect = || installation.testbed.connect(0, Service::Records).unwrap();
    let [upload, download] = [(); 2].map(|()| connect());
    let backlogs = [
        (&upload.client, &upload.server),
        (&download.server, &download.client),
    ]
    .map(|(sender, receiver)| (sender, receiver, fill_buffers(sender)));
    // The connector holds at least one window of 64 KiB for each.
    sleep(Duration::from_secs(1));
    let measure = r#"stat -Lc %s /proc/$$/fd/${TRENZA_INHERITED_STATE#*:} > "$0.length""#;
    installation.install_script(":", measure);
    upgrade_connector(&installation.testbed);
    let text = std::fs::read_to_string(installation.path.with_extension("length")).unwrap();
    let length: usize = text.trim().parse().unwrap();
    assert!(length < 2 * 65_536, "the state has {length} bytes");
    for (sender, receiver, length) in backlogs {
        sender.shutdown(Shutdown::Write).unwrap();
        assert_bytes_and_end(receiver, length);
    }
}

#[test]
fn more_workers_than_the_descriptors_allow_are_refused() {
    let mut testbed = start_connector_testbed(1, 1);
    let connection = testbed.connect(0, Service::Records).unwrap();
    let connector = &mut testbed.connectors[0];
    let id = Pid::from_child(&connector.process.as_ref().unwrap().0);
    let [current, maximum] = [Some(200); 2];
    prlimit(Some(id), Resource::Nofile, Rlimit { current, maximum }).unwrap();
    for (workers, expected) in [(32, "cannot start 32 workers"), (12, "connector upgraded")] {
        connector.merge_config(toml! { workers = workers }).unwrap();
        request_upgrade(connector, expected);
        assert_delivery(&connection.client, &connection.server);
    }
}

#[test]
#[ignore = "needs root and a loop device"]
fn an_upgrade_waits_for_a_frozen_state_disk_before_it_stops_serving() {
    let mut testbed = create_connector_testbed(1, 1);
    let _mount = Mount::create(&testbed.connectors[0].state_directory());
    testbed.start().unwrap();
    let (connection, connector) = (
        testbed.connect(0, Service::Monitor).unwrap(),
        &testbed.connectors[0],
    );
    // The script thaws the disk when its input closes, also if this process is killed.
    let mut command = Command::new("sh");
    let script = r#"fsfreeze -f "$0"; touch "$0.frozen"; cat; fsfreeze -u "$0""#;
    command
        .args(["-c", script])
        .arg(connector.state_directory());
    let mut freezer = command.stdin(Stdio::piped()).spawn().unwrap();
    let mark = connector.state_directory().with_extension("state.frozen");
    wait_until("the freeze", || mark.exists());
    request_upgrade(connector, "has not answered");
    assert_delivery(&connection.client, &connection.server);
    freezer.wait().unwrap();
    upgrade_connector(&testbed);
    assert_delivery(&connection.client, &connection.server);
}
