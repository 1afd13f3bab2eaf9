//! Asks the other nodes once which stores they know. The fleet view's polls carry later changes.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use serde::Deserialize;
use tokio::time::timeout;
use tracing::info;
use trenza::{Class, ClientConfig, CredentialSource, Endpoint, LinkConfig, LinkSource, PeerRoles};
use trenza_wire::protocol::{read_message, write_message};

use super::{StoreClaim, StoreClaims, StoreId, StoreLocation};

/// A peer that is down delays a node's first receipt by this long.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const QUERY_TIMEOUT: Duration = Duration::from_secs(10);
/// The answer is the first update of the fleet view, which has the peer's whole table.
const MAX_ANSWER_LENGTH: u32 = 256 << 20;

#[derive(Deserialize)]
struct Answer {
    /// Release c840116 sends none.
    stores: Option<Vec<StoreClaim>>,
}

/// Returns a gateway's claims, and starts the query that precedes its first receipt.
pub fn start_store_query(
    location: Option<&StoreLocation>,
    addresses: Vec<String>,
    credentials: CredentialSource,
) -> Arc<StoreClaims> {
    let claims = Arc::<StoreClaims>::default();
    if addresses.is_empty() || !matches!(location, Some(StoreLocation::Directory(_))) {
        claims.end_first_query();
        return claims;
    }
    let shared_claims = Arc::clone(&claims);
    tokio::spawn(async move {
        for (address, answer) in query_peers(addresses, &credentials, None).await {
            match answer {
                Ok(peer_claims) => claims.record_answer(&address, peer_claims),
                Err(error) => {
                    let error = format!("{error:#}");
                    info!(address, error, "a node has not confirmed upload_store");
                }
            }
        }
        claims.end_first_query();
    });
    shared_claims
}

/// Each node that answers has also recorded `adopted_store`.
pub async fn query_peers(
    addresses: Vec<String>,
    credentials: &CredentialSource,
    adopted_store: Option<&StoreId>,
) -> Vec<(String, Result<Vec<StoreClaim>>)> {
    join_all(addresses.into_iter().map(async |address| {
        let answer = timeout(
            QUERY_TIMEOUT,
            query_peer(&address, credentials, adopted_store),
        )
        .await;
        (address, answer.context("no answer").flatten())
    }))
    .await
}

async fn query_peer(
    address: &str,
    credentials: &CredentialSource,
    adopted_store: Option<&StoreId>,
) -> Result<Vec<StoreClaim>> {
    let mut config = ClientConfig::new([address], "gateway", credentials.clone());
    config.roles = PeerRoles::Cluster;
    config.links = vec![LinkConfig::new("store query", LinkSource::Any)];
    config.connect_timeout = CONNECT_TIMEOUT;
    let endpoint = Endpoint::client(config)?;
    let connection = endpoint.connect(Class::Standard).await?;
    let (mut send, mut receive) = connection.open_bi().await?;
    let request =
        serde_json::json!({ "gateways": [], "selection": "none", "adopted_store": adopted_store });
    write_message(&mut send, &request).await?;
    let answer: Answer = read_message(&mut receive, MAX_ANSWER_LENGTH).await?;
    connection.close(0, "the query is complete");
    answer.stores.context("its release has no store IDs")
}
