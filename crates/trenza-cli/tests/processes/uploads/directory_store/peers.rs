//! Nodes that disagree about the store. The agent reaches only gateway 0.

use rustix::process::Signal;
use toml::toml;
use trenza_testbed::Testbed;

use super::availability::wait_for_available_store;
use super::identity::{
    assert_upload_refused, assert_upload_saved, run_concurrently, wait_for_store_error,
};
use super::migration::{Release, write_earlier_record};
use super::{create_store_command, run_shell, run_store_command};
use crate::operations::*;

/// Gateway `index` has the store `link-<index>`. Both links lead to `original`.
fn create_cluster() -> Testbed {
    let mut testbed = create_clean_testbed(2, 1, 200);
    let addresses = [0, 1].map(|index| testbed.get_gateway_address(index).to_string());
    for (index, gateway) in testbed.gateways.iter_mut().enumerate() {
        let (path, peer) = (format!("link-{index}"), addresses[1 - index].as_str());
        let config = toml! { upload_store = path
        peers = [peer] };
        gateway.merge_config(config).unwrap();
    }
    let gateway = addresses[0].as_str();
    (testbed.agents[0].merge_config(toml! { gateways = [gateway] })).unwrap();
    let script = "mkdir -p original/.trenza && ln -s original link-0 && ln -s original link-1";
    run_shell(&testbed, script);
    testbed
}

/// Starts gateway `index`, and waits until it has pinned a new generation.
fn start_and_pin(testbed: &mut Testbed, index: usize) {
    let gateway = &mut testbed.gateways[index];
    let path = gateway.state_directory().join("upload-store");
    let record = std::fs::read(&path).ok();
    gateway.start().unwrap();
    wait_until("the pin", || std::fs::read(&path).ok() != record);
}

const MOVE_SECOND_NODE: &str = "cp -a original copy && ln -sfn copy link-1";

#[test]
fn a_gateway_that_was_stopped_during_a_move_refuses_the_original() {
    run_concurrently([true, false], |keeps_state| {
        let mut testbed = create_cluster();
        start_and_pin(&mut testbed, 0);
        testbed.gateways[0].kill();
        if !keeps_state {
            std::fs::remove_dir_all(testbed.gateways[0].state_directory()).unwrap();
        }
        run_shell(&testbed, MOVE_SECOND_NODE);
        let output = create_store_command(&testbed.gateways[1], "adopt").output();
        let warning = format!("node {} was not reached", testbed.get_gateway_address(0));
        assert!(String::from_utf8_lossy(&output.unwrap().stderr).contains(&warning));
        testbed.gateways[1].start().unwrap();
        testbed.gateways[0].start().unwrap();
        testbed.agents[0].start().unwrap();
        assert_upload_refused(&testbed, "of epoch 1 has replaced it");

        testbed.gateways[1].kill();
        testbed.gateways[0].start().unwrap();
        wait_for_store_error(&testbed.gateways[0], "has replaced it");
        run_shell(&testbed, "ln -sfn copy link-0");
        assert_upload_saved(&testbed, "report");
    });
}

#[test]
fn a_gateway_that_missed_a_move_under_an_earlier_release_refuses_the_original() {
    run_concurrently(Release::ALL, |release| {
        let mut testbed = create_cluster();
        write_earlier_record(&testbed, 0, "link-0", release);
        write_earlier_record(&testbed, 1, "link-1", release);
        run_shell(&testbed, MOVE_SECOND_NODE);
        write_earlier_record(&testbed, 1, "link-1", release);
        start_and_pin(&mut testbed, 1);
        testbed.gateways[0].start().unwrap();
        testbed.agents[0].start().unwrap();
        assert_upload_refused(&testbed, "has the same epoch 0");
        assert!(get_status(&testbed.gateways[1])["uploads"]["store_error"].is_null());
    });
}

#[test]
fn two_adopted_copies_give_no_receipt_until_one_is_adopted_again() {
    let mut testbed = create_cluster();
    run_store_command(&testbed.gateways[0], "init");
    run_shell(&testbed, MOVE_SECOND_NODE);
    for index in [0, 1] {
        run_store_command(&testbed.gateways[index], "adopt");
        start_and_pin(&mut testbed, index);
        testbed.gateways[index].kill();
    }
    testbed.start().unwrap();
    for gateway in &testbed.gateways {
        wait_for_store_error(gateway, "has the same epoch 2");
    }
    assert_upload_refused(&testbed, "has the same epoch 2");
    run_shell(&testbed, "ln -sfn copy link-0");
    run_store_command(&testbed.gateways[1], "adopt");
    assert_upload_saved(&testbed, "report");
}

#[test]
fn an_adoption_exceeds_an_epoch_that_only_a_peer_knows() {
    let mut testbed = create_cluster();
    run_store_command(&testbed.gateways[0], "init");
    run_shell(&testbed, MOVE_SECOND_NODE);
    assert!(run_store_command(&testbed.gateways[0], "adopt").contains("epoch 2"));
    start_and_pin(&mut testbed, 0);
    assert!(run_store_command(&testbed.gateways[1], "adopt").contains("epoch 3"));
    testbed.gateways[1].start().unwrap();
    wait_for_store_error(&testbed.gateways[0], "of epoch 3 has replaced it");
}

#[test]
fn a_gateway_refuses_a_clone_that_lacks_the_generation_of_a_peer() {
    let mut testbed = create_cluster();
    start_and_pin(&mut testbed, 1);
    run_shell(&testbed, "cp -a original/.trenza/generations clone");
    start_and_pin(&mut testbed, 1);
    run_shell(&testbed, "cp clone/* original/.trenza/generations");
    testbed.gateways[0].start().unwrap();
    testbed.agents[0].start().unwrap();
    assert_upload_refused(&testbed, "with generation 1 instead of 2");
}

#[test]
fn nodes_may_have_unrelated_stores_and_a_silent_peer_stops_no_upload() {
    let mut testbed = create_cluster();
    run_shell(&testbed, "rm link-1");
    run_store_command(&testbed.gateways[1], "init");
    start_and_pin(&mut testbed, 1);
    testbed.gateways[0].start().unwrap();
    testbed.agents[0].start().unwrap();
    assert_upload_saved(&testbed, "first");
    testbed.gateways[1].send_signal(Signal::STOP).unwrap();
    testbed.gateways[0].start().unwrap();
    assert_upload_saved(&testbed, "second");
    let is_unverified = || get_status(&testbed.gateways[0])["uploads"]["store_unverified"] == true;
    assert!(is_unverified());
    testbed.gateways[1].send_signal(Signal::CONT).unwrap();
    wait_until("the peer's answer", || !is_unverified());
}

#[test]
fn an_adoption_on_a_stopped_node_reaches_a_running_one() {
    let mut testbed = create_cluster();
    start_and_pin(&mut testbed, 0);
    testbed.agents[0].start().unwrap();
    run_shell(&testbed, MOVE_SECOND_NODE);
    run_store_command(&testbed.gateways[1], "adopt");
    wait_for_store_error(&testbed.gateways[0], "of epoch 1 has replaced it");
    testbed.gateways[0].start().unwrap();
    assert_upload_refused(&testbed, "of epoch 1 has replaced it");
    run_shell(&testbed, "ln -sfn copy link-0");
    assert_upload_saved(&testbed, "report");
}

#[test]
fn a_nodes_own_store_that_began_as_a_copy_migrates_with_no_operator_step() {
    run_concurrently(Release::ALL, |release| {
        let mut testbed = create_cluster();
        write_earlier_record(&testbed, 0, "link-0", release);
        run_shell(&testbed, MOVE_SECOND_NODE);
        write_earlier_record(&testbed, 1, "link-1", release);
        start_and_pin(&mut testbed, 1);
        start_and_pin(&mut testbed, 0);
        start_and_pin(&mut testbed, 1);
        testbed.agents[0].start().unwrap();
        assert_upload_saved(&testbed, "report");
        assert!(get_status(&testbed.gateways[1])["uploads"]["store_error"].is_null());
    });
}

#[test]
fn a_separated_store_and_its_copy_do_not_exclude_each_other() {
    let mut testbed = create_cluster();
    write_earlier_record(&testbed, 0, "link-0", Release::WithGenerations);
    start_and_pin(&mut testbed, 0);
    testbed.agents[0].start().unwrap();
    run_shell(&testbed, MOVE_SECOND_NODE);
    run_store_command(&testbed.gateways[1], "adopt");
    wait_for_store_error(&testbed.gateways[0], "has replaced it");
    run_successfully(create_store_command(&testbed.gateways[0], "adopt").arg("--separate"));
    assert_upload_saved(&testbed, "report");
    for index in [0, 1] {
        run_store_command(&testbed.gateways[index], "adopt");
        start_and_pin(&mut testbed, 1);
        start_and_pin(&mut testbed, 0);
        assert_upload_saved(&testbed, &index.to_string());
        assert!(get_status(&testbed.gateways[1])["uploads"]["store_error"].is_null());
    }
}

#[test]
fn a_running_gateway_that_loses_its_peers_says_that_its_store_is_unverified() {
    let mut testbed = create_cluster();
    start_and_pin(&mut testbed, 1);
    start_and_pin(&mut testbed, 0);
    wait_for_status(&testbed.gateways[0], "/nodes/1/answering", true);
    testbed.gateways[1].kill();
    wait_for_status(&testbed.gateways[0], "/uploads/store_unverified", true);
}

#[test]
fn a_gateway_that_joins_another_store_leaves_the_former_one_to_its_peers() {
    let mut testbed = create_cluster();
    run_shell(&testbed, "ln -sfn other link-1 && mkdir -p other/.trenza");
    start_and_pin(&mut testbed, 1);
    testbed.gateways[1].kill();
    run_shell(&testbed, "ln -sfn original link-1 && rm */upload-store");
    start_and_pin(&mut testbed, 0);
    start_and_pin(&mut testbed, 1);
    run_shell(&testbed, "ln -sfn other link-1");
    wait_for_store_error(&testbed.gateways[1], "which this gateway has not used");
    run_store_command(&testbed.gateways[1], "adopt");
    wait_for_available_store(&testbed.gateways[1]);
    testbed.agents[0].start().unwrap();
    assert_upload_saved(&testbed, "report");
}
