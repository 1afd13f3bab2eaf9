//! Which certificates a client's certificate may have replaced.
//!
//! A crashed process that restarts with another certificate must end its old connections. A second live process
//! with the same name and its own certificate must not end those of the first, which may have no coverage.

use std::collections::HashMap;
use std::sync::Arc;

use rustls::pki_types::{CertificateDer, UnixTime};

use crate::PeerIdentity;
use crate::installation::get_installation_tag;

/// By certificate, for each one that a client has presented and that has not expired.
#[derive(Default)]
pub(super) struct Predecessors(HashMap<CertificateDer<'static>, History>);

struct History {
    not_after: UnixTime,
    /// The certificates of the connections that the first process to present this one already had.
    replaced: Vec<CertificateDer<'static>>,
}

impl Predecessors {
    /// Records the identities `presented`. Returns those of `processes` that one of them may have replaced, each
    /// with the presenting process.
    pub fn find_replaced_peers(
        &mut self,
        now: UnixTime,
        processes: &[(Arc<PeerIdentity>, Option<u64>)],
        presented: &[(Arc<PeerIdentity>, u64)],
    ) -> Vec<(Arc<PeerIdentity>, u64)> {
        self.0.retain(|_, history| now <= history.not_after);
        let mut by_name = HashMap::<_, Vec<_>>::new();
        for entry in processes.iter().filter(|(peer, _)| !peer.name().is_empty()) {
            by_name.entry(entry.0.name()).or_default().push(entry);
        }
        let mut replaced_peers = Vec::new();
        for (new, instance) in presented {
            let Some(certificate) = new.certificates.first() else {
                continue;
            };
            let others = (by_name.get(new.name()).into_iter().flatten())
                .filter(|(peer, _)| peer.certificates[0] != *certificate);
            let is_first_use = !self.0.contains_key(certificate);
            let history = self.0.entry(certificate.clone()).or_insert_with(|| {
                let own = (others.clone()).filter(|(_, process)| *process == Some(*instance));
                History {
                    not_after: new.not_after,
                    replaced: own.map(|(peer, _)| peer.certificates[0].clone()).collect(),
                }
            });
            // Without tags, this looks like a renewal of the files while the process was down.
            let may_replace_any = is_first_use && history.replaced.is_empty();
            let replaced = others.filter(|(peer, process)| {
                let tags =
                    get_installation_tag(*instance).zip(process.and_then(get_installation_tag));
                history.replaced.contains(&peer.certificates[0])
                    || match tags {
                        Some((new_tag, tag)) => new_tag == tag,
                        None => may_replace_any && peer.find_not_before() <= new.find_not_before(),
                    }
            });
            replaced_peers.extend(replaced.map(|(peer, _)| (peer.clone(), *instance)));
        }
        replaced_peers
    }
}
