//! Tokens, the terms of renewals, and the certificates that the server issues under them.
//!
//! Invariants: a certificate's name, role and networks never come from its request. The name of its record
//! follows from what authorized it, so one rename both records a certificate and uses up its token; a repeated
//! request with the same key gets the same certificate.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use ipnet::IpNet;
use rustls::pki_types::{CertificateDer, UnixTime};
use sha2::{Digest, Sha256};
use trenza::pki::{PkiError, Role};
use trenza::{EXPIRY_WARNING_PERIOD, PeerIdentity};
use trenza_proto::tls::{Lineage, encode_pem_sections};
use x509_parser::prelude::{FromDer, X509Certificate};

use super::{
    AuthorityDirectory, IssueRequest, check_name, compute_validity, list_uris, select_networks,
};
use crate::files::{
    PRIVATE_MODE, PUBLIC_MODE, create_directory, read_birth_time, read_certificates, read_text,
};
use crate::grants::{
    Assignment, LateRenewal, RENEWAL_DIRECTORY, RenewalGrant, TOKEN_DIRECTORY, TokenGrant,
    list_grants, read_grant,
};
use crate::inventory::{Bars, RevokedSet, encode_origin, find_serial_number, list_ancestry};
use crate::signers::is_issuer;
use crate::{Change, Denial, Error, NetworkClaim, Record, Token};

/// Bounds the records, and the revocation entries, that one vehicle's key can cause.
const MAX_RENEWALS_PER_DAY: usize = 8;
const DAY_S: u64 = 24 * 3600;
/// How long after its expiry a token's file is kept, so that a vehicle which lost the answer can ask again.
const TOKEN_RETENTION_S: u64 = 30 * DAY_S;

/// What [`AuthorityDirectory::create_token`] is to grant.
#[derive(Clone, Debug)]
pub struct TokenRequest {
    /// The vehicle.
    pub name: String,
    /// `None` keeps those of the name's latest certificate.
    pub networks: Option<Vec<IpNet>>,
    /// The time until the token expires.
    pub lifetime: Duration,
}

/// What [`AuthorityDirectory::grant_renewal`] is to grant.
#[derive(Clone, Debug)]
pub struct RenewalRequest {
    /// The vehicle.
    pub name: String,
    /// Its networks from the next renewal on. `None` changes nothing.
    pub networks: Option<Vec<IpNet>>,
    /// For how long a certificate that has expired may be renewed, once.
    pub late_period: Option<Duration>,
}

/// A request that the server has authorized.
struct Order<'a> {
    name: &'a str,
    assignment: Assignment,
    lineage: Lineage,
    record_id: String,
    /// The serial number of the certificate that is renewed.
    obtained_with: Option<&'a str>,
}

impl AuthorityDirectory {
    /// Creates a token, which reserves its networks until it expires.
    pub fn create_token(&self, request: &TokenRequest) -> Result<(Change, Token), Error> {
        let name = &request.name;
        check_name(Role::Vehicle, name)?;
        let revoked = RevokedSet::read(&self.get_list_path())?;
        let own = self.read_own_records(name, &revoked)?;
        let mut grant = TokenGrant {
            birth_time: None,
            generation: Some(self.select_bars(&revoked)?.compute_generation(name)),
            assignment: self.assign_networks(name, request.networks.clone(), &own)?,
            name: name.clone(),
            expiry_s: UnixTime::now()
                .as_secs()
                .saturating_add(request.lifetime.as_secs()),
        };
        let signers = self.load_signers()?;
        let mut excluded = signers.list_intermediate_certificates();
        excluded.retain(|certificate| revoked.lists_certificate(certificate));
        let token = Token::generate(&signers.anchors[0], &excluded);
        let token =
            token.ok_or_else(|| Error::InvalidCertificate(self.get_pair_paths(None)[0].clone()))?;
        let mut change = Change::default();
        if request.networks.is_some() {
            self.stage_end_of_assignment(&mut change, name)?;
        }
        create_directory(&self.path.join(TOKEN_DIRECTORY))?;
        let build_content = |file: &_| {
            grant.birth_time = read_birth_time(file);
            Ok(serde_json::to_string(&grant)? + "\n")
        };
        change.stage_content(self.build_token_path(&token), build_content, PRIVATE_MODE)?;
        Ok((change, token))
    }

    /// Sets the terms of a vehicle's renewals. Also returns its networks, which stay reserved for it.
    pub fn grant_renewal(&self, request: &RenewalRequest) -> Result<(Change, Vec<IpNet>), Error> {
        let (name, now) = (&request.name, UnixTime::now());
        let own = self.read_own_records(name, &RevokedSet::read(&self.get_list_path())?)?;
        if own.is_empty() {
            return Err(Error::UnknownName(name.clone()));
        }
        let mut grant = self.read_renewal_grant(name)?;
        let assignment = self.assign_networks(name, request.networks.clone(), &own)?;
        if let Some(period) = request.late_period {
            if !own
                .iter()
                .any(|record| !record.is_revoked && record.not_after < now)
            {
                return Err(Error::NotExpired(name.clone()));
            }
            grant.late = Some(LateRenewal {
                record_id: generate_record_id(),
                start_s: now.as_secs(),
                expiry_s: now.as_secs().saturating_add(period.as_secs()),
            });
        }
        let (mut change, networks) = (Change::default(), assignment.networks.clone());
        grant.assignment = Some(assignment);
        self.stage_renewal_grant(&mut change, name, &grant)?;
        Ok((change, networks))
    }

    fn assign_networks(
        &self,
        name: &str,
        networks: Option<Vec<IpNet>>,
        own: &[Record],
    ) -> Result<Assignment, Error> {
        if own.iter().any(|record| record.role != Some(Role::Vehicle)) {
            return Err(Error::NotVehicle(name.to_owned()));
        }
        let assigned = self.read_renewal_grant(name)?.assignment;
        let request = IssueRequest {
            role: Role::Vehicle,
            name: name.to_owned(),
            validity: Duration::ZERO,
            networks: networks.or(assigned.map(|assignment| assignment.networks)),
            is_renewal: true,
        };
        self.reserve_networks(name, select_networks(&request, own)?)
    }

    /// The name and the chain for the holder of `token` and of the private key of `public_key`.
    pub(crate) fn enrol_vehicle(
        &self,
        token: &Token,
        public_key: &[u8],
        validity: Duration,
    ) -> Result<Chain, Error> {
        let path = self.build_token_path(token);
        let grant: TokenGrant = read_grant(&path)?.ok_or(Denial::UnknownToken)?;
        let _lock = self.lock_name(&grant.name)?;
        let (record_id, mut change) = (token.compute_id(), Change::default());
        // A restore brings back the tokens that a revocation has withdrawn.
        let revoked = RevokedSet::read(&self.get_list_path())?;
        let min_generation = self.select_bars(&revoked)?.get_min_generation(&grant.name);
        if grant.generation.unwrap_or(0) < min_generation {
            return Err(Denial::UnknownToken.into());
        }
        if let Some(chain) = self.repeat_answer(
            &mut change,
            &grant.name,
            &record_id,
            public_key,
            Denial::UsedToken,
        )? {
            return Ok(chain);
        }
        if grant.expiry_s < UnixTime::now().as_secs() {
            return Err(Denial::ExpiredToken.into());
        }
        // With a record, this is the token's own key, whose certificate must be replaced.
        let has_record = fs_err::exists(self.build_record_path(&grant.name, &record_id))?;
        if !has_record && grant.is_copy(&path)? {
            return Err(Denial::RestoredToken.into());
        }
        let order = Order {
            name: &grant.name,
            assignment: grant.assignment.clone(),
            lineage: Lineage::new(
                (grant.generation)
                    .unwrap_or_else(|| Bars::default().compute_generation(&grant.name)),
            ),
            record_id,
            obtained_with: None,
        };
        let chain = self.fill_order(change, order, public_key, validity)?;
        // A restore in place may remove the record and keep an unchanged file, so the original goes too.
        let mut change = Change::default();
        if let Err(error) =
            (change.stage_json(path, &grant, PRIVATE_MODE)).and_then(|()| change.commit())
        {
            tracing::warn!(%error, "cannot replace the file of a used token");
        }
        Ok(chain)
    }

    /// The chain for the holder of the private keys of both the chain `presented` and `public_key`.
    pub(crate) fn renew_vehicle(
        &self,
        presented: &[CertificateDer<'static>],
        public_key: &[u8],
        validity: Duration,
    ) -> Result<Chain, Error> {
        let ((verifier, identity), now) = (self.prepare_verification(presented)?, UnixTime::now());
        (verifier.verify_vehicle(&identity.certificates, now.min(identity.not_after)))
            .map_err(Denial::Certificate)?;
        let name = identity.name();
        check_name(Role::Vehicle, name).or(Err(Denial::InvalidName))?;
        let _lock = self.lock_name(name)?;
        let serial_number = find_serial_number(&presented[0]).ok_or(Denial::InvalidName)?;
        let lineage = Lineage::from_parent(&presented[0]).ok_or(Denial::InvalidName)?;
        let revoked = RevokedSet::read(&self.get_list_path())?;
        let own = self.read_own_records(name, &revoked)?;
        let grant = self.read_renewal_grant(name)?;
        if self.select_bars(&revoked)?.covers_lineage(name, &lineage)
            || has_revoked_origin(&serial_number, &own, &grant)
        {
            return Err(Denial::Certificate(rustls::CertificateError::Revoked.into()).into());
        }
        let is_allowed = |late: &LateRenewal| {
            identity.not_after.as_secs() < late.start_s && now.as_secs() <= late.expiry_s
        };
        let record_id = match identity.not_after < now {
            true => {
                grant
                    .late
                    .filter(is_allowed)
                    .ok_or(Denial::Expired)?
                    .record_id
            }
            false => hex::encode(
                Sha256::new()
                    .chain_update(&serial_number)
                    .chain_update(public_key)
                    .finalize(),
            ),
        };
        let mut change = Change::default();
        if let Some(chain) =
            self.repeat_answer(&mut change, name, &record_id, public_key, Denial::Expired)?
        {
            return Ok(chain);
        }
        let last_day = now.as_secs().saturating_sub(DAY_S)..=now.as_secs();
        let is_recent = |record: &&Record| {
            record
                .renewal_time
                .is_some_and(|time| last_day.contains(&time.as_secs()))
        };
        if own.iter().filter(is_recent).count() >= MAX_RENEWALS_PER_DAY {
            return Err(Denial::TooManyRenewals.into());
        }
        // Another tool may have signed it, or a restore may have lost its record.
        if own
            .iter()
            .all(|record| record.serial_number != serial_number)
        {
            let mut chain = self.load_signers()?.list_intermediate_certificates();
            chain.retain(|issuer| is_issuer(issuer, &presented[0]));
            chain.insert(0, presented[0].clone());
            self.stage_record(
                &mut change,
                name,
                &encode_pem_sections("CERTIFICATE", &chain),
            )?;
        }
        let claim = NetworkClaim::from_identity(&identity)?;
        let mut assignment = grant.assignment.unwrap_or_else(|| Assignment {
            networks: claim.networks().to_vec(),
            ..Assignment::default()
        });
        assignment.predecessor_start_s = assignment
            .predecessor_start_s
            .max(claim.not_before().as_secs());
        let order = Order {
            name,
            assignment,
            lineage,
            record_id,
            obtained_with: Some(&serial_number),
        };
        self.fill_order(change, order, public_key, validity)
    }

    /// The chain in the record `record_id`, if that exists. It is the error `denial` if it has another key.
    /// One that is dated in the future, or whose issuer is revoked, is of no use: `change` gets a copy, and it may be replaced.
    fn repeat_answer(
        &self,
        change: &mut Change,
        name: &str,
        record_id: &str,
        public_key: &[u8],
        denial: Denial,
    ) -> Result<Option<Chain>, Error> {
        let path = self.build_record_path(name, record_id);
        if !fs_err::exists(&path)? {
            return Ok(None);
        }
        let certificates = read_certificates(&path)?;
        if !X509Certificate::from_der(&certificates[0])
            .is_ok_and(|(_, parsed)| parsed.public_key().raw == public_key)
        {
            return Err(denial.into());
        }
        let record = Record::read(path.clone(), &RevokedSet::read(&self.get_list_path())?)?;
        if record.is_listed {
            return Err(Denial::Certificate(rustls::CertificateError::Revoked.into()).into());
        }
        if record.is_revoked || record.not_before > UnixTime::now() {
            self.stage_record(change, name, &read_text(&path)?)?;
            return Ok(None);
        }
        // An earlier server may have ended between the rename and this.
        crate::files::sync_parent(&path)?;
        Ok(Some(certificates))
    }

    fn fill_order(
        &self,
        mut change: Change,
        order: Order<'_>,
        public_key: &[u8],
        validity: Duration,
    ) -> Result<Chain, Error> {
        let (issuer, own) = (
            self.load_issuer()?,
            self.read_own_records(order.name, &RevokedSet::default())?,
        );
        let mut period = compute_validity(&own, &order.assignment, validity)?;
        let mut uris = list_uris(&order.assignment, &order.lineage);
        // Near the issuer's expiry a renewal gains nothing, and must not silence the warnings.
        if period.end + EXPIRY_WARNING_PERIOD <= issuer.find_expiry() {
            uris.push(PeerIdentity::AUTOMATIC_RENEWAL_URI.to_owned());
        }
        period.end = period.end.min(issuer.find_expiry());
        let certificate =
            match issuer
                .authority
                .certify_key(Role::Vehicle, order.name, period, &uris, public_key)
            {
                Err(PkiError::Certificate(_)) => return Err(Denial::UnsupportedKey.into()),
                result => result?,
            };
        let origin = order.obtained_with.map(encode_origin).unwrap_or_default();
        let path = self.build_record_path(order.name, &order.record_id);
        change.stage_file(
            path.clone(),
            &(origin + &certificate + &issuer.encode_chain()),
            PUBLIC_MODE,
        )?;
        change.commit()?;
        read_certificates(&path)
    }

    /// By name, the time before which a certificate must have expired for its late renewal.
    pub(crate) fn list_late_renewals(&self) -> Result<BTreeMap<String, u64>, Error> {
        let grants = list_grants::<RenewalGrant>(&self.path.join(RENEWAL_DIRECTORY))?.flatten();
        let allowed = grants.filter_map(|entry| {
            let late = entry
                .grant
                .late
                .filter(|late| UnixTime::now().as_secs() <= late.expiry_s)?;
            Some((entry.stem, late.start_s))
        });
        Ok(allowed.collect())
    }

    pub(crate) fn remove_old_tokens(&self) -> Result<Change, Error> {
        let mut change = Change::default();
        for token in list_grants::<TokenGrant>(&self.path.join(TOKEN_DIRECTORY))?.flatten() {
            if token.grant.expiry_s.saturating_add(TOKEN_RETENTION_S) < UnixTime::now().as_secs() {
                change.stage_removal(token.path);
            }
        }
        Ok(change)
    }

    /// Each other vehicle's reserved networks, with its name and the grant's file.
    pub(super) fn list_reservations(&self) -> Result<Vec<(String, PathBuf, Vec<IpNet>)>, Error> {
        let mut reservations = Vec::new();
        for token in list_grants::<TokenGrant>(&self.path.join(TOKEN_DIRECTORY))? {
            let token = token?;
            let TokenGrant {
                name,
                expiry_s,
                assignment,
                ..
            } = token.grant;
            if expiry_s >= UnixTime::now().as_secs()
                && !self.build_record_path(&name, &token.stem).exists()
            {
                reservations.push((name, token.path, assignment.networks));
            }
        }
        for entry in list_grants::<RenewalGrant>(&self.path.join(RENEWAL_DIRECTORY))? {
            let entry = entry?;
            reservations.extend(
                entry
                    .grant
                    .assignment
                    .map(|assignment| (entry.stem, entry.path, assignment.networks)),
            );
        }
        Ok(reservations)
    }

    /// Makes the networks that an operator gives `name` now outrank those of an earlier [`RenewalRequest`].
    pub(super) fn stage_end_of_assignment(
        &self,
        change: &mut Change,
        name: &str,
    ) -> Result<(), Error> {
        let grant = RenewalGrant {
            assignment: None,
            late: None,
            ..self.read_renewal_grant(name)?
        };
        self.stage_renewal_grant(change, name, &grant)
    }

    pub(super) fn read_renewal_grant(&self, name: &str) -> Result<RenewalGrant, Error> {
        Ok(read_grant(&self.build_renewal_path(name))?.unwrap_or_default())
    }

    pub(super) fn stage_renewal_grant(
        &self,
        change: &mut Change,
        name: &str,
        grant: &RenewalGrant,
    ) -> Result<(), Error> {
        let path = self.build_renewal_path(name);
        if grant.assignment.is_some() || !grant.barred_serial_numbers.is_empty() {
            create_directory(&self.path.join(RENEWAL_DIRECTORY))?;
            change.stage_json(path, grant, PUBLIC_MODE)?;
        } else if fs_err::exists(&path)? {
            change.stage_removal(path);
        }
        Ok(())
    }

    fn build_renewal_path(&self, name: &str) -> PathBuf {
        self.path
            .join(RENEWAL_DIRECTORY)
            .join(format!("{name}.json"))
    }

    fn build_token_path(&self, token: &Token) -> PathBuf {
        self.path
            .join(TOKEN_DIRECTORY)
            .join(format!("{}.json", token.compute_id()))
    }
}

type Chain = Vec<CertificateDer<'static>>;

pub(super) fn generate_record_id() -> String {
    format!("{:016x}", rand::random::<u64>())
}

/// Whether the certificate is barred, or descends from one that another tool has revoked without it.
fn has_revoked_origin(serial_number: &str, own: &[Record], grant: &RenewalGrant) -> bool {
    let is_barred = |each: &str| {
        grant
            .barred_serial_numbers
            .iter()
            .any(|barred| barred == each)
    };
    is_barred(serial_number)
        || list_ancestry(serial_number, own).any(|record| {
            record.bars_renewals || record.obtained_with.as_deref().is_some_and(is_barred)
        })
}
