//! No client, lock, disk or restart delays a revocation.

use std::io::Read;
use std::net::TcpStream;
use std::process::{Command, Stdio};

use trenza_testbed::{Process, Service, Testbed};

use super::enrolment::{get_server_address, start_server};
use super::files::*;
use super::renewal::freeze_list_files;
use crate::operations::*;

/// Its gateway has direct services, and learns of revocations only from the server or its peers.
pub fn create_direct_fleet(gateway_count: u8) -> Testbed {
    let mut testbed = create_clean_testbed(gateway_count, 1, 200);
    let address = get_server_address(&testbed).to_string();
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

#[test]
fn idle_connections_to_the_server_delay_no_revocation() {
    let mut testbed = create_direct_fleet(1);
    let address = get_server_address(&testbed);
    let serve = create_cert_command(&testbed, &format!("serve --log error --listen {address}"));
    let mut limited = Command::new("prlimit");
    limited
        .arg("--nofile=100")
        .arg(serve.get_program())
        .args(serve.get_args());
    let _server = Process::spawn(limited.current_dir(testbed.directory())).unwrap();
    wait_until("the certificate server", || {
        TcpStream::connect(address).is_ok()
    });
    testbed.start().unwrap();
    let connection = testbed.connect(0, Service::Monitor).unwrap();
    let _idle = Vec::from_iter((0..120).map(|_| TcpStream::connect(address).unwrap()));
    run_cert(&testbed, "revoke --name ambulance-001");
    assert_read_reset(&connection.server);
}

#[test]
fn a_pager_delays_no_revocation() {
    let testbed = create_direct_fleet(1);
    let certificate = read_files(&testbed, &["pki/ambulance-001.pem"]);
    // The table then exceeds a pipe's capacity.
    for index in 0..1000 {
        replace_file(
            &testbed,
            &format!("pki/issued/ambulance-001/{index}.pem"),
            &certificate,
        );
    }
    let mut list = create_cert_command(&testbed, "list");
    let mut list = list
        .stdout(Stdio::piped())
        .stderr(Stdio::null())
        .spawn()
        .unwrap();
    list.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    let mut revoke = create_cert_command(&testbed, "revoke --name gateway.test");
    assert!(
        Process::spawn(&mut revoke)
            .unwrap()
            .wait_for_exit()
            .unwrap()
            .success()
    );
    drop(list.stdout.take());
    list.wait().unwrap();
}

#[test]
fn a_command_that_holds_the_lock_delays_no_distribution() {
    let mut testbed = create_direct_fleet(1);
    let _server = start_server(&testbed);
    run_cert(&testbed, "revoke --name ambulance-001");
    let _lock = trenza_pki::AuthorityDirectory::open(&testbed.directory().join("pki")).unwrap();
    testbed.gateways[0].start().unwrap();
    wait_for_status(&testbed.gateways[0], "/credentials/revoked_count", 1);
}

#[test]
fn a_gateway_that_was_down_learns_a_revocation_before_it_serves() {
    for is_server_up in [true, false] {
        let mut testbed = create_direct_fleet(2);
        let server = start_server(&testbed);
        run_cert(&testbed, "revoke --name ambulance-001");
        if !is_server_up {
            testbed.configure_peers().unwrap();
            testbed.gateways[0].start().unwrap();
            wait_for_status(&testbed.gateways[0], "/credentials/revoked_count", 1);
            drop(server);
        }
        testbed.gateways[1].start().unwrap();
        let credentials = &get_status(&testbed.gateways[1])["credentials"];
        assert_eq!(credentials["revoked_count"], 1);
    }
}
