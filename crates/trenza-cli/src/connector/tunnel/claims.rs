//! The vehicles' certificates that this connector has seen, also before its last restart.
//!
//! Invariant: the data path has exactly the claims of those that were valid at their last verification. An invalid
//! one is deleted only beside a later, valid one of its vehicle, so a wrong clock or a missing authority loses none.

use std::collections::HashMap;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Result;
use rustls::pki_types::UnixTime;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tracing::warn;
use trenza::PeerIdentity;
use trenza_linux::state_file::StateFile;
use trenza_pki::NetworkClaim;
use trenza_proto::tls::PeerVerifier;
use trenza_tunnel::{Claim, HubTunnel, IpNet};

/// How often a certificate is verified if neither the verifier changes nor the certificate expires.
const VERIFICATION_INTERVAL: Duration = Duration::from_secs(600);

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Record {
    name: Arc<str>,
    networks: Vec<IpNet>,
    issue_time_s: u64,
    is_valid: bool,
    chain: Arc<[Certificate]>,
    /// The Unix time until which `is_valid` holds.
    #[serde(skip)]
    verified_until_s: u64,
    /// When `is_valid` last changed, if this process has changed it.
    #[serde(skip)]
    change_time: Option<Instant>,
}

#[derive(Debug, Deserialize, PartialEq, Serialize)]
struct Certificate(#[serde(with = "hex")] Vec<u8>);

impl Record {
    fn to_claim(&self) -> Claim {
        Claim {
            name: Arc::clone(&self.name),
            networks: self.networks.clone(),
            issue_time: self.issue_time_s,
        }
    }

    fn has_identity(&self, identity: &PeerIdentity) -> bool {
        let own = self.chain.iter().map(|each| &each.0[..]);
        own.eq(identity.certificates.iter().map(|each| &each[..]))
    }

    fn set_validity(&mut self, is_valid: bool, data_path: &HubTunnel) -> bool {
        match (std::mem::replace(&mut self.is_valid, is_valid), is_valid) {
            (false, true) => data_path.add_claim(&self.to_claim()),
            (true, false) => data_path.remove_claim(&self.to_claim()),
            _ => return false,
        }
        self.change_time = Some(Instant::now());
        true
    }
}

pub struct Claims {
    file: StateFile,
    /// By the vehicle's name.
    records: Mutex<HashMap<Arc<str>, Vec<Record>>>,
    change: Notify,
    /// The file has every earlier change.
    save_time: Mutex<Option<Instant>>,
}

impl Claims {
    /// Gives `data_path` the saved claims before their verification, since an absent vehicle's only refuse packets.
    pub fn open(state_directory: &Path, data_path: &HubTunnel) -> Self {
        let (file, saved): (_, Vec<Record>) =
            StateFile::open(state_directory.join("tunnel-claims.json"));
        let mut records = HashMap::<_, Vec<_>>::new();
        for record in saved {
            if record.is_valid {
                data_path.add_claim(&record.to_claim());
            }
            records
                .entry(Arc::clone(&record.name))
                .or_default()
                .push(record);
        }
        Self {
            file,
            records: Mutex::new(records),
            change: Notify::new(),
            save_time: Mutex::default(),
        }
    }

    pub fn list_unsaved(&self) -> Vec<Record> {
        let (save_time, records) = (
            *self.save_time.lock().unwrap(),
            self.records.lock().unwrap(),
        );
        let is_unsaved =
            |each: &&Record| each.change_time.is_some() && each.change_time >= save_time;
        records
            .values()
            .flatten()
            .filter(is_unsaved)
            .cloned()
            .collect()
    }

    /// Takes a predecessor's [`list_unsaved`](Self::list_unsaved).
    pub fn restore_records(&self, inherited: Vec<Record>, data_path: &HubTunnel) {
        let mut records = self.records.lock().unwrap();
        for mut record in inherited {
            let is_valid = std::mem::take(&mut record.is_valid);
            let records = records.entry(Arc::clone(&record.name)).or_default();
            let record = match records.iter().position(|each| each.chain == record.chain) {
                Some(index) => &mut records[index],
                None => records.push_mut(record),
            };
            if record.set_validity(is_valid, data_path) {
                self.change.notify_one();
            }
        }
    }

    /// Records `identity`, which has just been verified, and whose certificate says `claim`.
    pub fn record_certificate(
        &self,
        identity: &PeerIdentity,
        claim: &NetworkClaim,
        data_path: &HubTunnel,
    ) {
        let (name, mut records) = (Arc::from(claim.name()), self.records.lock().unwrap());
        let records = records.entry(Arc::clone(&name)).or_default();
        let index = records
            .iter()
            .position(|record| record.has_identity(identity));
        let record = match index {
            Some(index) => &mut records[index],
            None => records.push_mut(Record {
                name,
                networks: claim.networks().to_vec(),
                issue_time_s: claim.not_before().as_secs(),
                is_valid: false,
                chain: (identity
                    .certificates
                    .iter()
                    .map(|each| Certificate(each.to_vec())))
                .collect(),
                verified_until_s: 0,
                change_time: None,
            }),
        };
        if record.set_validity(true, data_path) {
            // The verifier may have changed meanwhile.
            record.verified_until_s = 0;
            self.change.notify_one();
        }
    }

    /// Verifies the certificates that are due, or all if the verifier `has_changed`. Returns the vehicles that are
    /// left without a valid one. A fleet takes a second.
    pub fn verify_certificates(
        &self,
        verifier: &PeerVerifier,
        has_changed: bool,
        data_path: &HubTunnel,
    ) -> Result<Vec<Arc<str>>> {
        let now = verifier.current_time()?;
        let is_due = |record: &&Record| has_changed || record.verified_until_s < now.as_secs();
        let due = Vec::from_iter(
            (self
                .records
                .lock()
                .unwrap()
                .values()
                .flatten()
                .filter(is_due))
            .cloned(),
        );
        let mut invalid_names = Vec::new();
        for Record { name, chain, .. } in due {
            let identity =
                PeerIdentity::new(chain.iter().map(|each| each.0.clone().into()).collect());
            let is_valid = verifier.verify_vehicle(&identity.certificates, now).is_ok();
            let mut records = self.records.lock().unwrap();
            let records = records.entry(Arc::clone(&name)).or_default();
            let Some(record) = records.iter_mut().find(|each| each.has_identity(&identity)) else {
                continue;
            };
            record.verified_until_s = compute_next_verification(&identity, is_valid, now);
            if record.set_validity(is_valid, data_path) {
                self.change.notify_one();
            }
            let valid = records.iter().filter(|each| each.is_valid);
            match valid.map(|each| each.issue_time_s).max() {
                Some(latest_s) => {
                    records.retain(|each| each.is_valid || each.issue_time_s > latest_s)
                }
                None => invalid_names.push(name),
            }
        }
        Ok(invalid_names)
    }

    /// Saves each change, and never returns. A large fleet's file is written at most a tenth of the time.
    pub async fn save_changes(&self) {
        loop {
            self.change.notified().await;
            let start = Instant::now();
            let records = Vec::from_iter(self.records.lock().unwrap().values().flatten().cloned());
            match self.file.try_save(records).await {
                Ok(()) => *self.save_time.lock().unwrap() = Some(start),
                Err(error) => warn!(%error, "cannot save a state file"),
            }
            tokio::time::sleep((9 * start.elapsed()).min(Duration::from_secs(10))).await;
        }
    }
}

fn compute_next_verification(identity: &PeerIdentity, is_valid: bool, now: UnixTime) -> u64 {
    let limit_s = now.as_secs() + VERIFICATION_INTERVAL.as_secs();
    match is_valid {
        true => limit_s.min(identity.find_next_expiry(now).as_secs()),
        false => limit_s,
    }
}
