//! Revocation.
//!
//! Invariant: a revocation includes every certificate that was obtained with a revoked one, whether or not
//! the directory has its record.

use std::collections::HashSet;
use std::path::Path;

use rustls::pki_types::{CertificateDer, UnixTime};
use trenza::PeerIdentity;
use trenza::pki::{Role, check_name};
use trenza_proto::tls::LineageRevocations;

use super::AuthorityDirectory;
use crate::files::{read_certificate, read_lists};
use crate::grants::{TOKEN_DIRECTORY, TokenGrant, list_grants};
use crate::inventory::{RevokedSet, find_serial_number};
use crate::signers::is_issuer;
use crate::{Change, Error, Record};

/// Another authority's revocation of a name within this time is part of the present one.
const MAX_COMMAND_INTERVAL_US: u64 = 3_600_000_000;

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

impl Revocation {
    /// Whether its warning tells of certificates that only the root's absent key can revoke.
    pub fn needs_root_key(&self) -> bool {
        use Error::{LostIntermediate, OfflineRoot, UnrecordedWithOfflineRoot};
        matches!(
            self.warning,
            Some(OfflineRoot { .. } | LostIntermediate(_) | UnrecordedWithOfflineRoot(_))
        )
    }
}

impl AuthorityDirectory {
    /// Revokes every certificate that the present authority has issued for `name`, and withdraws its grants.
    /// A name without any record is taken for a typing error, unless `allows_unrecorded`.
    pub fn revoke_name(&self, name: &str, allows_unrecorded: bool) -> Result<Revocation, Error> {
        let mut change = Change::default();
        let revoked = RevokedSet::read(&self.get_list_path())?;
        let mut max_generation = self.select_bars(&revoked)?.compute_generation(name);
        // A damaged token enrols nobody, so it must not delay a revocation.
        let tokens = list_grants::<TokenGrant>(&self.path.join(TOKEN_DIRECTORY))?.flatten();
        let mut token_count = 0;
        for token in tokens.filter(|token| token.grant.name == name) {
            token_count += usize::from(!self.build_record_path(name, &token.stem).exists());
            max_generation = max_generation.max(token.grant.generation.unwrap_or(0));
            change.stage_removal(token.path);
        }
        let paths = self.list_paths(name)?;
        if paths.is_empty() && token_count == 0 {
            if !allows_unrecorded {
                return Err(Error::UnknownName(name.to_owned()));
            }
            check_name(Role::Vehicle, name).or_else(|_| check_name(Role::Gateway, name))?;
        }
        for record in self.read_own_records(name, &revoked)? {
            max_generation = max_generation.max(record.lineage.generation);
        }
        let entry = LineageRevocations::encode_name_entry(name, max_generation.saturating_add(1));
        // `entry` also covers the certificate of a damaged record, which must not delay a revocation.
        let certificates = Vec::from_iter(paths.iter().flat_map(|path| read_certificate(path)));
        let lacks_record = allows_unrecorded || certificates.len() < paths.len();
        let mut revocation = self.revoke(change, name, &certificates, &[entry], true)?;
        let signers = self.load_signers()?;
        // The commands for both authorities follow each other, in either order.
        let min_generation = max_generation.saturating_sub(MAX_COMMAND_INTERVAL_US);
        let has_other_authority = (signers.anchors[1..].iter()).any(|root| {
            let mut authorities = signers.list_intermediate_certificates();
            authorities.retain(|each| is_issuer(root, each) && !revoked.lists_certificate(each));
            authorities.push(root.clone());
            trenza_proto::tls::is_self_signed(root)
                && revoked.select_bars(&authorities).get_min_generation(name) < min_generation
        });
        if lacks_record && signers.is_root_offline() && !revocation.needs_root_key() {
            revocation.warning = Some(Error::UnrecordedWithOfflineRoot(name.to_owned()));
        } else if has_other_authority && revocation.warning.is_none() {
            revocation.warning = Some(Error::OtherAuthority(name.to_owned()));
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
        let anchors = self.load_signers()?.anchors;
        if (anchors.iter())
            .any(|each| find_serial_number(each).as_ref() == Some(&first.serial_number))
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
        // Only a vehicle can renew.
        let renewable = certificates
            .iter()
            .filter(|_| first.role == Some(Role::Vehicle));
        let entries =
            Vec::from_iter(renewable.filter_map(LineageRevocations::encode_ancestor_entry));
        let revocation = self.revoke(
            Change::default(),
            &first.name,
            &certificates,
            &entries,
            false,
        )?;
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
        lineage_entries: &[Vec<u8>],
        withdraws_grant: bool,
    ) -> Result<Revocation, Error> {
        let signers = self.load_signers()?;
        let root = signers.anchors[0].clone();
        let (mut lists, mut remaining) =
            (read_lists(&self.get_list_path())?, certificates.to_vec());
        let is_complete = self.extend_lists(&mut lists, &mut remaining, lineage_entries)?;
        let certificate_count = certificates.len() - remaining.len();
        self.stage_lists(&mut change, &lists)?;
        let offline =
            Vec::from_iter(remaining.extract_if(.., |certificate| is_issuer(&root, certificate)));
        let name = name.to_owned();
        if check_name(Role::Vehicle, &name).is_ok() {
            let mut grant = self.read_renewal_grant(&name).unwrap_or_default();
            if withdraws_grant {
                (grant.assignment, grant.late) = (None, None);
            }
            let barred = offline.iter().filter_map(find_serial_number);
            grant.barred_serial_numbers = Vec::from_iter(HashSet::<_>::from_iter(
                barred.chain(grant.barred_serial_numbers),
            ));
            self.stage_renewal_grant(&mut change, &name, &grant)?;
        }
        let revoked = RevokedSet::from_lists(&lists, &self.get_list_path())?;
        // During a replacement, the command for one authority follows that for the other.
        if withdraws_grant && signers.anchors.len() > 1 {
            remaining.retain(|each| !revoked.lists_certificate(each));
        }
        let needs_root = signers.is_root_offline()
            && !lineage_entries.is_empty()
            && (signers.lost_intermediates.iter()).any(|each| {
                is_issuer(&root, each)
                    && !revoked.lists_certificate(each)
                    && PeerIdentity::new(vec![each.clone()]).not_after >= UnixTime::now()
            });
        let warning = match (offline.len(), remaining.len()) {
            (0, _) if needs_root => Some(Error::LostIntermediate(name)),
            (0, 0) => (!is_complete).then(|| Error::IncompleteLists(self.get_list_path())),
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
}
