//! The bodies of EST requests and responses, tokens, lineages and bundles of revocation lists are read without a panic.

#![no_main]

use trenza_pki::Token;
use trenza_pki::est::{decode_certificates, decode_request};
use trenza_proto::tls::{Lineage, LineageRevocations, RevocationBundle, encode_pem_sections};

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let encoded = encode_pem_sections("X509 CRL", &[data]);
    for body in [data, encoded.as_bytes()] {
        let _ = decode_request(body);
        assert!(decode_certificates(body).is_none_or(|chain| !chain.is_empty()));
        if let Ok(bundle) = RevocationBundle::from_pem(body) {
            assert_eq!(bundle.merge(&bundle, &[]), RevocationBundle::default());
        }
    }
    LineageRevocations::default().insert_entry(data);
    if let Some(lineage) = Lineage::from_uri(&format!("trenza-lineage:{}", data.escape_ascii())) {
        assert_eq!(Lineage::from_uri(&lineage.to_uri()), Some(lineage));
    }
    if let Ok(token) = String::from_utf8_lossy(data).parse::<Token>() {
        assert_eq!(token.to_string().parse().ok(), Some(token));
    }
});
