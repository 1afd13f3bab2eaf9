//! aioquic, which has no multipath, as a Python process. The first run installs it from PyPI
//! into a virtual environment under `target/`.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout};
use trenza::pki::{Authority, Role};
use trenza_emulator::RebindMode;

use crate::echo::{EchoStream, exchange_datagram};
use crate::testbed::{
    ANY_PORT, GATEWAY_NAME, Side, Testbed, VEHICLE_NAME, test_both_sides, wait_for,
};

const PEER_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/aioquic");
const TRANSFER_LENGTH: usize = 200_000;

/// Gives the interpreter of an environment with the pinned packages.
fn install_aioquic() -> PathBuf {
    let environment = Path::new(env!("CARGO_TARGET_TMPDIR")).join("aioquic");
    let (python, installed) = (
        environment.join("bin/python"),
        environment.join("requirements.txt"),
    );
    let requirements = Path::new(PEER_DIRECTORY).join("requirements.txt");
    // Tests may run as separate processes.
    let lock = File::create(environment.with_extension("lock")).unwrap();
    lock.lock().unwrap();
    if !python.exists() || fs::read(&installed).ok() != fs::read(&requirements).ok() {
        run_command(
            Command::new("python3")
                .args(["-m", "venv", "--clear"])
                .arg(&environment),
        );
        run_command(
            Command::new(&python)
                .args(["-m", "pip", "install", "--requirement"])
                .arg(&requirements),
        );
        fs::copy(requirements, installed).unwrap();
    }
    python
}

fn run_command(command: &mut Command) {
    let output = command
        .output()
        .unwrap_or_else(|error| panic!("cannot run {command:?}: {error}"));
    assert!(
        output.status.success(),
        "{command:?} failed: {}",
        String::from_utf8_lossy(&output.stderr)
    );
}

struct Peer {
    output: Lines<BufReader<ChildStdout>>,
    _process: Child,
    _directory: TempDir,
}

impl Peer {
    /// A client of `server`, or else a server.
    fn start(
        python: &Path,
        authority: &Authority,
        server: Option<SocketAddr>,
        options: &[&str],
    ) -> Self {
        let (role, name) = server.map_or((Role::Gateway, GATEWAY_NAME), |_| {
            (Role::Vehicle, VEHICLE_NAME)
        });
        let issued = authority
            .issue(role, name, Duration::from_secs(3600))
            .unwrap();
        let directory = TempDir::new().unwrap();
        for (file, content) in [
            ("ca.pem", authority.certificate_pem()),
            ("peer.pem", &issued.certificate_pem),
            ("peer.key", &issued.private_key_pem),
        ] {
            fs::write(directory.path().join(file), content).unwrap();
        }
        let mut process = tokio::process::Command::new(python)
            .arg(Path::new(PEER_DIRECTORY).join("echo_peer.py"))
            .arg(directory.path())
            .args(server.map(|address| format!("--connect={}", address.port())))
            .args(options)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .kill_on_drop(true)
            .spawn()
            .unwrap();
        Self {
            output: BufReader::new(process.stdout.take().unwrap()).lines(),
            _process: process,
            _directory: directory,
        }
    }

    async fn read_line(&mut self) -> String {
        wait_for("aioquic's output", self.output.next_line())
            .await
            .unwrap()
            .expect("aioquic exited")
    }
}

/// The server demands a Retry in both cases. A Trenza client has two links.
async fn connect_pair(side: Side, options: &[&str]) -> (Testbed, Peer, EchoStream) {
    let (python, authority) = (install_aioquic(), Authority::generate().unwrap());
    let (testbed, peer) = match side {
        Side::Client => {
            let mut peer = Peer::start(&python, &authority, None, options);
            let address = SocketAddr::new(ANY_PORT.ip(), peer.read_line().await.parse().unwrap());
            (Testbed::connect(&authority, address, 2).await, peer)
        }
        Side::Server => {
            Testbed::accept(&authority, async |address| {
                Peer::start(&python, &authority, Some(address), options)
            })
            .await
        }
    };
    let stream = EchoStream::open(&testbed.connection).await;
    (testbed, peer, stream)
}

test_both_sides!(
    unusual_settings_are_accepted,
    one_path_carries_a_transfer_and_a_close,
    transfer_survives_rebindings_and_new_connection_ids,
    both_ends_update_keys
);

async fn one_path_carries_a_transfer_and_a_close(side: Side) {
    let (testbed, mut peer, mut stream) = connect_pair(side, &[]).await;
    // More than aioquic's initial flow control limits.
    stream.exchange(1_500_000).await;
    stream.finish().await;
    assert_eq!(testbed.connection.paths().len(), 1);
    testbed.connection.close(7, "done");
    // A handshake that lost the race between the links is reported too.
    while peer.read_line().await != "closed 7 done" {}
}

async fn transfer_survives_rebindings_and_new_connection_ids(side: Side) {
    let (testbed, _peer, mut stream) = connect_pair(side, &[]).await;
    for mode in [RebindMode::Port, RebindMode::AddressAndPort].repeat(3) {
        stream
            .exchange_with_fault(TRANSFER_LENGTH, || testbed.rebind_links(mode))
            .await;
        exchange_datagram(&testbed.connection, b"change-connection-id").await;
    }
    stream.finish().await;
}

async fn both_ends_update_keys(side: Side) {
    let (testbed, _peer, mut stream) = connect_pair(side, &[]).await;
    stream.exchange(TRANSFER_LENGTH).await;
    testbed.connection.update_keys();
    stream.exchange(TRANSFER_LENGTH).await;
    assert_eq!(
        exchange_datagram(&testbed.connection, b"key-phase").await,
        [1][..]
    );
    exchange_datagram(&testbed.connection, b"update-keys").await;
    stream.exchange(TRANSFER_LENGTH).await;
    assert!(testbed.connection.key_update_count() >= 2);
    stream.finish().await;
}

/// ChaCha20-Poly1305 and 20-byte connection IDs; a client also starts with QUIC version 2.
async fn unusual_settings_are_accepted(side: Side) {
    let (testbed, _peer, mut stream) = connect_pair(side, &["--unusual"]).await;
    stream
        .exchange_with_fault(TRANSFER_LENGTH, || {
            testbed.rebind_links(RebindMode::AddressAndPort)
        })
        .await;
    stream.finish().await;
}

#[tokio::test]
async fn client_migrates_to_the_link_that_works() {
    let (testbed, _peer, mut stream) = connect_pair(Side::Client, &[]).await;
    for failed_index in [0, 1, 0, 1] {
        stream
            .exchange_with_fault(TRANSFER_LENGTH, || {
                testbed.set_black_hole(1 - failed_index, false);
                testbed.set_black_hole(failed_index, true);
            })
            .await;
        let bytes_before = testbed.count_delivered_bytes(1 - failed_index);
        stream.exchange(TRANSFER_LENGTH).await;
        assert!(
            testbed.count_delivered_bytes(1 - failed_index) > bytes_before + TRANSFER_LENGTH as u64
        );
    }
    stream.finish().await;
}
