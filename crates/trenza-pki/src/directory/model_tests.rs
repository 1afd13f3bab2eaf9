//! Seeded sequences of an operator's commands, renewals, restores and restarts, against a model of who is revoked.
//!
//! The authority and the routers' endpoints are real. A gateway is its lists and a verifier.

use std::collections::BTreeSet;
use std::fs;
use std::net::UdpSocket;
use std::process::Command;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use trenza::{ClientConfig, CredentialFiles, Credentials, Endpoint};
use trenza_proto::tls::RevocationBundle;

use super::*;
use crate::Token;
use crate::files::read_certificates;
use crate::verifier::create_verifier;

const NAMES: [&str; 3] = ["van", "truck", "car"];
const VALIDITY: Duration = Duration::from_hours(2400);
const SEED_COUNT: u64 = 24;
const STEP_COUNT: usize = 80;

type Chain = Vec<CertificateDer<'static>>;
/// Revocations, each named by the step that made it.
type Steps = BTreeSet<usize>;

struct Certificate {
    name: &'static str,
    chain: Chain,
    key_pem: String,
    parent_index: Option<usize>,
    /// Those that name it. It also has its parent's.
    revocations: Steps,
}

#[derive(Default)]
struct Gateway {
    lists: RevocationBundle,
    known: Steps,
}

struct Router {
    files: CredentialFiles,
    state_directory: PathBuf,
    /// `None` while it is off, or cannot start.
    endpoint: Option<Endpoint>,
    /// The name that the operator gave it last.
    name: Option<&'static str>,
}

struct Model {
    rng: StdRng,
    root: tempfile::TempDir,
    /// The routers' gateway, which never answers.
    socket: UdpSocket,
    certificates: Vec<Certificate>,
    tokens: Vec<(Token, &'static str, Steps)>,
    /// What the authority's directory knows, and what its backup does.
    known: Steps,
    backup_known: Steps,
    gateways: [Gateway; 2],
    routers: Vec<Router>,
}

impl Model {
    fn new(seed: u64) -> Self {
        let root = tempfile::tempdir().unwrap();
        let routers = Vec::from_iter(["first", "second"].map(|name| {
            let join = |extension| root.path().join(name).with_extension(extension);
            Router {
                files: CredentialFiles {
                    ca: join("ca"),
                    certificate: join("pem"),
                    private_key: join("key"),
                    revocation_list: Some(join("crl")),
                },
                state_directory: join("state"),
                endpoint: None,
                name: None,
            }
        }));
        fs::create_dir(root.path().join("pki")).unwrap();
        let model = Self {
            rng: StdRng::seed_from_u64(seed),
            root,
            socket: UdpSocket::bind("127.0.0.1:0").unwrap(),
            certificates: Vec::new(),
            tokens: Vec::new(),
            known: Steps::new(),
            backup_known: Steps::new(),
            gateways: Default::default(),
            routers,
        };
        model.open_directory().init().unwrap().commit().unwrap();
        model.copy_directory("pki", "backup");
        model
    }

    fn join_path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    fn open_directory(&self) -> AuthorityDirectory {
        AuthorityDirectory::open_unlocked(&self.join_path("pki")).unwrap()
    }

    fn copy_directory(&self, from: &str, to: &str) {
        let _ = fs::remove_dir_all(self.join_path(to));
        let paths = [from, to].map(|name| self.join_path(name));
        let status = Command::new("cp").arg("-r").args(paths).status();
        assert!(status.unwrap().success());
    }

    fn list_revocations(&self, index: usize) -> Steps {
        let ancestry =
            std::iter::successors(Some(index), |each| self.certificates[*each].parent_index);
        Steps::from_iter(ancestry.flat_map(|each| self.certificates[each].revocations.clone()))
    }

    fn select_index(&mut self, count: usize) -> Option<usize> {
        // Recent ones are the likeliest to be unknown to a backup.
        (count > 0).then(|| self.rng.random_range(count.saturating_sub(6)..count))
    }

    fn run_step(&mut self, step: usize) {
        let (directory, name) = (self.open_directory(), *NAMES.choose(&mut self.rng).unwrap());
        let (index, node_index) = (
            self.select_index(self.certificates.len()),
            self.rng.random_range(0..2),
        );
        match (self.rng.random_range(0..22), index) {
            (0 | 1, _) => self.issue_certificate(name),
            (2, _) => {
                let request = TokenRequest {
                    name: name.into(),
                    networks: None,
                    lifetime: VALIDITY,
                };
                let (change, token) = directory.create_token(&request).unwrap();
                change.commit().unwrap();
                self.tokens.push((token, name, Steps::new()));
            }
            (3 | 4, _) => self.enrol_vehicle(),
            (5 | 6, Some(index)) => drop(self.renew_certificate(index)),
            (7, _) => {
                directory
                    .revoke_name(name, true)
                    .unwrap()
                    .change
                    .commit()
                    .unwrap();
                let certificates = self
                    .certificates
                    .iter_mut()
                    .map(|each| (each.name, &mut each.revocations));
                let tokens = self
                    .tokens
                    .iter_mut()
                    .map(|(_, name, steps)| (*name, steps));
                for (_, steps) in certificates.chain(tokens).filter(|each| each.0 == name) {
                    steps.insert(step);
                }
                self.known.insert(step);
            }
            (8, Some(index)) => {
                let path = self.join_path("revoked.pem");
                fs::write(
                    &path,
                    encode_pem_sections("CERTIFICATE", &self.certificates[index].chain),
                )
                .unwrap();
                // It fails, or warns, if the restore has lost the key of the certificate's issuer.
                if let Ok(Revocation {
                    change,
                    warning: None,
                    ..
                }) = directory.revoke_file(&path)
                {
                    change.commit().unwrap();
                    self.certificates[index].revocations.insert(step);
                    self.known.insert(step);
                }
            }
            (9, _) => {
                self.copy_directory("pki", "backup");
                self.backup_known.clone_from(&self.known);
            }
            (10, _) => {
                self.copy_directory("backup", "pki");
                self.known.clone_from(&self.backup_known);
            }
            (11, _) if node_index == 0 => directory
                .create_intermediate(10 * VALIDITY)
                .unwrap()
                .0
                .commit()
                .unwrap(),
            (11, _) => self.gateways[self.rng.random_range(0..2)] = Gateway::default(),
            (12 | 13, _) => self.poll_server(node_index),
            (14 | 15, Some(index)) => self.install_certificate(node_index, index),
            (16..=18, _) => self.renew_router(node_index, index.filter(|_| step.is_multiple_of(3))),
            (19, _) => fs::write(&self.routers[node_index].files.certificate, "").unwrap(),
            _ => self.restart_router(node_index),
        }
    }

    fn issue_certificate(&mut self, name: &'static str) {
        let (directory, role) = (self.open_directory(), Role::Vehicle);
        let request = IssueRequest {
            role,
            name: name.into(),
            validity: VALIDITY,
            networks: None,
            is_renewal: true,
        };
        directory.issue(&request).unwrap().0.commit().unwrap();
        let [certificate, key] = directory.get_pair_paths(Some(name));
        self.certificates.push(Certificate {
            name,
            chain: read_certificates(&certificate).unwrap(),
            key_pem: fs::read_to_string(key).unwrap(),
            parent_index: None,
            revocations: Steps::new(),
        });
    }

    fn enrol_vehicle(&mut self) {
        let Some(index) = self.select_index(self.tokens.len()) else {
            return;
        };
        let ((token, name, revocations), (key_pem, public_key)) =
            (self.tokens[index].clone(), generate_key());
        if let Ok(chain) = self
            .open_directory()
            .enrol_vehicle(&token, &public_key, VALIDITY)
        {
            assert!(
                revocations.is_disjoint(&self.known),
                "a withdrawn token has enrolled"
            );
            self.certificates.push(Certificate {
                name,
                chain,
                key_pem,
                parent_index: None,
                revocations,
            });
        }
    }

    fn renew_certificate(&mut self, index: usize) -> Option<Credentials> {
        let (parent, (key_pem, public_key)) = (&self.certificates[index], generate_key());
        let revocations = self.list_revocations(index);
        let chain = match self
            .open_directory()
            .renew_vehicle(&parent.chain, &public_key, VALIDITY)
        {
            Ok(chain) => chain,
            Err(Error::Denied(crate::Denial::TooManyRenewals)) => return None,
            Err(error) => {
                assert!(!revocations.is_empty(), "{error}");
                return None;
            }
        };
        assert!(
            revocations.is_disjoint(&self.known),
            "a revoked certificate was renewed"
        );
        let credentials = Credentials {
            authorities: Vec::new(),
            certificates: chain.clone(),
            private_key: PrivateKeyDer::from_pem_slice(key_pem.as_bytes()).unwrap(),
            revocation_lists: Vec::new(),
        };
        let (name, parent_index) = (parent.name, Some(index));
        self.certificates.push(Certificate {
            name,
            chain,
            key_pem,
            parent_index,
            revocations: Steps::new(),
        });
        Some(credentials)
    }

    fn poll_server(&mut self, index: usize) {
        let (directory, gateway) = (self.open_directory(), &mut self.gateways[index]);
        directory
            .merge_lists(&gateway.lists)
            .unwrap()
            .0
            .commit()
            .unwrap();
        let anchors = directory.load_signers().unwrap().anchors;
        gateway.lists = (gateway.lists).merge(&directory.read_revocations().unwrap(), &anchors);
        self.known.extend(&gateway.known);
        gateway.known.clone_from(&self.known);
    }

    fn install_certificate(&mut self, router_index: usize, index: usize) {
        let (pki, certificate) = (self.join_path("pki"), &self.certificates[index]);
        let router = &mut self.routers[router_index];
        let files = &router.files;
        fs::copy(pki.join("ca.pem"), &files.ca).unwrap();
        fs::copy(pki.join("ca.crl"), files.revocation_list.as_ref().unwrap()).unwrap();
        fs::write(&files.private_key, &certificate.key_pem).unwrap();
        fs::write(
            &files.certificate,
            encode_pem_sections("CERTIFICATE", &certificate.chain),
        )
        .unwrap();
        router.name = Some(certificate.name);
        match &router.endpoint {
            // It refuses a revoked certificate of its present name.
            Some(endpoint) => drop(endpoint.reload_credentials()),
            None if self.rng.random() => self.restart_router(router_index),
            None => {}
        }
    }

    /// The operator installs the certificate `installed_index` before or during the trial.
    fn renew_router(&mut self, router_index: usize, mut installed_index: Option<usize>) {
        let Some(endpoint) = self.routers[router_index].endpoint.clone() else {
            return;
        };
        let previous =
            PeerIdentity::new(endpoint.watch_credentials().borrow().certificates.clone());
        let index = (self.certificates.iter()).position(|each| each.chain == previous.certificates);
        let Some(new) = self.renew_certificate(index.unwrap()) else {
            return;
        };
        if let Some(index) = installed_index.take_if(|_| self.rng.random()) {
            self.install_certificate(router_index, index);
        }
        let trial = endpoint.start_identity_trial(&previous, new);
        if let Some(index) = installed_index {
            self.install_certificate(router_index, index);
        }
        let _ = trial.and_then(trenza::IdentityTrial::commit);
    }

    fn restart_router(&mut self, index: usize) {
        let router = &mut self.routers[index];
        let address = self.socket.local_addr().unwrap();
        let mut config = ClientConfig::new([address], "gateway.test", router.files.clone());
        config.state_directory = Some(router.state_directory.clone());
        router.endpoint = None;
        router.endpoint = Endpoint::client(config).ok();
        let is_intact = router.files.load().is_ok();
        assert!(
            router.endpoint.is_some() || !is_intact,
            "intact files do not start"
        );
    }

    fn check_invariants(&self) {
        let anchors = self.open_directory().load_signers().unwrap().anchors;
        for gateway in &self.gateways {
            let verifier = create_verifier(anchors.clone(), gateway.lists.lists.clone()).unwrap();
            for (index, certificate) in self.certificates.iter().enumerate() {
                let revocations = self.list_revocations(index);
                match verifier.verify_vehicle(&certificate.chain, UnixTime::now()) {
                    Ok(()) => assert!(
                        revocations.is_disjoint(&gateway.known),
                        "certificate {index} is served"
                    ),
                    Err(error) => assert!(!revocations.is_empty(), "certificate {index}: {error}"),
                }
            }
        }
        for router in &self.routers {
            if let Some(endpoint) = &router.endpoint {
                let _ = endpoint.reload_credentials();
                let chain = endpoint.watch_credentials().borrow().certificates.clone();
                assert_eq!(Some(PeerIdentity::new(chain).name()), router.name);
            }
        }
    }
}

/// The private key as PEM, and the `SubjectPublicKeyInfo`.
fn generate_key() -> (String, Vec<u8>) {
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
    (
        key.serialize_pem(),
        rcgen::PublicKeyData::subject_public_key_info(&key),
    )
}

#[test]
fn no_sequence_serves_a_revoked_certificate_or_a_former_name() {
    for seed in 0..SEED_COUNT {
        // It is never polled, so the routers reload only when the model says so.
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()
            .unwrap();
        let (_guard, mut model) = (runtime.enter(), Model::new(seed));
        for step in 0..STEP_COUNT {
            println!("seed {seed}, step {step}");
            model.run_step(step);
            model.check_invariants();
        }
    }
}
