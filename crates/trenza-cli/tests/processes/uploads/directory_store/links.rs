//! Commands that root runs among symbolic links of the daemon's user.

use std::process::Command;

use toml::toml;
use trenza_testbed::Testbed;

use super::identity::run_concurrently;
use super::{create_store_command, run_shell, run_store_command};
use crate::operations::*;

/// The user 1000 owns `home`, with the gateway's state and store. Root owns `system`.
fn create_user_testbed(script: &str) -> Testbed {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let config = toml! {
        state_directory = "home/state"
        upload_store = "home/data/uploads"
    };
    testbed.gateways[0].merge_config(config).unwrap();
    let script = format!(
        "set -e; mkdir -p system/gateways/marker home/state home/data/uploads/.trenza
        echo original > system/passwd; system=$PWD/system; cd home; {script}; chown -hR 1000 ."
    );
    run_shell(&testbed, &script);
    testbed
}

fn describe_system_directory(testbed: &Testbed) -> String {
    let mut command = Command::new("find");
    command.args(["system", "-printf", "%p %U %m %s %C@\n"]);
    run_successfully(command.current_dir(testbed.directory()))
}

#[test]
#[ignore = "needs root"]
fn store_commands_follow_no_link_of_the_gateways_user() {
    let paths = [
        "data",
        "data/uploads",
        "data/uploads/.trenza",
        "data/uploads/.trenza/store.json",
        "state",
    ];
    run_concurrently(paths, |path| {
        let testbed = create_user_testbed(&format!("rm -rf {path}; ln -s $system {path}"));
        let description = describe_system_directory(&testbed);
        for arguments in [&["init"][..], &["adopt"], &["adopt", "--separate"]] {
            let mut command = create_store_command(&testbed.gateways[0], arguments[0]);
            assert_failure(command.args(&arguments[1..]), "root does not follow");
            assert_eq!(describe_system_directory(&testbed), description, "{path}");
        }
    });
}

#[test]
#[ignore = "needs root"]
fn adopt_follows_a_link_of_root_and_one_to_a_directory_of_its_owner() {
    let testbed = create_user_testbed("mv data disk; ln -s disk data");
    run_store_command(&testbed.gateways[0], "adopt");
    let script = "cp -r home/disk/uploads copy && rm -r home/disk/uploads &&
        ln -s $PWD/copy home/disk/uploads";
    run_shell(&testbed, script);
    run_store_command(&testbed.gateways[0], "adopt");
    let script = "test $(find copy copy/.trenza/store.json home/state -uid 1000 | wc -l) = 7";
    run_shell(&testbed, script);
}

#[test]
#[ignore = "needs root"]
fn sync_spool_follows_no_link_of_the_agents_user() {
    let mut testbed = create_user_testbed("ln -s $system spool");
    let config = toml! { spool_directory = "home/spool" };
    testbed.agents[0].merge_config(config).unwrap();
    let description = describe_system_directory(&testbed);
    let mut command = testbed.agents[0].create_command("sync-spool");
    assert_failure(&mut command, "root does not follow");
    assert_eq!(describe_system_directory(&testbed), description);
}

#[test]
#[ignore = "needs root"]
fn daemons_of_root_write_through_no_link_in_their_state_directory() {
    let names = "connection-serials fleet.new requires-store-id server-process spool.json";
    let script = format!(
        "mkdir agent; for name in {names}; do ln -s $system/passwd state/$name; ln -s $system/passwd agent/$name; done"
    );
    let mut testbed = create_user_testbed(&script);
    let config = toml! {
        state_directory = "home/agent"
        spool_directory = "outbox"
    };
    testbed.agents[0].merge_config(config).unwrap();
    let description = describe_system_directory(&testbed);
    testbed.start().unwrap();
    run_successfully(&mut create_send_command(&testbed, "report", b"1"));
    assert_eq!(describe_system_directory(&testbed), description);
}

#[test]
#[ignore = "needs root"]
fn a_gateway_of_root_saves_no_file_through_a_link_in_its_store() {
    for path in ["ambulance-001", ".trenza/v1/ambulance-001"] {
        let mut testbed = create_user_testbed("true");
        testbed.start().unwrap();
        run_successfully(&mut create_send_command(&testbed, "first", b"1"));
        let script = format!(
            "system=$PWD/system; cd home/data/uploads; rm -r {path}; ln -s $system {path}; chown -h 1000 {path}"
        );
        run_shell(&testbed, &script);
        let description = describe_system_directory(&testbed);
        for length in [1, 3 * MIB] {
            let mut command = create_send_command(&testbed, "second", &generate_bytes(length));
            assert_failure(&mut command, "root does not follow");
        }
        assert_eq!(describe_system_directory(&testbed), description, "{path}");
    }
}

fn describe_home_directory(testbed: &Testbed) -> String {
    let mut command = Command::new("find");
    command.args(["home", "-printf", "%p %U %m %s %C@\n"]);
    run_successfully(command.current_dir(testbed.directory()))
}

#[test]
#[ignore = "needs root"]
fn adopt_refuses_a_restore_that_belongs_to_root_until_its_remedy_has_run() {
    let restores = [
        "mkdir -p .trenza/generations .trenza/v1/ambulance-001/1; touch .trenza/generations/marker",
        "mkdir .trenza/generations; chown 1000 .trenza/generations; touch .trenza/generations/marker",
        "rm -r .trenza",
    ];
    run_concurrently(restores, |restore| {
        let testbed = create_user_testbed("true");
        run_store_command(&testbed.gateways[0], "adopt");
        let script = format!(
            "set -e; umask 022; system=$PWD/system; cd home/data; mv uploads original; cp -r original uploads; cd uploads
            mkdir ambulance-001 lost+found; touch ambulance-001/report; ln -s $system link
            ln $system/passwd ambulance-001/hard-link; {restore}"
        );
        run_shell(&testbed, &script);
        let system_description = describe_system_directory(&testbed);
        let home_description = describe_home_directory(&testbed);
        let output = create_store_command(&testbed.gateways[0], "adopt")
            .output()
            .unwrap();
        let message = String::from_utf8(output.stderr).unwrap();
        assert!(
            !output.status.success() && message.contains("only root can write"),
            "{message}"
        );
        assert_eq!(describe_home_directory(&testbed), home_description);

        run_shell(&testbed, message.split('`').nth(1).unwrap());
        run_store_command(&testbed.gateways[0], "adopt");
        let script = "test $(find home -user 0) = home/data/uploads/ambulance-001/hard-link";
        run_shell(&testbed, script);
        assert_eq!(describe_system_directory(&testbed), system_description);
    });
}

#[test]
#[ignore = "needs root"]
fn adopt_accepts_and_keeps_a_directory_of_root_in_a_store_of_the_gateways_user() {
    let testbed = create_user_testbed("mkdir data/uploads/.trenza/generations");
    run_shell(&testbed, "mkdir -m 700 home/data/uploads/archive");
    run_store_command(&testbed.gateways[0], "adopt");
    run_shell(
        &testbed,
        "test $(find home -user 0) = home/data/uploads/archive",
    );
}
