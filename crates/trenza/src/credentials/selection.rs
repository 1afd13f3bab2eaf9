//! Chooses which of the changed credential files replace those in use. The authorities, the certificate with
//! its key, and the revocation lists are chosen separately, so that one bad file postpones no other.

use std::io;

use rustls::CertificateError;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer};
use trenza_proto::Side;
use trenza_proto::tls::{PeerRoles, PeerVerifier, RevocationBundle, is_self_signed};

use super::file_reader::FileContents;
use super::order_chain;
use super::renewed_identity::RenewedIdentity;
use crate::{CredentialFiles, Credentials, EndpointError, PeerIdentity};

/// Says why the application's peers would refuse the owner of a valid certificate.
pub type IdentityCheck = fn(&PeerIdentity) -> Result<(), String>;

/// How close an endpoint's own certificate is to one that its peers accept. New files never lower it.
/// The grades between the ends let an endpoint renew a certificate that fails its own check.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
enum Grade {
    Malformed,
    WrongRoleOrName,
    /// Expired, revoked or not valid yet, by a clock that may be wrong.
    NotCurrent,
    /// The peers may trust other authorities than the endpoint does.
    UnknownIssuer,
    Valid,
}

impl Grade {
    fn from_result(result: &Result<(), rustls::Error>) -> Self {
        use CertificateError::*;
        match result {
            Ok(()) => Self::Valid,
            Err(rustls::Error::InvalidCertificate(UnknownIssuer | BadSignature)) => {
                Self::UnknownIssuer
            }
            Err(rustls::Error::InvalidCertificate(
                Revoked | ExpiredContext { .. } | NotValidYetContext { .. },
            )) => Self::NotCurrent,
            Err(rustls::Error::InvalidCertificate(BadEncoding)) => Self::Malformed,
            Err(rustls::Error::InvalidCertificate(_)) => Self::WrongRoleOrName,
            Err(_) => Self::Malformed,
        }
    }
}

pub(super) struct FileSelector {
    files: CredentialFiles,
    /// Whether the owner's name is its identity at its peers.
    is_vehicle: bool,
    /// What the state directory holds. It is read only at the start, because that disk may block.
    pub renewed: Option<RenewedIdentity>,
    /// The lists of the latest read.
    own_lists: Vec<CertificateRevocationListDer<'static>>,
    /// The last contents of which nothing was refused. A refusal is reconsidered, since time changes grades.
    accepted: Option<Credentials>,
}

impl FileSelector {
    pub fn new(files: CredentialFiles, is_vehicle: bool, renewed: Option<RenewedIdentity>) -> Self {
        Self {
            files,
            is_vehicle,
            renewed,
            own_lists: Vec::new(),
            accepted: None,
        }
    }

    /// The credentials that should replace `current`, and in `errors` the reason for each file that is left out.
    /// `contents` is `None` while the files' disk blocks. `verify` checks a candidate's own certificate and key.
    pub fn select_credentials(
        &mut self,
        current: &Credentials,
        contents: Option<FileContents>,
        received: &RevocationBundle,
        verify: impl Fn(&Credentials) -> Result<(), rustls::Error>,
        errors: &mut Vec<EndpointError>,
    ) -> Credentials {
        let mut read = current.clone();
        if let Some(contents) = contents {
            self.apply_contents(&mut read, contents, errors);
        }
        read.revocation_lists.clone_from(&self.own_lists);
        received.extend_lists(&mut read.revocation_lists);
        if (self.accepted.as_ref()).is_some_and(|accepted| are_equal(accepted, &read)) {
            return current.clone();
        }
        let combine_files = |trust: &Credentials, identity: &Credentials| {
            let mut candidate = Credentials {
                authorities: trust.authorities.clone(),
                revocation_lists: read.revocation_lists.clone(),
                ..identity.clone()
            };
            let result = candidate.retain_revocations(&current.revocation_lists);
            if result.is_err() {
                candidate.revocation_lists.clear();
                // Only the present lists cause errors, and there are none.
                let _ = candidate.retain_revocations(&current.revocation_lists);
                received.extend_lists(&mut candidate.revocation_lists);
            }
            (candidate, result.err())
        };
        let mut selected = combine_files(current, current);
        let (mut min_grade, mut refusal) = (Grade::from_result(&verify(&selected.0)), None);
        // Like a revocation, the removal of an older authority applies even if that has issued the own certificate.
        if keeps_newest_authority(current, &read)
            && Grade::from_result(&verify(&combine_files(&read, current).0)) == Grade::UnknownIssuer
        {
            min_grade = min_grade.min(Grade::UnknownIssuer);
        }
        for (trust, identity) in [(&read, &read), (current, &read), (&read, current)] {
            let candidate = combine_files(trust, identity);
            let result = verify(&candidate.0);
            let grade = Grade::from_result(&result);
            // A vehicle is better refused than served under its former name.
            let is_renamed = self.is_vehicle
                && grade == Grade::NotCurrent
                && find_name(identity) != find_name(current)
                && trust
                    .authorities
                    .iter()
                    .any(|each| current.authorities.contains(each));
            if is_renamed || grade >= min_grade.max(Grade::WrongRoleOrName) {
                selected = candidate;
                break;
            }
            refusal = refusal.or(result.err());
        }
        let (selected, list_error) = selected;
        if selected.revocation_lists.len() > read.revocation_lists.len()
            && !are_equal(&selected, current)
        {
            tracing::warn!(
                "the revocation file does not replace all earlier lists, which stay in force"
            );
        }
        let error_count = errors.len();
        errors.extend(refusal.map(|error| self.describe_refusal(error, &read, &selected)));
        if let (Some(error), Some(path)) = (list_error, &self.files.revocation_list) {
            errors.push(EndpointError::from_file(path, io::Error::other(error)));
        }
        self.accepted = (errors.len() == error_count).then_some(read);
        selected
    }

    /// Replaces the parts of `read` whose files are readable. An unreadable file gives no revocation list.
    fn apply_contents(
        &mut self,
        read: &mut Credentials,
        contents: FileContents,
        errors: &mut Vec<EndpointError>,
    ) {
        let previous_authorities = read.authorities.clone();
        self.files = contents.files;
        match contents.authorities {
            Ok(authorities) => read.authorities = authorities,
            Err(error) => errors.push(error),
        }
        let identity = contents.certificates.and_then(|chain| {
            match self.renewed.as_ref().filter(|each| each.replaces(&chain)) {
                Some(renewed) => Ok(renewed.to_identity()),
                None => {
                    let key = contents.private_keys?.remove(0);
                    Ok((order_chain(chain, &key), key))
                }
            }
        });
        match identity {
            Ok(identity) => (read.certificates, read.private_key) = identity,
            Err(error) => errors.push(error),
        }
        if has_damaged_authority(read, &previous_authorities) {
            read.authorities = previous_authorities;
            let error = io::Error::other("it holds a damaged copy of an authority that is in use");
            errors.push(EndpointError::from_file(&self.files.ca, error));
        }
        let lists = (contents.revocation_lists).map_err(|error| errors.push(error));
        self.own_lists = lists.unwrap_or_default();
    }

    fn describe_refusal(
        &self,
        error: rustls::Error,
        read: &Credentials,
        selected: &Credentials,
    ) -> EndpointError {
        if !matches!(error, rustls::Error::InvalidCertificate(_)) {
            return EndpointError::Credentials(error);
        }
        let path = match read.certificates == selected.certificates {
            true => &self.files.ca,
            false => &self.files.certificate,
        };
        let message =
            format!("with this file, the endpoint's own certificate is not valid: {error}");
        EndpointError::from_file(path, io::Error::other(message))
    }
}

fn find_name(credentials: &Credentials) -> String {
    (PeerIdentity::new(credentials.certificates.clone()).name()).to_owned()
}

/// Whether the own certificate was valid for some role when it was issued. A start cannot rely on the clock,
/// and a revoked certificate is no damaged file for which an earlier one may stand in.
pub(super) fn has_valid_chain(credentials: &Credentials) -> bool {
    let credentials = &Credentials {
        revocation_lists: Vec::new(),
        ..credentials.clone()
    };
    let chain = &credentials.certificates;
    let time = PeerIdentity::new(chain.clone()).find_not_before();
    let verify_role = |(roles, side)| {
        (PeerVerifier::new(credentials)?.with_roles(roles)).verify_owner(chain, side, time)
    };
    [
        (PeerRoles::VehicleToGateway, Side::Client),
        (PeerRoles::VehicleToGateway, Side::Server),
        (PeerRoles::GatewayToConnector, Side::Server),
    ]
    .into_iter()
    .any(|role| verify_role(role).is_ok())
}

/// Whether an authority of `read` has the signature of one in `previous`, but other contents.
pub(super) fn has_damaged_authority(
    read: &Credentials,
    previous: &[CertificateDer<'static>],
) -> bool {
    /// A DER certificate ends with its signature, which is longer than this for every supported algorithm.
    const SUFFIX_LENGTH: usize = 32;
    let mut absent = previous
        .iter()
        .filter(|each| !read.authorities.contains(each));
    absent.any(|original| {
        let suffix = original.last_chunk::<SUFFIX_LENGTH>();
        // Without evidence for `original`, the file may be its repair.
        read.authorities
            .iter()
            .any(|copy| copy.last_chunk() == suffix)
            && (is_self_signed(original) || !has_valid_chain(read))
    })
}

/// Whether `read` has the newest authority of `current`, which a foreign or an outdated file does not.
fn keeps_newest_authority(current: &Credentials, read: &Credentials) -> bool {
    let find_start = |authority: &CertificateDer<'static>| {
        PeerIdentity::new(vec![authority.clone()]).find_not_before()
    };
    let kept =
        (current.authorities.iter()).filter(|authority| read.authorities.contains(authority));
    kept.map(find_start).max() == current.authorities.iter().map(find_start).max()
}

pub(super) fn are_equal(left: &Credentials, right: &Credentials) -> bool {
    left.authorities == right.authorities
        && left.certificates == right.certificates
        && left.private_key == right.private_key
        && left.revocation_lists == right.revocation_lists
}
