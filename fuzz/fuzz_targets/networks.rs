//! The networks that are read from a certificate are canonical and do not overlap.

#![no_main]

use std::sync::LazyLock;
use std::time::{Duration, UNIX_EPOCH};

use trenza_pki::{NetworkClaim, overlaps, parse_network};
use trenza_proto::PeerIdentity;
use trenza_proto::pki::{Authority, Role};

static CERTIFICATE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let authority = Authority::from_seed([0; 32]).unwrap();
    let uris = ["10.64.0.16/28", "10.64.0.32/28", "fd00:64::/64"]
        .map(|network| format!("trenza-network:{network}"));
    let validity = UNIX_EPOCH..UNIX_EPOCH + Duration::from_hours(1);
    let issued = authority.issue_with_uris(Role::Vehicle, "vehicle", validity, &uris);
    let credentials = authority.build_credentials(&issued.unwrap()).unwrap();
    credentials.certificates[0].to_vec()
});

libfuzzer_sys::fuzz_target!(|edits: Vec<(u16, u8)>| {
    let mut certificate = CERTIFICATE.clone();
    trenza_fuzz::apply_edits(&mut certificate, &edits);
    let Ok(claim) = NetworkClaim::from_identity(&PeerIdentity::new(vec![certificate.into()]))
    else {
        return assert!(!edits.is_empty());
    };
    for (index, network) in claim.networks().iter().enumerate() {
        assert_eq!(parse_network(&network.to_string()), Ok(*network));
        let earlier = &claim.networks()[..index];
        assert!(!earlier.iter().any(|other| overlaps(network, other)));
    }
});
