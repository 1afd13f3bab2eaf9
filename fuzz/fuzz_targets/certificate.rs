//! A real certificate with altered bytes has an identity that can be read, and is not trusted.

#![no_main]

use std::sync::LazyLock;

use rustls::pki_types::UnixTime;
use trenza_fuzz::VEHICLE;
use trenza_proto::PeerIdentity;
use trenza_proto::tls::PeerVerifier;

static VERIFIER: LazyLock<PeerVerifier> = LazyLock::new(|| PeerVerifier::new(&VEHICLE).unwrap());

libfuzzer_sys::fuzz_target!(|edits: Vec<(u16, u8)>| {
    let mut certificate = VEHICLE.certificates[0].to_vec();
    trenza_fuzz::apply_edits(&mut certificate, &edits);
    let identity = PeerIdentity::new(vec![certificate.into()]);
    let result = VERIFIER.verify_vehicle(&identity.certificates, UnixTime::now());
    assert_eq!(
        result.is_ok(),
        identity.certificates == VEHICLE.certificates
    );
});
