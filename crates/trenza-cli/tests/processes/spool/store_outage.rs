//! A spool whose store fails for a while.

use std::fs;

use super::create_spool_testbed;
use crate::operations::*;

#[test]
fn files_that_have_given_up_their_slots_are_uploaded_when_the_store_returns() {
    let (mut testbed, spool) = create_spool_testbed();
    testbed.start().unwrap();
    let (agent, store) = (&testbed.agents[0], testbed.directory().join("uploads"));
    wait_until("the store", || store.join(".trenza").exists());
    // A file in place of the vehicle's directory fails every upload.
    fs::write(store.join(&agent.name), "").unwrap();
    let paths = ["0", "1", "2", "3"].map(|name| spool.join(name));
    for path in &paths {
        fs::write(path, generate_bytes(2 * MIB)).unwrap();
    }
    wait_until("a released slot", || {
        agent.read_log().contains("other files wait")
    });
    fs::remove_file(store.join(&agent.name)).unwrap();
    wait_until("the removals", || !paths.iter().any(|path| path.exists()));
}

/// Each turn sends a part again, so turns among refused files would fill a metered link.
#[test]
fn refused_files_take_no_slots_from_each_other() {
    let (mut testbed, spool) = create_spool_testbed();
    testbed.start().unwrap();
    let (agent, store) = (&testbed.agents[0], testbed.directory().join("uploads"));
    wait_until("the store", || store.join(".trenza").exists());
    fs::write(store.join(&agent.name), "").unwrap();
    let names = ["video-0", "video-1", "video-2", "video-3"];
    for name in names {
        fs::write(spool.join(name), generate_bytes(2 * MIB)).unwrap();
    }
    wait_until("a refusal of each file", || {
        let log = testbed.gateways[0].read_log();
        names.iter().all(|name| log.contains(name))
    });
    let count_releases_after = |seconds| {
        std::thread::sleep(std::time::Duration::from_secs(seconds));
        agent.read_log().matches("other files wait").count()
    };
    // A failure stops being recent after 60 s.
    assert_eq!(count_releases_after(15), count_releases_after(50));
}
