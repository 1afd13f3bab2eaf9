//! The networks of an authority's vehicles.

use std::time::Duration;

use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tempfile::TempDir;
use trenza::PeerIdentity;
use trenza::pki::Role;
use trenza_pki::{AuthorityDirectory, Error, IssueRequest, NetworkClaim, Record, parse_network};

struct Fixture {
    directory: AuthorityDirectory,
    root: TempDir,
}

impl Fixture {
    fn new() -> Self {
        let root = TempDir::new().unwrap();
        let directory = AuthorityDirectory::open(root.path()).unwrap();
        directory.init().unwrap().commit().unwrap();
        Self { directory, root }
    }

    /// Issues or renews, and returns the claim of the new file.
    fn issue(
        &self,
        role: Role,
        name: &str,
        networks: Option<&[&str]>,
    ) -> Result<NetworkClaim, Error> {
        let parse = |texts: &[&str]| {
            texts
                .iter()
                .map(|text| parse_network(text).unwrap())
                .collect()
        };
        let request = IssueRequest {
            role,
            name: name.into(),
            validity: Duration::from_hours(24),
            networks: networks.map(parse),
            is_renewal: true,
        };
        self.directory.issue(&request)?.0.commit()?;
        let [path, _] = self.directory.get_pair_paths(Some(name));
        let identity = PeerIdentity::new(vec![CertificateDer::from_pem_file(path).unwrap()]);
        Ok(NetworkClaim::from_identity(&identity).unwrap())
    }

    fn assign(&self, name: &str, networks: &[&str]) -> Result<NetworkClaim, Error> {
        self.issue(Role::Vehicle, name, Some(networks))
    }

    fn list(&self) -> Vec<Record> {
        self.directory
            .list()
            .unwrap()
            .into_iter()
            .map(Result::unwrap)
            .collect()
    }
}

#[test]
fn an_overlap_is_refused_until_every_holding_certificate_is_revoked() {
    let fixture = Fixture::new();
    let first = fixture
        .assign("a", &["10.64.0.16/28", "fd00:1::/64"])
        .unwrap();
    fixture.assign("a", &["10.64.0.32/28"]).unwrap();
    for network in [
        "10.64.0.16/28",
        "10.64.0.0/24",
        "10.64.0.31",
        "fd00::/16",
        "10.64.0.32/28",
    ] {
        let result = fixture.assign("b", &["10.65.0.0/28", network]);
        assert!(
            matches!(result, Err(Error::Overlap { .. })),
            "{network}: {result:?}"
        );
    }
    assert_eq!(fixture.list().len(), 2);
    let Err(Error::Overlap { path, .. }) = fixture.assign("b", &["10.64.0.16/28"]) else {
        panic!("expected an overlap");
    };
    fixture
        .directory
        .revoke_file(&path)
        .unwrap()
        .change
        .commit()
        .unwrap();
    assert!(fixture.assign("b", &["10.64.0.16/28"]).unwrap() > first);
    let states = Vec::from_iter(fixture.list().iter().map(|record| record.is_revoked));
    assert_eq!(states, [true, false, false]);
}

#[test]
fn a_renewal_keeps_the_latest_networks_and_is_later_within_one_second() {
    let fixture = Fixture::new();
    let mut previous = fixture.assign("a", &["10.64.0.0/28"]).unwrap();
    for index in 1..10 {
        let assigned = fixture
            .assign("a", &[&format!("10.64.{index}.0/28")])
            .unwrap();
        // An operator moves these files to the vehicle.
        for path in fixture.directory.get_pair_paths(Some("a")) {
            std::fs::remove_file(path).unwrap();
        }
        let renewed = fixture.issue(Role::Vehicle, "a", None).unwrap();
        assert_eq!(renewed.networks(), assigned.networks());
        assert!(previous < assigned && assigned < renewed);
        previous = renewed;
    }
    assert_eq!(fixture.assign("a", &[]).unwrap().networks(), []);
}

#[test]
fn a_revoked_vehicle_cannot_renew_a_network_that_another_has_now() {
    let fixture = Fixture::new();
    fixture.assign("a", &["10.64.0.0/28"]).unwrap();
    fixture
        .directory
        .revoke_name("a", false)
        .unwrap()
        .change
        .commit()
        .unwrap();
    fixture.assign("b", &["10.64.0.0/28"]).unwrap();
    assert!(matches!(
        fixture.issue(Role::Vehicle, "a", None),
        Err(Error::Overlap { .. })
    ));
}

#[test]
fn unrecorded_and_damaged_certificates_release_no_network() {
    let fixture = Fixture::new();
    fixture.assign("a", &["10.64.0.0/28"]).unwrap();
    let record = fixture.list().remove(0).path;
    std::fs::write(&record, "damaged").unwrap();
    assert!(
        matches!(fixture.assign("b", &["10.64.0.0/28"]), Err(Error::InvalidPem(path, _)) if path == record)
    );
    std::fs::remove_dir_all(fixture.root.path().join("issued")).unwrap();
    assert!(matches!(
        fixture.assign("b", &["10.64.0.0/28"]),
        Err(Error::Overlap { .. })
    ));
}

#[test]
fn only_vehicles_have_networks_and_each_role_is_listed() {
    let fixture = Fixture::new();
    let roles = [Role::Connector, Role::Gateway, Role::Vehicle];
    for (role, name) in roles.into_iter().zip(["a", "b", "c"]) {
        let result = fixture.issue(role, name, Some(&["10.64.0.0/28"]));
        assert_eq!(result.is_ok(), role == Role::Vehicle);
        if result.is_err() {
            fixture.issue(role, name, None).unwrap();
        }
    }
    assert_eq!(
        Vec::from_iter(fixture.list().iter().map(|record| record.role)),
        roles.map(Some)
    );
}
