//! `trenza cert serve`, `trenza cert token` and `trenza enroll`.

use std::net::{SocketAddr, TcpStream};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde_json::Value;
use trenza_pki::est::{Client, ClientError, Enrolment, VehicleKey};
use trenza_pki::{AuthorityDirectory, Token, TokenRequest};
use trenza_testbed::{Process, Service, Testbed};

use crate::certificate_time::FAKETIME_LIBRARY;
use crate::operations::*;

pub fn get_server_address(testbed: &Testbed) -> SocketAddr {
    (testbed.ip(), 30443).into()
}

pub fn start_server(testbed: &Testbed) -> Process {
    let address = get_server_address(testbed);
    let mut command =
        create_cert_command(testbed, &format!("serve --log error --listen {address}"));
    let process = Process::spawn(&mut command).unwrap();
    wait_until("the certificate server", || {
        TcpStream::connect(address).is_ok()
    });
    process
}

#[track_caller]
pub fn run_cert(testbed: &Testbed, arguments: &str) -> String {
    run_successfully(&mut create_cert_command(testbed, arguments))
}

/// Runs the command with its clock shifted by `offset`, in libfaketime's format.
#[track_caller]
pub fn run_cert_at(testbed: &Testbed, arguments: &str, offset: &str) -> String {
    let mut command = create_cert_command(testbed, arguments);
    run_successfully(
        command
            .env("LD_PRELOAD", FAKETIME_LIBRARY)
            .env("FAKETIME", offset),
    )
}

/// The entries of `cert list` for `name`, oldest first.
pub fn list_records(testbed: &Testbed, name: &str) -> Vec<Value> {
    let mut records: Vec<Value> = serde_json::from_str(&run_cert(testbed, "list --json")).unwrap();
    records.retain(|record| record["name"] == name);
    records
}

pub fn take_root_offline(testbed: &Testbed) {
    run_cert(testbed, "intermediate");
    let directory = testbed.directory();
    std::fs::rename(directory.join("pki/ca.key"), directory.join("root.key")).unwrap();
}

/// Runs `script` with functions that call the server through curl and openssl.
#[track_caller]
fn run_script(testbed: &Testbed, script: &str) -> String {
    let functions = r#"
        set -eo pipefail
        create_request() {
            openssl req -new -newkey ${3:-ec -pkeyopt ec_paramgen_curve:P-256} -nodes -keyout $1.key -subj /CN=$2 \
                -addext extendedKeyUsage=serverAuth -addext subjectAltName=URI:trenza-network:10.9.0.0/16 \
                -outform DER | base64 > $1.csr
        }
        post() {
            curl -sS --noproxy '*' --cacert pki/ca.pem -H 'Content-Type: application/pkcs10' -o answer -w '%{http_code} ' \
                --data-binary @$2.csr "${@:3}" $URL/$1
        }
        decode() { openssl base64 -d -in answer | openssl pkcs7 -inform DER -print_certs > $1.pem; }
    "#;
    let url = format!("https://{}/.well-known/est", get_server_address(testbed));
    let mut command = Command::new("bash");
    command.arg("-c").arg(format!("{functions}{script}"));
    run_successfully(command.current_dir(testbed.directory()).env("URL", url))
}

#[test]
fn curl_and_openssl_enrol_and_renew_but_choose_no_name_role_or_network() {
    let testbed = create_clean_testbed(1, 1, 200);
    take_root_offline(&testbed);
    let _server = start_server(&testbed);
    let token = run_cert(&testbed, "token --name van --network 10.64.0.16/28");
    std::fs::write(testbed.directory().join("token"), token).unwrap();
    let command = &mut create_cert_command(&testbed, "token --name other --network 10.64.0.0/24");
    assert_failure(command, "reserves for vehicle \"van\"");
    let output = run_script(
        &testbed,
        r#"
        curl -sSf --noproxy '*' --cacert pki/ca.pem -o answer $URL/cacerts; decode authorities
        create_request first ambulance-001; create_request second gateway.test rsa:2048; create_request third van
        echo AAAA > malformed.csr; head -c 20000 /dev/zero > long.csr
        post simpleenroll first
        post simpleenroll malformed -u "van:$(cat token)"
        post simpleenroll long -u "van:$(cat token)"
        post simpleenroll first -u "van:$(cat token)"; decode first
        post simpleenroll first -u "van:$(cat token)"; decode repeated; cmp first.pem repeated.pem
        post simpleenroll second -u "van:$(cat token)"
        post simplereenroll second
        post simplereenroll second --cert pki/gateway.test.pem --key pki/gateway.test.key
        post simplereenroll second --cert first.pem --key first.key; decode second
        post simplereenroll third --cert second.pem --key second.key; decode third
        openssl verify -CAfile pki/ca.pem -untrusted authorities.pem -purpose sslclient third.pem
        "#,
    );
    assert_eq!(
        output,
        "401 400 413 200 200 401 403 403 200 200 third.pem: OK\n"
    );
    let records = list_records(&testbed, "van");
    assert_eq!(records.len(), 3);
    for record in records {
        assert_eq!(record["role"], "vehicle");
        assert_eq!(record["networks"], serde_json::json!(["10.64.0.16/28"]));
    }

    assert!(run_cert(&testbed, "revoke --certificate second.pem").starts_with("revoked 2 "));
    let command = &mut create_cert_command(&testbed, "revoke --name ambulance-001");
    assert_failure(command, "--root-key");
    let output = run_script(
        &testbed,
        r#"
        post simplereenroll first --cert third.pem --key third.key
        post simplereenroll first --cert pki/ambulance-001.pem --key pki/ambulance-001.key
        for index in {1..7}; do create_request more van; post simplereenroll more --cert first.pem --key first.key; done
        "#,
    );
    assert_eq!(output, "403 403 200 200 200 200 200 200 429 ");
    run_cert(&testbed, "revoke --name ambulance-001 --root-key root.key");
    assert_eq!(list_records(&testbed, "ambulance-001")[0]["revoked"], true);
}

#[test]
fn enroll_can_be_repeated_and_keeps_a_working_identity() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    take_root_offline(&testbed);
    let files = toml::toml! { tls = { ca = "own/ca.pem", certificate = "own/own.pem", private_key = "own/own.key" } };
    testbed.agents[0].merge_config(files).unwrap();
    let enrol = |token: &str| {
        let path = testbed.directory().join("token");
        std::fs::write(&path, token).unwrap();
        let mut command = testbed.agents[0].create_command("enroll");
        let url = format!("https://{}", get_server_address(&testbed));
        command.args(["--url", &url, "--token-file"]).arg(path);
        command
    };
    let [token, second, withdrawn] =
        ["van", "van", "gone"].map(|name| run_cert(&testbed, &format!("token --name {name}")));
    run_cert(&testbed, "revoke --name gone");
    run_cert(&testbed, "init --directory foreign");
    let foreign = run_cert(&testbed, "token --directory foreign --name van");
    let expired = run_cert_at(&testbed, "token --name van", "-8d");
    assert_failure(&mut enrol(&token), "Connection refused");
    let server = start_server(&testbed);
    assert_failure(&mut enrol("text"), "malformed");
    assert_failure(&mut enrol(&foreign), "UnknownIssuer");
    assert_failure(&mut enrol(&withdrawn), "withdrawn");
    assert_failure(&mut enrol(&expired), "expired");

    // The server issues the certificate, which cannot be written.
    let certificate = testbed.directory().join("own/own.pem");
    std::fs::create_dir(&certificate).unwrap();
    assert_failure(&mut enrol(&token), "cannot write");
    std::fs::remove_dir(&certificate).unwrap();
    assert!(run_successfully(&mut enrol(&token)).starts_with("enrolled as van"));
    assert!(run_successfully(&mut enrol(&token)).starts_with("already enrolled"));
    assert_failure(&mut enrol(&second), "--replace");
    assert_eq!(list_records(&testbed, "van").len(), 1);
    run_successfully(enrol(&second).arg("--replace"));
    drop(server);
    run_successfully(&mut testbed.agents[0].create_command("check"));
    testbed.start().unwrap();
    testbed.connect(0, Service::Monitor).unwrap();
}

async fn enrol(
    address: SocketAddr,
    token: &Token,
    key: &VehicleKey,
) -> Result<Enrolment, ClientError> {
    let socket = tokio::net::TcpStream::connect(address)
        .await
        .map_err(ClientError::Handshake)?;
    socket.set_nodelay(true).map_err(ClientError::Handshake)?;
    Client::enrol(socket, token, Default::default(), key).await
}

/// Enrols `count` vehicles, 64 at a time, and calls `disturb` until they are done. Returns how long that took.
fn enrol_fleet(testbed: &Testbed, count: usize, mut disturb: impl FnMut()) -> Duration {
    let directory = AuthorityDirectory::open(&testbed.directory().join("pki")).unwrap();
    let tokens = Vec::from_iter((0..count).map(|index| {
        let request = TokenRequest {
            name: format!("van-{index}"),
            networks: None,
            lifetime: Duration::from_hours(1),
        };
        let (change, token) = directory.create_token(&request).unwrap();
        change.commit().map(|()| token).unwrap()
    }));
    drop(directory);
    let (runtime, address) = (
        tokio::runtime::Runtime::new().unwrap(),
        get_server_address(testbed),
    );
    let (permits, start) = (Arc::new(tokio::sync::Semaphore::new(64)), Instant::now());
    let tasks = Vec::from_iter(tokens.iter().cloned().map(|token| {
        let permits = Arc::clone(&permits);
        runtime.spawn(async move {
            let (_permit, key) = (permits.acquire().await, VehicleKey::generate().unwrap());
            loop {
                match enrol(address, &token, &key).await {
                    Ok(_) => return,
                    Err(error @ ClientError::Refused { .. }) => panic!("{error}"),
                    Err(_) => tokio::time::sleep(Duration::from_millis(20)).await,
                }
            }
        })
    }));
    while !tasks.iter().all(|task| task.is_finished()) {
        assert!(start.elapsed() < Duration::from_secs(120));
        disturb();
    }
    let duration = start.elapsed();
    tasks
        .into_iter()
        .for_each(|task| runtime.block_on(task).unwrap());
    let records: Vec<Value> = serde_json::from_str(&run_cert(testbed, "list --json")).unwrap();
    let names = Vec::from_iter(
        records
            .iter()
            .filter_map(|record| record["name"].as_str()?.strip_prefix("van-")),
    );
    assert_eq!(
        (
            names.len(),
            std::collections::HashSet::<&&str>::from_iter(&names).len()
        ),
        (count, count)
    );
    for token in tokens.iter().take(300) {
        let result = runtime.block_on(enrol(address, token, &VehicleKey::generate().unwrap()));
        assert!(matches!(
            result,
            Err(ClientError::Refused { status: 401, .. })
        ));
    }
    duration
}

#[test]
fn kills_and_other_commands_lose_no_record_and_free_no_token() {
    let testbed = create_clean_testbed(1, 1, 200);
    let (mut server, mut kill_count) = (Some(start_server(&testbed)), 0);
    enrol_fleet(&testbed, 300, || {
        kill_count += 1;
        run_cert(
            &testbed,
            &format!("issue --role vehicle --name manual-{kill_count}"),
        );
        run_cert(&testbed, &format!("revoke --name manual-{kill_count}"));
        std::thread::sleep(Duration::from_millis(10 * kill_count));
        server = None;
        server = Some(start_server(&testbed));
    });
    for index in 1..=kill_count {
        assert_eq!(
            list_records(&testbed, &format!("manual-{index}"))[0]["revoked"],
            true
        );
    }
}

#[test]
fn eight_thousand_vehicles_enrol_within_two_minutes() {
    let testbed = create_clean_testbed(1, 1, 200);
    take_root_offline(&testbed);
    let _server = start_server(&testbed);
    let duration = enrol_fleet(&testbed, 8000, || {
        std::thread::sleep(Duration::from_millis(100))
    });
    println!("8,000 enrolments took {duration:.1?}");
}

#[test]
fn directories_of_earlier_releases_get_an_intermediate_and_renew_their_certificates() {
    for release in ["0.1.0", "6558d14"] {
        let testbed = create_clean_testbed(1, 1, 200);
        let archive = format!(
            "{}/tests/fixtures/stored-{release}.tar.gz",
            env!("CARGO_MANIFEST_DIR")
        );
        run_script(
            &testbed,
            &format!("rm -r pki; tar xf '{archive}' pki; cp pki/ca.pem old-ca.pem"),
        );
        take_root_offline(&testbed);
        let _server = start_server(&testbed);
        let output = run_script(
            &testbed,
            r#"
            create_request new ambulance-001
            post simplereenroll new --cert pki/ambulance-002.pem --key pki/ambulance-002.key
            post simplereenroll new --cert pki/ambulance-001.pem --key pki/ambulance-001.key; decode new
            "#,
        );
        assert_eq!(output, "403 200 ");
        let (mut testbed, files) = (
            testbed,
            toml::toml! { tls = { ca = "old-ca.pem", certificate = "new.pem", private_key = "new.key" } },
        );
        testbed.agents[0].merge_config(files).unwrap();
        run_successfully(&mut testbed.agents[0].create_command("check"));
    }
}

#[test]
fn a_gateway_certificate_is_not_a_certificate_servers() {
    let authority = trenza::pki::Authority::generate().unwrap();
    let gateway = authority
        .issue_credentials(trenza::pki::Role::Gateway, "gateway.test")
        .unwrap();
    let (verifier, now) = (
        trenza::PeerVerifier::new(&gateway).unwrap(),
        rustls::pki_types::UnixTime::now(),
    );
    let result = verifier.verify_certificate_server(&gateway.certificates, now);
    assert_eq!(result, Err(rustls::CertificateError::InvalidPurpose.into()));
}

pub fn create_enrol_command(testbed: &mut Testbed, token: &[u8]) -> Command {
    let files = toml::toml! { tls = { certificate = "own.pem", private_key = "own.key" } };
    testbed.agents[0].merge_config(files).unwrap();
    let path = testbed.directory().join("token");
    std::fs::write(&path, token).unwrap();
    let mut command = testbed.agents[0].create_command("enroll");
    let url = format!("https://{}", get_server_address(testbed));
    command.args(["--url", &url, "--token-file"]).arg(path);
    command
}

#[test]
fn enroll_finishes_a_run_that_was_killed_after_it_wrote_the_certificate() {
    use std::os::unix::fs::{MetadataExt, chown};
    let mut testbed = create_clean_testbed(1, 1, 200);
    let _server = start_server(&testbed);
    let token = run_cert(&testbed, "token --name van");
    let mut command = create_enrol_command(&mut testbed, token.as_bytes());
    run_successfully(&mut command);
    let [key, pending] = ["own.key", "own.key.pending"].map(|name| testbed.directory().join(name));
    std::fs::copy(&key, &pending).unwrap();
    let state_directory = testbed.agents[0].state_directory();
    std::fs::create_dir_all(&state_directory).unwrap();
    if rustix::process::geteuid().is_root() {
        chown(&state_directory, Some(65532), None).unwrap();
    }
    assert!(run_successfully(&mut command).starts_with("already enrolled"));
    assert!(
        !pending.exists(),
        "a later token would certify the same key"
    );
    let [key_owner, agent_user] = [key, state_directory].map(|path| path.metadata().unwrap().uid());
    assert_eq!(key_owner, agent_user);
}

#[test]
fn enroll_reads_a_token_as_editors_and_shells_save_it() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let _server = start_server(&testbed);
    let token = run_cert(&testbed, "token --name van");
    let text = format!("\u{feff}{} \r\n\r\n", token.trim());
    for bytes in [
        Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes)),
        Vec::from_iter(text.encode_utf16().flat_map(u16::to_be_bytes)),
        text.into_bytes(),
        token.trim().into(),
    ] {
        let output = run_successfully(&mut create_enrol_command(&mut testbed, &bytes));
        assert!(output.contains("enrolled as van"));
    }
    for bytes in [&b""[..], b"\xff\xfe\x00", &token.as_bytes()[..100]] {
        assert_failure(&mut create_enrol_command(&mut testbed, bytes), "malformed");
    }
}

#[test]
fn the_files_of_every_command_belong_to_the_owner_of_the_authority() {
    use std::os::unix::fs::{MetadataExt, chown};
    let testbed = create_clean_testbed(1, 1, 200);
    let directory = testbed.directory().join("served");
    std::fs::create_dir(&directory).unwrap();
    if rustix::process::geteuid().is_root() {
        chown(&directory, Some(65532), None).unwrap();
    }
    for arguments in [
        "init",
        "intermediate",
        "token --name van",
        "issue --role vehicle --name truck",
        "renewal --name truck --network 10.64.0.16/28",
        "revoke --name truck",
    ] {
        run_cert(&testbed, &format!("{arguments} --directory served"));
    }
    let owner = directory.metadata().unwrap().uid().to_string();
    let mut command = Command::new("find");
    command.arg(directory).args(["!", "-uid", &owner]);
    assert_eq!(run_successfully(&mut command), "");
}

#[test]
fn a_request_is_served_or_refused_for_its_real_reason() {
    let testbed = create_clean_testbed(1, 1, 200);
    let _server = start_server(&testbed);
    for (key_options, expected) in [
        ("ec -pkeyopt ec_paramgen_curve:P-521 -sha512", "200 "),
        ("ec -pkeyopt ec_paramgen_curve:P-384 -sha512", "200 "),
        (
            "rsa:2048 -sigopt rsa_padding_mode:pss -sigopt rsa_pss_saltlen:digest",
            "200 ",
        ),
        (
            "rsa:2048 -sigopt rsa_padding_mode:pss -sigopt rsa_pss_saltlen:max",
            "400 the request's signature algorithm",
        ),
        ("ed25519", "200 "),
        ("rsa:1024", "400 the request's key has an unsupported"),
        (
            "ec -pkeyopt ec_paramgen_curve:secp256k1",
            "400 the request's signature algorithm",
        ),
        (
            "ec -pkeyopt ec_paramgen_curve:P-256 -sha224",
            "400 the request's signature algorithm",
        ),
    ] {
        let token = run_cert(&testbed, "token --name van");
        let script = format!(
            "create_request own van '{key_options}'; post simpleenroll own -u ':{}'; cat answer",
            token.trim()
        );
        let output = run_script(&testbed, &script);
        assert!(output.starts_with(expected), "{key_options}: {output}");
    }
}

#[test]
fn the_advice_for_a_network_that_a_vehicle_has_left_does_not_revoke_its_renewal() {
    let testbed = create_clean_testbed(1, 1, 200);
    let _server = start_server(&testbed);
    run_cert(
        &testbed,
        "issue --role vehicle --name van --network 10.64.0.16/28",
    );
    run_cert(&testbed, "renewal --name van --network 10.64.0.32/28");
    run_script(
        &testbed,
        "create_request new van; post simplereenroll new --cert pki/van.pem --key pki/van.key",
    );
    let reuse = "token --name truck --network 10.64.0.16/28";
    assert_failure(
        &mut create_cert_command(&testbed, reuse),
        "with a new token, and only then revoke",
    );
    let token = run_cert(&testbed, "token --name van");
    run_script(
        &testbed,
        &format!(
            "create_request new van; post simpleenroll new -u ':{}'",
            token.trim()
        ),
    );
    run_cert(&testbed, "revoke --certificate pki/van.pem");
    run_cert(&testbed, reuse);
    assert_eq!(list_records(&testbed, "van")[2]["revoked"], false);
}
