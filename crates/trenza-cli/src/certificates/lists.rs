//! Revocation lists on a stream from a gateway to an agent or a connector.
//!
//! The gateway sends a string of PEM at once, which may be empty, and another whenever it has a list that the
//! peer lacks. The receiver verifies the signatures, so a gateway can revoke nothing itself.

use std::collections::HashSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use sha2::{Digest, Sha256};
use tokio::sync::{mpsc, watch};
use tokio::time::timeout;
use trenza::{Class, Connection, Endpoint};
use trenza_proto::tls::RevocationBundle;
use trenza_wire::connector::GatewayRequest;
use trenza_wire::protocol::{Stream, encode_message, read_message};

/// Holds the revocation of 200,000 certificates.
const MAX_UPDATE_LENGTH: u32 = 16 << 20;
/// An update yields to feeds for this long. After that, no working link may carry `standard` traffic.
const ESCALATION_DELAY: Duration = Duration::from_secs(10);

/// The lists that a gateway distributes. `None` if it has no certificate server.
pub type ListSource = Option<watch::Receiver<Arc<RevocationBundle>>>;

/// Passes received lists to an endpoint, on a thread where their signatures delay no packet.
#[derive(Clone)]
pub struct ListInbox(mpsc::Sender<String>);

impl ListInbox {
    /// Also returns the function that starts the delivery, since an endpoint's handlers exist before it does.
    pub fn new() -> (Self, impl FnOnce(Endpoint)) {
        let (sender, mut receiver) = mpsc::channel::<String>(1);
        let start_delivery = |endpoint: Endpoint| {
            tokio::spawn(async move {
                while let Some(text) = receiver.recv().await {
                    let endpoint = endpoint.clone();
                    let add = move || {
                        RevocationBundle::from_pem(text.as_bytes())
                            .map(|bundle| endpoint.add_revocations(&bundle))
                    };
                    if let Ok(Err(error)) = tokio::task::spawn_blocking(add).await {
                        tracing::warn!(%error, "a gateway has sent malformed revocation lists");
                    }
                }
            });
        };
        (Self(sender), start_delivery)
    }

    pub(super) async fn receive_update(&self, stream: &mut Stream) -> Result<()> {
        let text: String = read_message(&mut stream.receive, MAX_UPDATE_LENGTH).await?;
        if !text.is_empty() {
            self.0.send(text).await?;
        }
        Ok(())
    }
}

/// Names a list in a request.
pub(super) fn compute_digest(list: &impl AsRef<[u8]>) -> String {
    hex::encode(&Sha256::digest(list)[..8])
}

/// Takes a gateway's updates until the stream ends.
pub async fn receive_lists(inbox: &ListInbox, mut stream: Stream) -> Result<Infallible> {
    stream.send.mark_idle();
    loop {
        inbox.receive_update(&mut stream).await?;
    }
}

/// Sends each list of `source` whose digest is not among those `known`. `urgent_class` is carried by some link.
pub(super) async fn send_lists(
    mut source: watch::Receiver<Arc<RevocationBundle>>,
    mut known: HashSet<String>,
    urgent_class: Class,
    mut stream: Stream,
) -> Result<Infallible> {
    stream.send.mark_idle();
    loop {
        let update = {
            let bundle = Arc::clone(&source.borrow_and_update());
            let digests = Vec::from_iter(bundle.lists.iter().map(compute_digest));
            let new = bundle
                .lists
                .iter()
                .zip(&digests)
                .filter(|(_, digest)| !known.contains(*digest));
            let lists = Vec::from_iter(new.map(|(list, _)| list.clone()));
            known = HashSet::from_iter(digests);
            match lists.is_empty() {
                true => String::new(),
                false => RevocationBundle {
                    intermediates: bundle.intermediates.clone(),
                    lists,
                }
                .to_pem(),
            }
        };
        let message = encode_message(&{ update })?;
        let (send, mut remaining) = (&mut stream.send, &message[..]);
        for (class, duration) in [
            (urgent_class.max(Class::Standard), ESCALATION_DELAY),
            (urgent_class, Duration::MAX),
        ] {
            send.set_class(class);
            let deliver = async {
                while !remaining.is_empty() {
                    remaining = &remaining[send.write(remaining).await?..];
                }
                send.acknowledged(send.written_offset()).await
            };
            // Boxed so that the task of an idle stream keeps no room for a timer.
            if let Ok(result) = Box::pin(timeout(duration, deliver)).await {
                result?;
                break;
            }
        }
        drop(message);
        tokio::select! {
            result = source.changed() => result?,
            result = send.finished() => break Err(result.map_or_else(Into::into, |()| anyhow::anyhow!("the stream has ended"))),
        }
    }
}

/// Fails at once if `source` is `None`.
pub async fn send_lists_to_connector(
    source: ListSource,
    connection: &Connection,
) -> Result<Infallible> {
    let source = source.ok_or_else(|| anyhow::anyhow!("certificate_server is not set"))?;
    let stream = Stream::open(connection, &GatewayRequest::Revocations).await?;
    send_lists(source, HashSet::new(), Class::Realtime, stream).await
}
