//! No client, lock, disk or restart delays a revocation.

use std::process::Command;

use trenza_testbed::{Service, Testbed};

use super::enrolment::start_server;
use super::files::*;
use super::renewal::freeze_list_files;
use crate::operations::*;

/// Its gateway has direct services, and learns of revocations only from the server or its peers.
fn create_direct_fleet(gateway_count: u8) -> Testbed {
    let mut testbed = create_clean_testbed(gateway_count, 1, 200);
    let address = super::enrolment::get_server_address(&testbed).to_string();
    for gateway in &mut testbed.gateways {
        let config = toml::toml! { certificate_server = (address.as_str()) };
        gateway.merge_config(config).unwrap();
    }
    freeze_list_files(&mut testbed);
    testbed
}

#[test]
fn a_disk_that_blocks_delays_no_revocation() {
    for is_state_directory in [true, false] {
        let mut testbed = create_direct_fleet(1);
        let _server = start_server(&testbed);
        testbed.start().unwrap();
        let connection = testbed.connect(0, Service::Monitor).unwrap();
        let path = match is_state_directory {
            true => (testbed.gateways[0].state_directory()).join("renewed-identity.pem"),
            false => testbed.directory().join("pki/gateway.test.key"),
        };
        // Opening a FIFO blocks, as it does on a hung file system.
        let fifo = testbed.directory().join("fifo");
        run_successfully(Command::new("mkfifo").arg(&fifo));
        std::fs::rename(fifo, path).unwrap();
        run_cert(&testbed, "revoke --name ambulance-001");
        assert_read_reset(&connection.server);
    }
}
