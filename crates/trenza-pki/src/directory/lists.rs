//! The directory's revocation lists: signing them, distributing them, and taking back those that a restore has lost.
//!
//! Invariant: the file loses no entry, and gains each one that a gateway shows with its authority's signature.

use std::time::Duration;

use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, UnixTime};
use trenza::PeerIdentity;
use trenza::pki::Authority;
use trenza_proto::tls::{RevocationBundle, encode_pem_sections, encode_revocation_lists};
use x509_parser::prelude::{CertificateRevocationList, FromDer};

use super::{AuthorityDirectory, generate_record_id};
use crate::files::{PUBLIC_MODE, create_directory, read_certificate, read_lists};
use crate::inventory::{INTERMEDIATE_DIRECTORY, RevokedSet, list_ancestry};
use crate::signers::LOST_EXTENSION;
use crate::{Change, Error};

/// A list is signed again at this age, because its time is evidence for vehicles whose clocks are unset.
const REFRESH_INTERVAL: Duration = Duration::from_hours(24);
/// A longer list is signed less often, so that refreshing costs a vehicle at most this much a day.
const REFRESH_BYTES_PER_INTERVAL: usize = 16 << 10;

type Lists = Vec<CertificateRevocationListDer<'static>>;

impl AuthorityDirectory {
    /// Takes those lists of `shown` that the directory's authorities vouch for and that add to its own, and
    /// revokes what the server has issued for lack of them. Also returns their number.
    pub(crate) fn merge_lists(&self, shown: &RevocationBundle) -> Result<(Change, usize), Error> {
        let (anchors, path) = (self.load_signers()?.anchors, self.get_list_path());
        let own = self.read_revocations()?;
        let mut vouched = own.merge(shown, &anchors);
        let revoked = RevokedSet::from_lists(&vouched.lists, &path)?;
        (vouched.intermediates).retain(|each| !revoked.lists_certificate(each));
        let keep_lists = |lists: &Lists| {
            let bundle = RevocationBundle {
                intermediates: vouched.intermediates.clone(),
                lists: lists.clone(),
            };
            bundle.merge(&RevocationBundle::default(), &anchors).lists
        };
        let (before, after) = (keep_lists(&own.lists), keep_lists(&vouched.lists));
        let mut lists = Vec::from_iter(
            after
                .iter()
                .filter(|each| !own.lists.contains(each))
                .cloned(),
        );
        let (mut change, count) = (Change::default(), lists.len());
        for certificate in
            (vouched.intermediates.iter()).filter(|each| !own.intermediates.contains(each))
        {
            let directory = self.path.join(INTERMEDIATE_DIRECTORY);
            create_directory(&directory)?;
            let path = directory
                .join(generate_record_id())
                .with_extension(LOST_EXTENSION);
            change.stage_file(
                path,
                &encode_pem_sections("CERTIFICATE", &[certificate]),
                PUBLIC_MODE,
            )?;
        }
        if count > 0 {
            let kept = own.lists.into_iter();
            lists.extend(kept.filter(|each| after.contains(each) || !before.contains(each)));
            self.revoke_descendants(&mut lists)?;
            self.stage_lists(&mut change, &lists)?;
        }
        Ok((change, count))
    }

    /// Adds to `lists` the serial number of each record that descends from what they revoke.
    fn revoke_descendants(&self, lists: &mut Lists) -> Result<(), Error> {
        let revoked = RevokedSet::from_lists(lists, &self.get_list_path())?;
        let records = Vec::from_iter(self.list_with(&revoked)?.into_iter().flatten());
        let (bars, mut certificates) = (self.select_bars(&revoked)?, Vec::new());
        for own in records.chunk_by(|left, right| left.name == right.name) {
            for record in own.iter().filter(|record| !record.is_listed) {
                if bars.covers_lineage(&record.name, &record.lineage)
                    || list_ancestry(&record.serial_number, own).any(|each| each.bars_renewals)
                {
                    certificates.push(read_certificate(&record.path)?);
                }
            }
        }
        self.extend_lists(lists, &mut certificates, &[]).map(drop)
    }

    /// Moves each of `certificates` to the list of its authority, unless that one's key is absent. Every
    /// authority also signs `lineage_entries`, since any may have issued a certificate that has no record.
    /// Returns false if one cannot, because its list is missing.
    pub(super) fn extend_lists(
        &self,
        lists: &mut Lists,
        certificates: &mut Vec<CertificateDer<'static>>,
        lineage_entries: &[Vec<u8>],
    ) -> Result<bool, Error> {
        let mut is_complete = true;
        let revoked = RevokedSet::from_lists(lists, &self.get_list_path())?;
        let mut signers = self.load_signers()?;
        let mut authorities = std::mem::take(&mut signers.earlier_intermediates);
        authorities.retain(|each| {
            lists
                .iter()
                .any(|list| each.has_signed_list(list).unwrap_or(false))
        });
        authorities.extend(signers.into_authorities()?);
        for authority in authorities.iter().rev() {
            let own =
                Vec::from_iter(certificates.extract_if(.., |each| authority.has_issued(each)));
            let is_needed =
                !lineage_entries.is_empty() && !revoked.lists_certificate(authority.certificate());
            if is_needed || !own.is_empty() {
                match self.extend_list(authority, lists, &own, lineage_entries) {
                    Err(Error::MissingList(_)) if own.is_empty() => is_complete = false,
                    result => result?,
                }
            }
        }
        Ok(is_complete)
    }

    pub(super) fn stage_lists(&self, change: &mut Change, lists: &Lists) -> Result<(), Error> {
        let text = encode_revocation_lists(lists) + &self.encode_list_signers()?;
        change.stage_file(self.get_list_path(), &text, PUBLIC_MODE)
    }

    /// What follows the lists in their file, so that another directory can distribute them.
    pub(super) fn encode_list_signers(&self) -> Result<String, Error> {
        let certificates = self.load_signers()?.list_intermediate_certificates();
        Ok(encode_pem_sections("CERTIFICATE", &certificates))
    }

    /// Replaces the lists of `authority` among `lists` with a new first one that also has `certificates`.
    fn extend_list(
        &self,
        authority: &Authority,
        lists: &mut Lists,
        certificates: &[CertificateDer<'_>],
        lineage_entries: &[Vec<u8>],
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
            .sign_list_with_entries(&own, certificates, lineage_entries)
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
            self.extend_list(&authority, &mut lists, &[], &[])?;
            self.stage_lists(&mut change, &lists)?;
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
