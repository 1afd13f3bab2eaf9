//! Revocation, and the lists that the certificate server distributes.
//!
//! Invariant: a revocation includes every certificate that was obtained with a revoked one.

use std::collections::HashSet;
use std::path::Path;
use std::time::Duration;

use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, UnixTime};
use trenza::PeerIdentity;
use trenza::pki::Authority;
use trenza_proto::tls::{RevocationBundle, encode_revocation_lists};
use x509_parser::prelude::{CertificateRevocationList, FromDer};

use super::AuthorityDirectory;
use crate::files::{PUBLIC_MODE, read_certificate, read_lists};
use crate::grants::{TOKEN_DIRECTORY, TokenGrant, list_grants};
use crate::inventory::RevokedSet;
use crate::signers::is_issuer;
use crate::{Change, Error, Record};

/// A list is signed again at this age, because its time is evidence for vehicles whose clocks are unset.
const REFRESH_INTERVAL: Duration = Duration::from_hours(24);
/// A longer list is signed less often, so that refreshing costs a vehicle at most this much a day.
const REFRESH_BYTES_PER_INTERVAL: usize = 16 << 10;

/// A revocation that has yet to be committed.
pub struct Revocation {
    /// The new revocation lists.
    pub change: Change,
    /// The certificates that it revokes.
    pub certificate_count: usize,
    /// The tokens that it withdraws.
    pub token_count: usize,
    /// Tells of the certificates that it cannot revoke.
    pub warning: Option<Error>,
}

impl AuthorityDirectory {
    /// Revokes every certificate that the present authority has issued for `name`, and withdraws its grants.
    pub fn revoke_name(&self, name: &str) -> Result<Revocation, Error> {
        let mut change = Change::default();
        // A damaged token enrols nobody, so it must not delay a revocation.
        let tokens = list_grants::<TokenGrant>(&self.path.join(TOKEN_DIRECTORY))?.flatten();
        let mut token_count = 0;
        for token in tokens.filter(|token| token.grant.name == name) {
            token_count += usize::from(!self.build_record_path(name, &token.stem).exists());
            change.stage_removal(token.path);
        }
        let paths = self.list_paths(name)?;
        if paths.is_empty() && token_count == 0 {
            return Err(Error::UnknownName(name.to_owned()));
        }
        let certificates = paths.iter().map(|path| read_certificate(path));
        let certificates = certificates.collect::<Result<Vec<_>, _>>()?;
        let mut revocation = self.revoke(change, name, &certificates, true)?;
        if revocation.certificate_count + token_count == 0
            && let Some(error) = revocation
                .warning
                .take_if(|error| matches!(error, Error::EarlierAuthority { .. }))
        {
            return Err(error);
        }
        Ok(Revocation {
            token_count,
            ..revocation
        })
    }

    /// Revokes the certificate in the file at `path`, and those that were obtained with it.
    pub fn revoke_file(&self, path: &Path) -> Result<Revocation, Error> {
        let first = Record::read(path.to_owned(), &RevokedSet::default())?;
        let mut certificates = vec![read_certificate(path)?];
        // Peers do not look for their trust anchor in a revocation list.
        if Record::read(self.get_pair_paths(None)[0].clone(), &RevokedSet::default())?.serial_number
            == first.serial_number
            && trenza_proto::tls::is_self_signed(&certificates[0])
        {
            return Err(Error::OwnCertificate);
        }
        let mut candidates = self.read_own_records(&first.name, &RevokedSet::default())?;
        let mut pending = vec![first.serial_number];
        while let Some(serial_number) = pending.pop() {
            for record in candidates.extract_if(.., |record| {
                record.obtained_with.as_ref() == Some(&serial_number)
            }) {
                certificates.push(read_certificate(&record.path)?);
                pending.push(record.serial_number);
            }
        }
        let revocation = self.revoke(Change::default(), &first.name, &certificates, false)?;
        match revocation.warning {
            Some(Error::EarlierAuthority { .. }) if revocation.certificate_count == 0 => {
                Err(Error::ExtendList(
                    self.get_list_path(),
                    trenza::pki::PkiError::UnknownIssuer("certificate"),
                ))
            }
            _ => Ok(revocation),
        }
    }

    fn revoke(
        &self,
        mut change: Change,
        name: &str,
        certificates: &[CertificateDer<'static>],
        withdraws_grant: bool,
    ) -> Result<Revocation, Error> {
        let signers = self.load_signers()?;
        let root = signers.anchors[0].clone();
        let (mut lists, mut remaining) =
            (read_lists(&self.get_list_path())?, certificates.to_vec());
        for authority in signers.into_authorities()?.iter().rev() {
            let own = Vec::from_iter(
                remaining.extract_if(.., |certificate| authority.has_issued(certificate)),
            );
            if !own.is_empty() {
                self.extend_list(authority, &mut lists, &own)?;
            }
        }
        let certificate_count = certificates.len() - remaining.len();
        if certificate_count > 0 {
            change.stage_file(
                self.get_list_path(),
                &encode_revocation_lists(&lists),
                PUBLIC_MODE,
            )?;
        }
        let offline =
            Vec::from_iter(remaining.extract_if(.., |certificate| is_issuer(&root, certificate)));
        let name = name.to_owned();
        if trenza::pki::check_name(trenza::pki::Role::Vehicle, &name).is_ok() {
            let mut grant = self.read_renewal_grant(&name).unwrap_or_default();
            if withdraws_grant {
                (grant.assignment, grant.late) = (None, None);
            }
            let barred = offline
                .iter()
                .filter_map(crate::inventory::find_serial_number);
            grant.barred_serial_numbers = Vec::from_iter(HashSet::<_>::from_iter(
                barred.chain(grant.barred_serial_numbers),
            ));
            self.stage_renewal_grant(&mut change, &name, &grant)?;
        }
        let warning = match (offline.len(), remaining.len()) {
            (0, 0) => None,
            (0, count) => Some(Error::EarlierAuthority { name, count }),
            (count, _) => Some(Error::OfflineRoot { name, count }),
        };
        Ok(Revocation {
            change,
            certificate_count,
            token_count: 0,
            warning,
        })
    }

    /// Replaces the lists of `authority` among `lists` with a new first one that also has `certificates`.
    fn extend_list(
        &self,
        authority: &Authority,
        lists: &mut Vec<CertificateRevocationListDer<'static>>,
        certificates: &[CertificateDer<'_>],
    ) -> Result<(), Error> {
        let convert_error = |error| Error::ExtendList(self.get_list_path(), error);
        let mut own = Vec::new();
        for list in std::mem::take(lists) {
            match authority.has_signed_list(&list).map_err(convert_error)? {
                true => own.push(list),
                false => lists.push(list),
            }
        }
        // A new list would reinstate whatever the missing one revokes.
        if own.is_empty() {
            return Err(Error::MissingList(self.get_list_path()));
        }
        let list = authority
            .sign_revocation_list(&own, certificates)
            .map_err(convert_error)?;
        let parsed = RevocationBundle::from_pem(list.as_bytes());
        lists.splice(
            ..0,
            parsed.map_err(|error| convert_error(error.into()))?.lists,
        );
        Ok(())
    }

    /// The lists, with the intermediate authorities that peers need to verify them.
    pub(crate) fn read_revocations(&self) -> Result<RevocationBundle, Error> {
        Ok(RevocationBundle {
            intermediates: self.load_signers()?.list_intermediate_certificates(),
            lists: read_lists(&self.get_list_path())?,
        })
    }

    /// Signs the issuer's list again if that is due.
    pub(crate) fn refresh_list(&self) -> Result<Change, Error> {
        let (authority, mut change) = (self.load_issuer()?.authority, Change::default());
        let mut lists = read_lists(&self.get_list_path())?;
        let is_fresh = |der: &CertificateRevocationListDer<'_>| {
            let interval = REFRESH_INTERVAL * der.len().div_ceil(REFRESH_BYTES_PER_INTERVAL) as u32;
            let start_s = UnixTime::now()
                .as_secs()
                .saturating_sub(interval.as_secs())
                .cast_signed();
            authority.has_signed_list(der).is_ok_and(|is_own| is_own)
                && CertificateRevocationList::from_der(der).is_ok_and(|(_, list)| {
                    // Signing again would make a hold, which another tool has written, permanent.
                    list.last_update().timestamp() > start_s
                        || list
                            .iter_revoked_certificates()
                            .any(|entry| entry.reason_code().is_some())
                })
        };
        if !lists.iter().any(is_fresh) {
            self.extend_list(&authority, &mut lists, &[])?;
            change.stage_file(
                self.get_list_path(),
                &encode_revocation_lists(&lists),
                PUBLIC_MODE,
            )?;
        }
        Ok(change)
    }

    /// A verifier with the directory's authorities and lists, and `chain` with its intermediate authorities.
    pub(crate) fn prepare_verification(
        &self,
        chain: &[CertificateDer<'static>],
    ) -> Result<(trenza::PeerVerifier, PeerIdentity), Error> {
        let signers = self.load_signers()?;
        let lists = read_lists(&self.get_list_path())?;
        let chain = [chain, &signers.list_intermediate_certificates()].concat();
        let verifier = crate::verifier::create_verifier(signers.anchors, lists);
        Ok((verifier.map_err(Error::Tls)?, PeerIdentity::new(chain)))
    }
}
