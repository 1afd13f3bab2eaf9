//! A store on NFS, which another host changes in `export`. Gateway 0 uses it through `mount`.

use std::fs;

use toml::toml;
use trenza_testbed::{Testbed, Upload};

use super::identity::{assert_upload_refused, assert_upload_saved, run_concurrently};
use super::nfs_model::NfsMount;
use super::{run_shell, run_store_command};
use crate::operations::*;
use crate::uploads::wait_for_parts;

/// Starts gateway 0 and the agent with the store at `path`, and saves a file. `uploads` leads to the store too.
fn start_with_nfs(testbed: &mut Testbed, path: &str) -> NfsMount {
    let script = "mkdir -p export/site/uploads && ln -s export/site/uploads uploads &&
        ln -s site/uploads export/link";
    run_shell(testbed, script);
    let directory = testbed.directory();
    let mount = NfsMount::new(&directory.join("export"), &directory.join("mount"));
    let address = testbed.network.relay.routes()[0].listen.to_string();
    (testbed.agents[0].merge_config(toml! { gateways = [address] })).unwrap();
    (testbed.gateways[0].merge_config(toml! { upload_store = path })).unwrap();
    run_store_command(&testbed.gateways[0], "init");
    testbed.gateways[0].start().unwrap();
    testbed.agents[0].start().unwrap();
    assert_upload_saved(testbed, "first");
    mount
}

#[test]
#[ignore = "needs root"]
fn a_store_that_another_host_has_moved_gives_no_receipt() {
    let cases = [
        ("mount/site/uploads", "export/site/uploads"),
        ("mount/site/uploads", "export/site"),
        ("mount/link", "export/site/uploads"),
        ("mount/link", "export/link"),
    ];
    run_concurrently(cases, |(path, moved_path)| {
        let mut testbed = create_clean_testbed(1, 1, 200);
        let _mount = start_with_nfs(&mut testbed, path);
        run_shell(&testbed, &format!("mv {moved_path} {moved_path}.old"));
        assert_upload_refused(&testbed, "No such file");
        run_shell(&testbed, &format!("cp -a {moved_path}.old {moved_path}"));
        run_store_command(&testbed.gateways[0], "adopt");
        assert_upload_saved(&testbed, "second");
        assert!(testbed.get_upload_path(0, "second").exists());
    });
}

#[test]
#[ignore = "needs root"]
fn the_first_generation_of_a_peer_is_found_after_a_lookup_that_has_missed_it() {
    let mut testbed = create_clean_testbed(2, 1, 200);
    let addresses = [0, 1].map(|index| testbed.get_gateway_address(index).to_string());
    for (index, gateway) in testbed.gateways.iter_mut().enumerate() {
        let peer = addresses[1 - index].as_str();
        gateway.merge_config(toml! { peers = [peer] }).unwrap();
    }
    let _mount = start_with_nfs(&mut testbed, "mount/site/uploads");
    // This chooses the marker of gateway 1, without a generation.
    fs::create_dir_all(testbed.gateways[1].state_directory()).unwrap();
    run_store_command(&testbed.gateways[1], "adopt");
    let record_path = testbed.gateways[1].state_directory().join("upload-store");
    let record: serde_json::Value =
        serde_json::from_slice(&fs::read(record_path).unwrap()).unwrap();
    let path = format!(".trenza/generations/{}", record["marker"].as_str().unwrap());
    let [mounted_path, exported_path] =
        ["mount/site/uploads", "uploads"].map(|root| testbed.directory().join(root).join(&path));
    assert_upload_saved(&testbed, "second");
    assert!(!mounted_path.exists());
    testbed.gateways[1].start().unwrap();
    wait_until("the generation", || exported_path.exists());
    wait_for_status(&testbed.gateways[0], "/nodes/1/answering", true);
    for index in 0..6 {
        std::thread::sleep(std::time::Duration::from_millis(500));
        assert_upload_saved(&testbed, &index.to_string());
    }
    assert!(!testbed.gateways[0].read_log().contains("an earlier state"));
}

#[test]
#[ignore = "needs root"]
fn a_gateway_writes_nothing_to_a_file_that_another_host_has_taken_over() {
    let mut testbed = create_clean_testbed(1, 1, 2);
    let _mount = start_with_nfs(&mut testbed, "mount/site/uploads");
    let _upload = Upload::start(&testbed, 0, "scan.dcm", 8 * MIB).unwrap();
    wait_for_parts(&testbed, 1);
    // The lock waits for a write in progress. It must be taken through the mount, which has its own.
    let script = r#"cd mount/site/uploads/.trenza/*/ambulance-001/*/ && name=$(echo content-*) &&
        flock "$name" mv "$OLDPWD"/uploads/.trenza/*/ambulance-001/*/"$name" "$OLDPWD"/export/taken"#;
    run_shell(&testbed, script);
    let read_file = || fs::read(testbed.directory().join("export/taken")).unwrap();
    let content = read_file();
    wait_for_parts(&testbed, 1);
    assert!(read_file() == content);
}
