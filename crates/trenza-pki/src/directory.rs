//! A certificate authority in a directory.
//!
//! Invariants: every issued certificate has a record before its owner gets it; no two vehicles hold an address
//! in certificates or grants that are in force; and a certificate's validity begins later than that of each
//! earlier one with its name or one of its addresses.

mod enrolment;
mod lists;
#[cfg(test)]
mod model_tests;
mod revocation;

use std::collections::BTreeSet;
use std::fs::File;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use ipnet::IpNet;
use rustls::pki_types::UnixTime;
use trenza::PeerIdentity;
use trenza::pki::{Authority, CLOCK_TOLERANCE, PkiError, Role};
use trenza_proto::tls::{Lineage, encode_pem_sections, encode_revocation_lists};

use self::enrolment::generate_record_id;
pub use self::enrolment::{RenewalRequest, TokenRequest};
pub use self::revocation::Revocation;
use crate::files::{
    PRIVATE_MODE, PUBLIC_MODE, create_directory, is_pem_file, list_entries, open_directory,
    read_certificate, read_lists, read_text,
};
use crate::grants::Assignment;
use crate::inventory::{Bars, INTERMEDIATE_DIRECTORY, RevokedSet, list_ancestry};
use crate::networks::{encode_uri, overlaps, validate_networks};
use crate::signers::{Issuer, Signers};
use crate::{Change, Error, Record};

const AUTHORITY_NAME: &str = "ca";
/// Holds `<name>/<record ID>.pem` for every certificate, so that replaced ones can be revoked too.
const ISSUED_DIRECTORY: &str = "issued";

/// An authority's directory. It is locked while this exists, so commit each [`Change`] before dropping it.
pub struct AuthorityDirectory {
    path: PathBuf,
    root_key: Option<String>,
    _lock: Option<File>,
}

/// What [`AuthorityDirectory::issue`] is to issue.
#[derive(Clone, Debug)]
pub struct IssueRequest {
    /// What the certificate may be used for.
    pub role: Role,
    /// Its owner, and the stem of its files.
    pub name: String,
    /// The time until it expires.
    pub validity: Duration,
    /// A vehicle's networks. `None` keeps those of its latest certificate in a renewal, and otherwise gives none.
    pub networks: Option<Vec<IpNet>>,
    /// Whether existing files are replaced.
    pub is_renewal: bool,
}

impl AuthorityDirectory {
    /// Waits for the lock of the existing directory at `path`.
    pub fn open(path: &Path) -> Result<Self, Error> {
        Self::open_with(path, File::lock)
    }

    /// For the server's requests, which run beside each other and [lock their name](Self::lock_name).
    pub(crate) fn open_shared(path: &Path) -> Result<Self, Error> {
        Self::open_with(path, File::lock_shared)
    }

    /// For reading only. It waits for nobody and delays nobody; each file is replaced atomically.
    pub fn open_unlocked(path: &Path) -> Result<Self, Error> {
        open_directory(path)?;
        Ok(Self {
            path: path.to_owned(),
            root_key: None,
            _lock: None,
        })
    }

    fn open_with(
        path: &Path,
        acquire_lock: fn(&File) -> std::io::Result<()>,
    ) -> Result<Self, Error> {
        // flock(2) prefers no waiter, so overlapping requests could delay a revocation for ever. Whoever waits
        // holds this second lock, which stops new requests.
        let queue = open_directory(&path.join(ISSUED_DIRECTORY)).ok();
        queue.iter().try_for_each(File::lock)?;
        let lock = open_directory(path)?;
        acquire_lock(&lock)?;
        Ok(Self {
            path: path.to_owned(),
            root_key: None,
            _lock: Some(lock),
        })
    }

    /// Uses the root's private key in `pem` instead of `ca.key`.
    pub fn set_root_key(&mut self, pem: String) {
        self.root_key = Some(pem);
    }

    /// The certificate's and the key's file of `name`, or of the authority for `None`.
    pub fn get_pair_paths(&self, name: Option<&str>) -> [PathBuf; 2] {
        ["pem", "key"].map(|extension| self.build_path(name.unwrap_or(AUTHORITY_NAME), extension))
    }

    /// The file of the revocation lists.
    pub fn get_list_path(&self) -> PathBuf {
        self.build_path(AUTHORITY_NAME, "crl")
    }

    /// Creates an authority with an empty revocation list.
    pub fn init(&self) -> Result<Change, Error> {
        if let Some(path) = self.find_existing_file(AUTHORITY_NAME) {
            return Err(Error::AuthorityExists(path));
        }
        let (authority, path) = (Authority::generate()?, self.get_list_path());
        let mut lists = authority.sign_revocation_list(None, &[])?;
        // Peers may still trust the directory's earlier authority.
        if fs_err::exists(&path)? {
            lists += &encode_revocation_lists(&read_lists(&path)?);
        }
        let mut change = Change::default();
        change.stage_file(path, &lists, PUBLIC_MODE)?;
        let key = authority.private_key_pem();
        self.stage_pair(change, AUTHORITY_NAME, authority.certificate_pem(), &key)
    }

    /// Creates an intermediate authority, which signs from then on. Also returns its file.
    pub fn create_intermediate(&self, validity: Duration) -> Result<(Change, PathBuf), Error> {
        let (signers, mut change) = (self.load_signers()?, Change::default());
        let root = signers.load_root()?;
        if let Some(certificate) = root.extend_path_length()? {
            let text = certificate + &encode_pem_sections("CERTIFICATE", &signers.anchors[1..]);
            change.stage_file(self.build_path(AUTHORITY_NAME, "pem"), &text, PUBLIC_MODE)?;
        }
        let paths = list_entries(&self.path.join(INTERMEDIATE_DIRECTORY))?.into_iter();
        let earlier = paths.flat_map(|path| Record::read(path, &RevokedSet::default()));
        let mut period =
            compute_validity(&Vec::from_iter(earlier), &Assignment::default(), validity)?;
        let root_expiry = PeerIdentity::new(vec![root.certificate().clone()]).not_after;
        period.end = period
            .end
            .min(UNIX_EPOCH + Duration::from_secs(root_expiry.as_secs()));
        let issued = root.issue_intermediate(period)?;
        let list = Authority::from_pem(&issued.certificate_pem, &issued.private_key_pem)?
            .sign_revocation_list(None, &[])?;
        let lists = encode_revocation_lists(&read_lists(&self.get_list_path())?)
            + &list
            + &self.encode_list_signers()?;
        change.stage_file(self.get_list_path(), &lists, PUBLIC_MODE)?;
        let directory = self.path.join(INTERMEDIATE_DIRECTORY);
        create_directory(&directory)?;
        let path = directory.join(format!("{}.pem", generate_record_id()));
        change.stage_file(
            path.clone(),
            &(issued.certificate_pem + &issued.private_key_pem),
            PRIVATE_MODE,
        )?;
        Ok((change, path))
    }

    /// Creates `NAME.pem` and `NAME.key`. Also returns the certificate's networks.
    pub fn issue(&self, request: &IssueRequest) -> Result<(Change, Vec<IpNet>), Error> {
        let name = &request.name;
        let issuer = self.load_issuer()?;
        check_name(request.role, name)?;
        if let (Some(path), false) = (self.find_existing_file(name), request.is_renewal) {
            return Err(Error::CertificateExists(path));
        }
        let own = self.read_own_records(name, &RevokedSet::default())?;
        let assignment = self.reserve_networks(name, select_networks(request, &own)?)?;
        let period = compute_validity(&own, &assignment, request.validity)?;
        // A damaged list must not prevent a gateway's renewal.
        let revoked = RevokedSet::read(&self.get_list_path()).unwrap_or_default();
        let uris = list_uris(
            &assignment,
            &Lineage::new(self.select_bars(&revoked)?.compute_generation(name)),
        );
        let issued = (issuer.authority).issue_with_uris(request.role, name, period, &uris)?;

        let mut change = Change::default();
        if let Some(path) = self.find_unrecorded_certificate(name)? {
            self.stage_record(&mut change, name, &read_text(&path)?)?;
        }
        let chain = issued.certificate_pem + &issuer.encode_chain();
        self.stage_record(&mut change, name, &chain)?;
        if request.networks.is_some() {
            self.stage_end_of_assignment(&mut change, name)?;
        }
        let change = self.stage_pair(change, name, &chain, &issued.private_key_pem)?;
        Ok((change, assignment.networks))
    }

    /// When the authority that signs now expires, and with it everything that it has signed.
    pub fn find_issuer_expiry(&self) -> Result<SystemTime, Error> {
        Ok(self.load_issuer()?.find_expiry())
    }

    /// Every certificate, by name and then from the oldest, with an error for each damaged record.
    pub fn list(&self) -> Result<Vec<Result<Record, Error>>, Error> {
        self.list_with(&RevokedSet::read(&self.get_list_path())?)
    }

    fn list_with(&self, revoked: &RevokedSet) -> Result<Vec<Result<Record, Error>>, Error> {
        let mut names = BTreeSet::new();
        for path in list_entries(&self.path.join(ISSUED_DIRECTORY))? {
            names.extend(
                path.file_name()
                    .filter(|_| path.is_dir())
                    .map(ToOwned::to_owned),
            );
        }
        for path in list_entries(&self.path)?
            .iter()
            .filter(|path| is_pem_file(path))
        {
            names.extend(path.file_stem().map(ToOwned::to_owned));
        }
        let mut records = Vec::new();
        for name in names.iter().filter_map(|name| name.to_str()) {
            let start = records.len();
            let paths = self.list_paths(name)?.into_iter();
            records.extend(paths.map(|path| Record::read(path, revoked)));
            records[start..]
                .sort_by_key(|record| record.as_ref().ok().map(|record| record.not_before));
        }
        Ok(records)
    }

    /// Fails if another vehicle has an address of `networks` in a certificate or a grant that is in force.
    fn reserve_networks(&self, name: &str, networks: Vec<IpNet>) -> Result<Assignment, Error> {
        let now = UnixTime::now();
        let holders = self.list_earlier_holders(name, &networks, now)?;
        if !networks.is_empty() {
            for (other_name, path, others) in self.list_reservations()? {
                if let Some((network, other_network)) =
                    find_overlap(&networks, &others).filter(|_| other_name != name)
                {
                    return Err(Error::Reserved {
                        network,
                        other_network,
                        other_name,
                        path,
                    });
                }
            }
        }
        let starts = holders
            .iter()
            .map(|record| record.not_before)
            .filter(|time| *time < now);
        Ok(Assignment {
            networks,
            predecessor_start_s: starts.max().map_or(0, |time| time.as_secs()),
        })
    }

    /// The other vehicles' certificates with an address of `networks`. It is an error if one is in force.
    fn list_earlier_holders(
        &self,
        name: &str,
        networks: &[IpNet],
        now: UnixTime,
    ) -> Result<Vec<Record>, Error> {
        let mut holders = Vec::new();
        if networks.is_empty() {
            return Ok(holders);
        }
        // A damaged record may hold any network.
        let records = self.list()?.into_iter().collect::<Result<Vec<_>, _>>()?;
        for record in records.iter().filter(|record| record.name != name) {
            let Some((network, other_network)) = find_overlap(networks, &record.networks) else {
                continue;
            };
            if record.is_in_force(now) {
                let has_renewal = (records.iter()).any(|other| {
                    other.name == record.name
                        && other.is_in_force(now)
                        && (list_ancestry(&other.serial_number, &records).skip(1))
                            .any(|ancestor| ancestor.path == record.path)
                });
                return Err(Error::Overlap {
                    network,
                    other_network,
                    other_name: record.name.clone(),
                    path: record.path.clone(),
                    has_renewal,
                });
            }
            holders.push(record.clone());
        }
        Ok(holders)
    }

    fn stage_record(
        &self,
        change: &mut Change,
        name: &str,
        certificate_pem: &str,
    ) -> Result<(), Error> {
        self.create_record_directory(name)?;
        let record = self.build_record_path(name, &generate_record_id());
        change.stage_file(record, certificate_pem, PUBLIC_MODE)
    }

    fn create_record_directory(&self, name: &str) -> Result<PathBuf, Error> {
        let parent = self.path.join(ISSUED_DIRECTORY);
        create_directory(&parent)?;
        create_directory(&parent.join(name)).map(|()| parent.join(name))
    }

    /// Excludes the server's other requests for the valid `name`.
    fn lock_name(&self, name: &str) -> Result<File, Error> {
        check_name(Role::Vehicle, name)?;
        let lock = open_directory(&self.create_record_directory(name)?)?;
        lock.lock()?;
        Ok(lock)
    }

    /// A damaged record must not prevent its vehicle's renewal, so it is left out.
    fn read_own_records(&self, name: &str, revoked: &RevokedSet) -> Result<Vec<Record>, Error> {
        let paths = self.list_paths(name)?.into_iter();
        Ok(paths.flat_map(|path| Record::read(path, revoked)).collect())
    }

    fn build_record_path(&self, name: &str, record_id: &str) -> PathBuf {
        (self.path.join(ISSUED_DIRECTORY).join(name)).join(format!("{record_id}.pem"))
    }

    fn stage_pair(
        &self,
        mut change: Change,
        name: &str,
        certificate_pem: &str,
        private_key_pem: &str,
    ) -> Result<Change, Error> {
        let [certificate, key] = self.get_pair_paths(Some(name));
        change.stage_file(key, private_key_pem, PRIVATE_MODE)?;
        change.stage_file(certificate, certificate_pem, PUBLIC_MODE)?;
        Ok(change)
    }

    /// One file for each certificate of `name`.
    fn list_paths(&self, name: &str) -> Result<Vec<PathBuf>, Error> {
        let mut paths = self.list_records(name)?;
        paths.extend(self.find_unrecorded_certificate(name)?);
        Ok(paths)
    }

    /// `NAME.pem`, if it is a certificate for `name` that has no record, as after a partial restore.
    fn find_unrecorded_certificate(&self, name: &str) -> Result<Option<PathBuf>, Error> {
        let path = self.build_path(name, "pem");
        let Ok(certificate) = read_certificate(&path) else {
            return Ok(None);
        };
        let is_same =
            |record: &PathBuf| read_certificate(record).is_ok_and(|other| other == certificate);
        let is_recorded = self.list_records(name)?.iter().any(is_same);
        Ok((!is_recorded && PeerIdentity::new(vec![certificate]).name() == name).then_some(path))
    }

    /// Skips the temporary file of an interrupted `issue`, which would fail every revocation.
    fn list_records(&self, name: &str) -> Result<Vec<PathBuf>, Error> {
        let directory = self.path.join(ISSUED_DIRECTORY).join(name);
        // A name such as ".." would select other certificates.
        if directory.file_name() != Some(name.as_ref()) {
            return Ok(Vec::new());
        }
        let mut paths = list_entries(&directory)?;
        paths.retain(|path| is_pem_file(path));
        Ok(paths)
    }

    pub(crate) fn load_signers(&self) -> Result<Signers, Error> {
        Signers::load(&self.path, self.root_key.clone())
    }

    fn select_bars<'a>(&self, revoked: &'a RevokedSet) -> Result<Bars<'a>, Error> {
        Ok(revoked.select_bars(&self.load_signers()?.list_own_certificates()))
    }

    pub(crate) fn load_issuer(&self) -> Result<Issuer, Error> {
        self.load_signers()?.into_issuer(&self.get_list_path())
    }

    fn find_existing_file(&self, name: &str) -> Option<PathBuf> {
        self.get_pair_paths(Some(name))
            .into_iter()
            .find(|path| path.exists())
    }

    fn build_path(&self, name: &str, extension: &str) -> PathBuf {
        self.path.join(format!("{name}.{extension}"))
    }
}

/// The networks of a new certificate, given the `earlier` ones of its name.
fn select_networks(request: &IssueRequest, earlier: &[Record]) -> Result<Vec<IpNet>, Error> {
    let is_vehicle = request.role == Role::Vehicle;
    let latest = earlier.iter().max_by_key(|record| record.not_before);
    let networks = match (&request.networks, latest) {
        (Some(networks), _) => networks.clone(),
        (None, Some(latest)) if request.is_renewal && is_vehicle => latest.networks.clone(),
        (None, _) => Vec::new(),
    };
    if let (Some(network), false) = (networks.first(), is_vehicle) {
        return Err(Error::NetworkWithoutVehicle(*network));
    }
    validate_networks(&networks)?;
    Ok(networks)
}

fn list_uris(assignment: &Assignment, lineage: &Lineage) -> Vec<String> {
    Vec::from_iter((assignment.networks.iter().map(encode_uri)).chain([lineage.to_uri()]))
}

fn check_name(role: Role, name: &str) -> Result<(), Error> {
    if name.eq_ignore_ascii_case(AUTHORITY_NAME) {
        return Err(Error::ReservedName(name.to_owned()));
    }
    Ok(trenza::pki::check_name(role, name)?)
}

/// A period that begins after those of the `earlier` certificates, and of the predecessor of `assignment`.
fn compute_validity(
    earlier: &[Record],
    assignment: &Assignment,
    validity: Duration,
) -> Result<Range<SystemTime>, Error> {
    let now = Duration::from_secs(UnixTime::now().as_secs());
    let not_before = (earlier.iter().map(|record| record.not_before.as_secs()))
        .chain([assignment.predecessor_start_s])
        .map(|time_s| Duration::from_secs(time_s.saturating_add(1)))
        // A certificate that was issued under a wrong clock must not postpone this one.
        .filter(|time| *time <= now)
        .fold(now.saturating_sub(CLOCK_TOLERANCE), Duration::max);
    let not_after = (UNIX_EPOCH + now).checked_add(validity);
    Ok(UNIX_EPOCH + not_before..not_after.ok_or(PkiError::InvalidValidity)?)
}

fn find_overlap(networks: &[IpNet], others: &[IpNet]) -> Option<(IpNet, IpNet)> {
    (networks.iter()).find_map(|network| {
        Some((
            *network,
            *others.iter().find(|other| overlaps(network, other))?,
        ))
    })
}
