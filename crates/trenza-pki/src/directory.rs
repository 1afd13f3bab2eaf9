//! A certificate authority in a directory.
//!
//! Invariants: every issued certificate has a record before its owner gets it; no two vehicles hold an address
//! in certificates that are in force; and a certificate's validity begins later than that of each earlier one
//! with its name or one of its addresses.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use ipnet::IpNet;
use rustls::pki_types::{CertificateDer, UnixTime};
use trenza::PeerIdentity;
use trenza::pki::{Authority, CLOCK_TOLERANCE, PkiError, Role};
use trenza_proto::tls::encode_revocation_lists;

use crate::files::{PRIVATE_MODE, PUBLIC_MODE, list_entries, read_certificate, read_lists};
use crate::inventory::RevokedSet;
use crate::networks::{encode_uri, overlaps, validate_networks};
use crate::{Change, Error, Record};

const AUTHORITY_NAME: &str = "ca";
/// Holds `<name>/<random>.pem` for every certificate, so that replaced ones can be revoked too.
const ISSUED_DIRECTORY: &str = "issued";

/// An authority's directory. It is locked while this exists, so commit each [`Change`] before dropping it.
pub struct AuthorityDirectory {
    path: PathBuf,
    _lock: fs_err::File,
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

/// A revocation that has yet to be committed.
pub struct Revocation {
    /// The new revocation list.
    pub change: Change,
    /// The certificates that it revokes.
    pub certificate_count: usize,
    /// Tells of the name's certificates that it cannot revoke.
    pub warning: Option<Error>,
}

impl AuthorityDirectory {
    /// Waits for the lock of the existing directory at `path`.
    pub fn open(path: &Path) -> Result<Self, Error> {
        let lock = fs_err::File::open(path)?;
        lock.lock()?;
        Ok(Self {
            path: path.to_owned(),
            _lock: lock,
        })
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

    /// Creates `NAME.pem` and `NAME.key`. Also returns the certificate's networks.
    pub fn issue(&self, request: &IssueRequest) -> Result<(Change, Vec<IpNet>), Error> {
        let name = &request.name;
        if name.eq_ignore_ascii_case(AUTHORITY_NAME) {
            return Err(Error::ReservedName(name.clone()));
        }
        let authority = self.load_authority()?;
        trenza::pki::check_name(request.role, name)?;
        if let (Some(path), false) = (self.find_existing_file(name), request.is_renewal) {
            return Err(Error::CertificateExists(path));
        }
        // A damaged record must not prevent its vehicle's renewal.
        let paths = self.list_paths(name)?.into_iter();
        let own = Vec::from_iter(paths.flat_map(|path| Record::read(path, &RevokedSet::default())));
        let networks = select_networks(request, &own)?;
        let now = UnixTime::now();
        let earlier_holders = self.list_earlier_holders(name, &networks, now)?;
        let now = Duration::from_secs(now.as_secs());
        let not_before = (own.iter().chain(&earlier_holders))
            .map(|record| Duration::from_secs(record.not_before.as_secs() + 1))
            // A certificate that was issued under a wrong clock must not postpone this one.
            .filter(|time| *time <= now)
            .fold(now.saturating_sub(CLOCK_TOLERANCE), Duration::max);
        let not_after = (UNIX_EPOCH + now).checked_add(request.validity);
        let period = UNIX_EPOCH + not_before..not_after.ok_or(PkiError::InvalidValidity)?;
        let uris = Vec::from_iter(networks.iter().map(encode_uri));
        let issued = authority.issue_with_uris(request.role, name, period, &uris)?;

        let mut change = Change::default();
        if let Some(path) = self.find_unrecorded_certificate(name)? {
            self.stage_record(&mut change, name, &fs_err::read_to_string(path)?)?;
        }
        self.stage_record(&mut change, name, &issued.certificate_pem)?;
        let change = self.stage_pair(
            change,
            name,
            &issued.certificate_pem,
            &issued.private_key_pem,
        )?;
        Ok((change, networks))
    }

    /// Every certificate, by name and then from the oldest, with an error for each damaged record.
    pub fn list(&self) -> Result<Vec<Result<Record, Error>>, Error> {
        let revoked = RevokedSet::read(&self.get_list_path())?;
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
            records.extend(paths.map(|path| Record::read(path, &revoked)));
            records[start..]
                .sort_by_key(|record| record.as_ref().ok().map(|record| record.not_before));
        }
        Ok(records)
    }

    /// Revokes every certificate that the present authority has issued for `name`.
    pub fn revoke_name(&self, name: &str) -> Result<Revocation, Error> {
        let authority = self.load_authority()?;
        let paths = self.list_paths(name)?;
        if paths.is_empty() {
            return Err(Error::UnknownName(name.to_owned()));
        }
        let certificates = paths.iter().map(|path| read_certificate(path));
        let mut certificates = certificates.collect::<Result<Vec<_>, _>>()?;
        certificates.retain(|certificate| authority.has_issued(certificate));
        let count = paths.len() - certificates.len();
        let warning = Error::EarlierAuthority {
            name: name.to_owned(),
            count,
        };
        if certificates.is_empty() {
            return Err(warning);
        }
        Ok(Revocation {
            warning: (count > 0).then_some(warning),
            ..self.revoke(&authority, &certificates)?
        })
    }

    /// Revokes the certificate in the file at `path`.
    pub fn revoke_file(&self, path: &Path) -> Result<Revocation, Error> {
        self.revoke(&self.load_authority()?, &[read_certificate(path)?])
    }

    fn revoke(
        &self,
        authority: &Authority,
        certificates: &[CertificateDer<'_>],
    ) -> Result<Revocation, Error> {
        // Peers do not look for their trust anchor in a revocation list.
        if certificates.contains(authority.certificate()) {
            return Err(Error::OwnCertificate);
        }
        let path = self.get_list_path();
        let convert_error = |error| Error::ExtendList(path.clone(), error);
        let (mut own, mut others) = (Vec::new(), Vec::new());
        for list in read_lists(&path)? {
            match authority.has_signed_list(&list).map_err(convert_error)? {
                true => own.push(list),
                false => others.push(list),
            }
        }
        // A new list would reinstate whatever the missing one revokes.
        if own.is_empty() {
            return Err(Error::MissingList(path));
        }
        let list = authority
            .sign_revocation_list(&own, certificates)
            .map_err(convert_error)?;
        let mut change = Change::default();
        change.stage_file(
            path,
            &(list + &encode_revocation_lists(&others)),
            PUBLIC_MODE,
        )?;
        Ok(Revocation {
            change,
            certificate_count: certificates.len(),
            warning: None,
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
        for record in self.list()? {
            // A damaged record may hold any network.
            let record = record?;
            let overlap = networks.iter().find_map(|network| {
                let other = record
                    .networks
                    .iter()
                    .find(|other| overlaps(network, other))?;
                Some((*network, *other))
            });
            match overlap.filter(|_| record.name != name) {
                Some((network, other_network)) if record.is_in_force(now) => {
                    return Err(Error::Overlap {
                        network,
                        other_network,
                        other_name: record.name,
                        path: record.path,
                    });
                }
                Some(_) => holders.push(record),
                None => {}
            }
        }
        Ok(holders)
    }

    fn stage_record(
        &self,
        change: &mut Change,
        name: &str,
        certificate_pem: &str,
    ) -> Result<(), Error> {
        let records = self.path.join(ISSUED_DIRECTORY).join(name);
        fs_err::create_dir_all(&records)?;
        let record = records.join(format!("{:016x}.pem", rand::random::<u64>()));
        change.stage_file(record, certificate_pem, PUBLIC_MODE)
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

    fn load_authority(&self) -> Result<Authority, Error> {
        let [certificate, key] = self.get_pair_paths(None).map(fs_err::read_to_string);
        Authority::from_pem(&certificate?, &key?)
            .map_err(|error| Error::InvalidAuthority(self.path.clone(), error))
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

fn is_pem_file(path: &Path) -> bool {
    path.extension() == Some("pem".as_ref())
}
