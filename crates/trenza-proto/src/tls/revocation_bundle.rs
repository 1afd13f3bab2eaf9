//! Revocation lists that travel between processes.
//!
//! Invariant: [`RevocationBundle::merge`] takes only what a trusted authority has signed, and loses no entry
//! that its authority has not withdrawn. Bundles may therefore come from any peer, in any order.

use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer};
use x509_parser::prelude::X509Certificate;

use super::revocation::{RevocationList, has_issued};
use super::{encode_pem_sections, encode_revocation_lists};
use crate::identity::parse_certificate;

/// Revocation lists, with the intermediate authorities that have signed them.
#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct RevocationBundle {
    /// Authorities directly below a trusted one.
    pub intermediates: Vec<CertificateDer<'static>>,
    /// The lists.
    pub lists: Vec<CertificateRevocationListDer<'static>>,
}

impl RevocationBundle {
    /// Reads the certificates and lists in `text`, without verifying them.
    pub fn from_pem(text: &[u8]) -> Result<Self, pem::Error> {
        Ok(Self {
            intermediates: PemObject::pem_slice_iter(text).collect::<Result<_, _>>()?,
            lists: PemObject::pem_slice_iter(text).collect::<Result<_, _>>()?,
        })
    }

    /// The text that [`Self::from_pem`] reads.
    pub fn to_pem(&self) -> String {
        encode_pem_sections("CERTIFICATE", &self.intermediates)
            + &encode_revocation_lists(&self.lists)
    }

    /// What `authorities` vouch for in both bundles, without the lists that others supersede.
    pub fn merge(&self, other: &Self, authorities: &[CertificateDer<'static>]) -> Self {
        let mut issuers = Vec::from_iter(authorities.iter().filter_map(parse_certificate));
        let (anchor_count, mut intermediates) = (issuers.len(), Vec::new());
        for der in self.intermediates.iter().chain(&other.intermediates) {
            let is_new_authority = |certificate: &X509Certificate<'_>| {
                certificate.is_ca()
                    && (issuers.iter()).all(|known| known.public_key() != certificate.public_key())
                    && (issuers[..anchor_count].iter())
                        .any(|anchor| has_issued(anchor, certificate))
            };
            if let Some(certificate) = parse_certificate(der).filter(is_new_authority) {
                issuers.push(certificate);
                intermediates.push(der.clone());
            }
        }
        let mut kept = Vec::<(RevocationList, &CertificateRevocationListDer<'static>)>::new();
        for der in self.lists.iter().chain(&other.lists) {
            let Some(list) = (RevocationList::parse(der, &issuers).ok())
                // A receiver that lacks an intermediate authority takes its list for that of the issuer it names.
                .filter(|list| {
                    list.names_signer || list.is_signed_by_any(&issuers[..anchor_count])
                })
            else {
                continue;
            };
            if !kept
                .iter()
                .any(|(known, _)| known.is_equivalent_to(&list) || known.supersedes(&list))
            {
                kept.retain(|(known, _)| !list.supersedes(known));
                kept.push((list, der));
            }
        }
        Self {
            intermediates,
            lists: kept.into_iter().map(|(_, der)| der.clone()).collect(),
        }
    }

    /// Appends those of its lists that `lists` lacks.
    pub fn extend_lists(&self, lists: &mut Vec<CertificateRevocationListDer<'static>>) {
        for list in &self.lists {
            if !lists.contains(list) {
                lists.push(list.clone());
            }
        }
    }
}

#[cfg(all(test, feature = "pki"))]
mod tests {
    use std::time::{Duration, SystemTime};

    use proptest::prelude::*;

    use super::*;
    use crate::pki::{Authority, Role};
    use crate::tls::{Credentials, PeerVerifier};

    fn sign_bundle(authority: &Authority, revoked: &[CertificateDer<'_>]) -> RevocationBundle {
        let list = authority.sign_revocation_list(None, revoked).unwrap();
        RevocationBundle::from_pem((list + authority.certificate_pem()).as_bytes()).unwrap()
    }

    #[test]
    fn only_trusted_authorities_and_their_intermediates_can_sign() {
        let (root, now) = (Authority::generate().unwrap(), SystemTime::now());
        let validity = Duration::from_hours(1);
        let intermediate = root.issue_intermediate(now..now + validity).unwrap();
        let gateway = root.issue(Role::Gateway, "gateway.test", validity).unwrap();
        let [intermediate, gateway] = [intermediate, gateway].map(|issued| {
            Authority::from_pem(&issued.certificate_pem, &issued.private_key_pem).unwrap()
        });
        let merge =
            |bundle| RevocationBundle::default().merge(&bundle, &[root.certificate().clone()]);
        assert_eq!(merge(sign_bundle(&intermediate, &[])).lists.len(), 1);
        assert_eq!(
            merge(sign_bundle(&Authority::generate().unwrap(), &[])),
            RevocationBundle::default()
        );
        let forged = RevocationBundle {
            intermediates: vec![gateway.certificate().clone()],
            ..sign_bundle(&intermediate, &[])
        };
        assert_eq!(merge(forged), RevocationBundle::default());
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]

        /// Each mask selects the certificates of one list, as if its authority were restored from backups.
        #[test]
        fn no_order_of_lists_loses_an_entry(masks in prop::collection::vec(0..16u8, 1..6), order: Vec<prop::sample::Index>) {
            let authority = Authority::generate().unwrap();
            let issued = [(); 4].map(|()| authority.issue_credentials(Role::Vehicle, "vehicle").unwrap());
            let bundles = Vec::from_iter(masks.iter().map(|mask| {
                let revoked = (0..4).filter(|index| mask >> index & 1 == 1);
                sign_bundle(&authority, &Vec::from_iter(revoked.map(|index| issued[index].certificates[0].clone())))
            }));
            let merge = |merged: RevocationBundle, bundle| merged.merge(bundle, &issued[0].authorities);
            let received = order.iter().take(6).map(|index| index.get(&bundles)).chain(&bundles);
            let merged = received.fold(RevocationBundle::default(), merge);
            prop_assert_eq!(&bundles.iter().fold(merged.clone(), merge), &merged);
            let credentials = Credentials { revocation_lists: merged.lists, ..issued[0].clone() };
            let expected = masks.iter().fold(0, |all, mask| all | mask).count_ones() as usize;
            prop_assert_eq!(PeerVerifier::new(&credentials).unwrap().count_revocations(), expected);
        }
    }
}
