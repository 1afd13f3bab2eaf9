//! `trenza store`: the operator's commands for a directory store (docs/uploads.md).

use std::fs::Metadata;
use std::io::{ErrorKind, Write, stderr, stdout};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result, bail};
use tokio::sync::watch;
use trenza::CredentialSource;
use trenza_linux::trusted_path::{OFlags, SEARCH_FLAGS, open_path};
use trenza_upload::{Adoption, StoreClaim, StoreId, ensure_store_support, query_peers};

use crate::config::{Config, ConfigArgument, GatewayConfig, StoreLocation};

#[derive(clap::Subcommand)]
pub enum StoreCommand {
    /// Make the directory at upload_store a new store.
    Init(ConfigArgument),
    /// Make a moved or restored copy the store, once it is complete. One call serves all nodes that share it.
    Adopt {
        #[command(flatten)]
        argument: ConfigArgument,
        /// Make it a store of this node alone, unrelated to its original and to other copies.
        #[arg(long)]
        separate: bool,
    },
}

pub async fn run(command: &StoreCommand) -> Result<()> {
    let (StoreCommand::Init(argument) | StoreCommand::Adopt { argument, .. }) = command;
    let (config, file) = (
        GatewayConfig::load(&argument.config)?,
        argument.config.display(),
    );
    let path = match &config.upload_store {
        Some(location @ StoreLocation::Directory(path)) => {
            ensure_store_support(location).map(|()| path)?
        }
        Some(StoreLocation::S3 { .. }) => {
            bail!("{file}: key upload_store is on S3, which needs neither init nor adopt")
        }
        None => bail!("{file}: key upload_store is not set"),
    };
    let owner = find_owner(&config, path)?;
    let mut addresses = config.list_peers();
    let adoption = Adoption {
        path,
        state_directory: &config.state_directory,
        owner,
        peer_claims: exchange_claims(&config, &mut addresses, None).await?,
    };
    let store = match command {
        StoreCommand::Init(_) => adoption.initialize_store(),
        StoreCommand::Adopt { separate, .. } => adoption.adopt_store(*separate),
    };
    let path = path.display();
    let store = store.with_context(|| format!("upload_store {path}"))?;
    exchange_claims(&config, &mut addresses, Some(&store)).await?;
    let (id, epoch) = (store.id, store.epoch);
    Ok(writeln!(stdout(), "{path} is store {id}, epoch {epoch}")?)
}

/// Returns the metadata of a file of the gateway's user.
fn find_owner(config: &GatewayConfig, store_path: &Path) -> Result<Metadata> {
    let read_metadata = |key: &str, path: &Path, flags| match open_path(path, flags) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        file => (file.and_then(|file| file.metadata()).map(Some))
            .with_context(|| format!("{key} {}", path.display())),
    };
    // The state directory may not exist before the gateway's first start.
    let state = read_metadata("state_directory", &config.state_directory, SEARCH_FLAGS)?;
    let store = read_metadata("upload_store", store_path, SEARCH_FLAGS)?;
    let key_path = &config.tls.private_key;
    match state.or(store.filter(|store| store.uid() != 0)) {
        Some(metadata) => Ok(metadata),
        None => read_metadata("tls.private_key", key_path, OFlags::NONBLOCK)?
            .with_context(|| format!("tls.private_key {} does not exist", key_path.display())),
    }
}

/// Returns the claims of the nodes at `addresses`. Warns of each that does not answer, and removes it.
async fn exchange_claims(
    config: &GatewayConfig,
    addresses: &mut Vec<String>,
    adopted_store: Option<&StoreId>,
) -> Result<Vec<StoreClaim>> {
    let mut peer_claims = Vec::new();
    if addresses.is_empty() {
        return Ok(peer_claims);
    }
    let files = config.tls.to_credential_files();
    let (_publisher, receiver) = watch::channel(files.load_with_state(&config.state_directory)?);
    let credentials = CredentialSource::Channel(receiver);
    for (address, answer) in
        query_peers(std::mem::take(addresses), &credentials, adopted_store).await
    {
        match answer {
            Ok(claims) => {
                peer_claims.extend(claims);
                addresses.push(address);
            }
            Err(error) => writeln!(
                stderr(),
                "warning: node {address} was not reached ({error:#}); make sure that its \
                 upload_store is this directory"
            )?,
        }
    }
    Ok(peer_claims)
}
