//! What `trenza check` says about the certificate server.

use anyhow::Result;

use super::relay::fetch_bulletin;
use super::renewal::PENDING_KEY_NAME;
use crate::config::{AnyConfig, GatewayConfig, HostPort};

/// Tells of a gateway's server that does not answer, or of an agent's unfinished renewal. Neither stops traffic.
pub fn find_warning(config: &AnyConfig) -> Option<String> {
    match config {
        AnyConfig::Gateway(config) => {
            let address = config.certificate_server.as_ref()?;
            let error = query_server(config, address).err()?;
            Some(format!("key certificate_server: {address}: {error:#}"))
        }
        AnyConfig::Agent(config) => {
            (config.state_directory.join(PENDING_KEY_NAME).exists()).then(|| {
                "a renewal of the certificate has begun and not succeeded; `trenza status` says why"
                    .into()
            })
        }
        AnyConfig::Connector(_) => None,
    }
}

fn query_server(config: &GatewayConfig, address: &HostPort) -> Result<()> {
    let credentials = config
        .tls
        .to_credential_files()
        .load_with_state(&config.state_directory)?;
    let verifier = trenza::create_verifier(&credentials, &config.state_directory)?;
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    (runtime.block_on(fetch_bulletin(
        address,
        &credentials,
        verifier,
        &mut String::new(),
    )))
    .map(drop)
}
