//! What a client passes on to its next process, so that the next one dials only a few gateways.
//!
//! Invariant: an address is marked as used from its first connection until its gateway's idle timeout
//! must have ended the last one.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use crate::{Instant, Site};

/// Twice the addresses of 64 dual-stack gateways. DNS answers that keep changing add records without end.
const MAX_RECORD_COUNT: usize = 256;

/// What a client has learnt about one address of a gateway.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct GatewayRecord {
    /// The address as the client dials it.
    pub address: SocketAddr,
    /// The site that the gateway has named in its latest handshake.
    pub site: Option<Site>,
    /// Whether the gateway may still hold connections of the client.
    pub is_used: bool,
}

#[derive(Default)]
struct Entry {
    site: Option<Site>,
    last_use: Option<Instant>,
    /// The end of the use has not been seen yet.
    is_in_use: bool,
    /// An earlier process has used the address.
    is_inherited: bool,
}

#[derive(Default)]
pub(in crate::endpoint) struct History {
    entries: BTreeMap<SocketAddr, Entry>,
    has_changed: bool,
}

impl History {
    pub(in crate::endpoint) fn restore_records(
        &mut self,
        now: Instant,
        records: Vec<GatewayRecord>,
    ) {
        for record in records.into_iter().take(MAX_RECORD_COUNT) {
            let entry = Entry {
                site: record.site,
                last_use: record.is_used.then_some(now),
                is_in_use: false,
                is_inherited: record.is_used,
            };
            self.entries.insert(record.address, entry);
        }
    }

    pub(in crate::endpoint) fn list_records(&self) -> Vec<GatewayRecord> {
        let records = self.entries.iter().map(|(address, entry)| GatewayRecord {
            address: *address,
            site: entry.site.clone(),
            is_used: entry.last_use.is_some(),
        });
        Vec::from_iter(records.filter(|record| record.is_used || record.site.is_some()))
    }

    /// Whether `list_records` has changed since the previous call.
    pub(in crate::endpoint) fn take_change(&mut self) -> bool {
        std::mem::take(&mut self.has_changed)
    }

    pub(super) fn get_site(&self, address: SocketAddr) -> Option<&Site> {
        self.entries.get(&address)?.site.as_ref()
    }

    pub(super) fn set_site(&mut self, address: SocketAddr, site: Option<Site>) {
        if self.get_site(address) != site.as_ref() {
            self.entries.entry(address).or_default().site = site;
            self.has_changed = true;
        }
    }

    pub(super) fn is_inherited(&self, address: SocketAddr) -> bool {
        (self.entries.get(&address)).is_some_and(|entry| entry.is_inherited)
    }

    /// Marks the addresses `used`, and unmarks those that have been unused for `timeout`.
    pub(super) fn record_uses(&mut self, now: Instant, used: &[SocketAddr], timeout: Duration) {
        for address in used {
            self.entries.entry(*address).or_default();
        }
        self.entries.retain(|address, entry| {
            let was_marked = entry.last_use.is_some();
            if std::mem::replace(&mut entry.is_in_use, used.contains(address)) || entry.is_in_use {
                entry.last_use = Some(now);
            }
            entry.last_use.take_if(|time| now - *time > timeout);
            self.has_changed |= entry.last_use.is_some() != was_marked;
            entry.last_use.is_some() || entry.site.is_some()
        });
    }

    /// Drops the records of unused addresses that are not listed, once there are too many.
    pub(super) fn limit_records(&mut self, is_listed: impl Fn(SocketAddr) -> bool) {
        if self.entries.len() > MAX_RECORD_COUNT {
            (self.entries).retain(|address, entry| entry.last_use.is_some() || is_listed(*address));
        }
    }
}
