//! A power loss directly after `trenza store` or `trenza fleet forget`.

use std::fs;
use std::process::Command;

use super::Mount;
use super::spool_disk::run_script;
use crate::operations::*;
use crate::support::PROGRAM;
use crate::uploads::directory_store::run_store_command;

#[test]
#[ignore = "needs root and a loop device"]
fn the_files_of_a_copy_survive_a_power_loss_after_adopt_or_init() {
    for (subcommand, source) in [("adopt", "original/."), ("init", "original/ambulance-001")] {
        let mut testbed = create_clean_testbed(1, 1, 200);
        let state = Mount::create(&testbed.gateways[0].state_directory());
        testbed.start().unwrap();
        run_successfully(&mut create_send_command(&testbed, "report", b"content"));
        testbed.gateways[0].kill();
        run_script(testbed.directory(), "mv uploads original");
        let store = Mount::create(&testbed.directory().join("uploads"));
        run_script(testbed.directory(), &format!("cp -a {source} uploads"));
        let output = run_store_command(&testbed.gateways[0], subcommand);

        let _mounts = [store, state].map(Mount::cut_power);
        let content = fs::read(testbed.get_upload_path(0, "report"));
        assert_eq!(content.expect(subcommand), b"content", "{subcommand}");
        let record = fs::read_to_string(testbed.gateways[0].state_directory().join("upload-store"));
        assert!(record.unwrap().contains("\"epoch\":1"), "{subcommand}");
        assert_eq!(run_store_command(&testbed.gateways[0], "init"), output);
        testbed.start().unwrap();
        run_successfully(&mut create_send_command(&testbed, "second", b"1"));
    }
}

#[test]
fn a_copy_whose_sync_fails_is_not_adopted() {
    let testbed = start_clean_testbed(1, 1);
    run_successfully(&mut create_send_command(&testbed, "report", b"content"));
    let script = "mv uploads original && cp -a original uploads";
    run_script(testbed.directory(), script);
    let mut adopt = Command::new("strace");
    adopt.args(["-fo/dev/null", "--inject=syncfs:error=EIO", PROGRAM]);
    (adopt.args(["store", "adopt", "--config"])).arg(testbed.gateways[0].config_path());
    assert_failure(&mut adopt, "copy them again");
    let mut send = create_send_command(&testbed, "second", b"1");
    assert_failure(&mut send, "it is a copy");
}

#[test]
#[ignore = "needs root and a loop device"]
fn fleet_forget_succeeds_only_once_it_survives_a_power_loss() {
    for can_save in [false, true] {
        let mut testbed = create_clean_testbed(1, 1, 200);
        let state = Mount::create(&testbed.gateways[0].state_directory());
        testbed.start().unwrap();
        wait_for_status(&testbed.gateways[0], "/vehicles/0/state", "healthy");
        testbed.agents[0].kill();
        wait_for_status(&testbed.gateways[0], "/vehicles/0/state", "stalled");
        let mut forget = Command::new(PROGRAM);
        forget.args(["fleet", "forget", "ambulance-001", "--config"]);
        forget.arg(testbed.gateways[0].config_path());
        if !can_save {
            fs::create_dir(state.directory.join("forgotten.new")).unwrap();
            assert_failure(&mut forget, "may return at a restart");
            continue;
        }
        run_successfully(&mut forget);
        testbed.gateways[0].kill();
        let state = state.cut_power();
        let content = fs::read_to_string(state.directory.join("forgotten.json"));
        assert!(content.unwrap().contains("ambulance-001"));
    }
}
