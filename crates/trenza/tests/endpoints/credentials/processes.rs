//! Each process is judged by its own present certificate, for as long as it has a connection.

use tokio::net::UdpSocket;
use trenza_proto::connection_id::{IdCodec, LOCAL_ID_LENGTH};

use super::*;

#[test]
fn a_server_applies_a_revocation_after_its_endpoint_is_dropped() {
    run_test(async {
        let (authority, directory) = (Authority::generate().unwrap(), tempfile::tempdir().unwrap());
        let files = write_files(directory.path(), &authority, Role::Gateway, SERVER_NAME);
        let mut pairs = Vec::new();
        // Each connection's worker is random, and the other workers stop.
        for _ in 0..8 {
            let server = Endpoint::server(ServerConfig {
                credentials: files.clone().into(),
                worker_count: 4,
                ..build_server_config(&authority)
            })
            .unwrap();
            let client = Endpoint::client(build_client_config(&authority, "vehicle", &server));
            pairs.push(Pair::connect(&client.unwrap(), &server).await);
        }
        let chains = pairs
            .iter()
            .map(|pair| pair.server.peer_identity().unwrap());
        let revoked = Vec::from_iter(chains.map(|identity| identity.certificates[0].clone()));
        let list = authority.sign_revocation_list(None, &revoked).unwrap();
        fs::write(files.revocation_list.unwrap(), list).unwrap();
        for pair in &pairs {
            expect_unauthorized(&pair.client).await;
        }
    });
}

#[test]
fn a_renewal_reaches_a_gateway_that_is_no_longer_listed() {
    run_test(async {
        let authority = Authority::generate().unwrap();
        let [unlisted, listed] =
            [(); 2].map(|()| Endpoint::server(build_server_config(&authority)).unwrap());
        let client =
            Endpoint::client(build_client_config(&authority, "vehicle", &unlisted)).unwrap();
        let pinned = Pair::connect(&client, &unlisted).await;
        client.set_gateways(listed.local_address()).unwrap();
        wait_until(|| client.gateway_addresses() == [listed.local_address().unwrap()]).await;
        let _pair = Pair::connect(&client, &listed).await;
        let handshake_count = unlisted.stats().handshakes;
        let renewed = authority.issue_credentials(Role::Vehicle, "vehicle");
        client.set_credentials(renewed.unwrap()).unwrap();
        wait_until(|| unlisted.stats().handshakes > handshake_count).await;
        pinned.open_stream().await;
    });
}

#[test]
fn vehicles_with_one_secret_have_different_reset_tokens() {
    run_test(async {
        let (authority, directory) = (Authority::generate().unwrap(), tempfile::tempdir().unwrap());
        let secret = [b"trenza secret 1\n".as_slice(), &[7; 32]].concat();
        fs::write(directory.path().join("endpoint-secret"), secret).unwrap();
        let codec = IdCodec::for_client(&[7; 32]);
        let mut ids = (0u128..).map(|body| {
            let mut id = [LOCAL_ID_LENGTH as u8 - 1; LOCAL_ID_LENGTH];
            id[1..17].copy_from_slice(&body.to_be_bytes());
            id
        });
        let id = ids.find(|id| codec.decode_bytes(id).is_some()).unwrap();
        let serial = format!(
            "{:016x}\n",
            codec.decode_bytes(&id).unwrap().handle.serial()
        );
        fs::write(directory.path().join("connection-serials"), serial).unwrap();
        // No process with this directory has issued it, so it may be that of a clone with the same name.
        let clone_id = ids.find(|id| codec.decode_bytes(id).is_some()).unwrap();
        let clone_packet = [&[0x40][..], &clone_id, &[0; 21]].concat();
        let mut tokens = Vec::new();
        for name in ["first", "first", "second"] {
            let gateway = UdpSocket::bind("127.0.0.1:0").await.unwrap();
            let credentials = authority.issue_credentials(Role::Vehicle, name).unwrap();
            let client = Endpoint::client(ClientConfig {
                state_directory: Some(directory.path().to_owned()),
                ..ClientConfig::new([gateway.local_addr().unwrap()], SERVER_NAME, credentials)
            })
            .unwrap();
            let receive_token = async {
                let (packet, mut buffer) = ([&[0x40][..], &id, &[0; 80]].concat(), [0; 1500]);
                loop {
                    let (length, address) = gateway.recv_from(&mut buffer).await.unwrap();
                    if buffer[0] & 0x80 == 0 {
                        assert!(length >= clone_packet.len(), "a reset for clone_id");
                        break buffer[length - 16..length].to_vec();
                    }
                    gateway.send_to(&clone_packet, address).await.unwrap();
                    gateway.send_to(&packet, address).await.unwrap();
                }
            };
            tokio::select! {
                token = receive_token => tokens.push(token),
                result = client.connect(Class::Standard) => panic!("{:?}", result.err()),
            }
        }
        assert!(tokens[0] == tokens[1] && tokens[1] != tokens[2]);
    });
}
