//! Certificates for simulations. ECDSA signatures vary in length, which would change packet sizes
//! from run to run; Ed25519 signatures do not.

use anyhow::Result;
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair, PKCS_ED25519,
};
use trenza_proto::tls::Credentials;

pub struct Authority(CertifiedIssuer<'static, KeyPair>);

fn build_parameters(name: &str) -> Result<CertificateParams> {
    let mut parameters = CertificateParams::new([name.to_owned()])?;
    parameters.distinguished_name.push(DnType::CommonName, name);
    parameters.serial_number = Some(1.into());
    Ok(parameters)
}

impl Authority {
    pub fn generate() -> Result<Self> {
        let mut parameters = build_parameters("authority.test")?;
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        Ok(Self(CertifiedIssuer::self_signed(
            parameters,
            KeyPair::generate_for(&PKCS_ED25519)?,
        )?))
    }

    pub fn issue_credentials(
        &self,
        name: &str,
        purpose: ExtendedKeyUsagePurpose,
    ) -> Result<Credentials> {
        let mut parameters = build_parameters(name)?;
        parameters.extended_key_usages = vec![purpose];
        let key = KeyPair::generate_for(&PKCS_ED25519)?;
        Ok(Credentials {
            authorities: vec![self.0.der().clone()],
            certificates: vec![parameters.signed_by(&key, &self.0)?.into()],
            private_key: key.into(),
            revocation_lists: Vec::new(),
        })
    }
}
