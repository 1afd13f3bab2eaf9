//! A connection's streams by ID.

use std::collections::BTreeMap;

use smallvec::SmallVec;

use super::table::Stream;
use crate::StreamId;

/// A control stream, and the streams of two frames or files.
const RECENT_COUNT: usize = 3;

/// Most connections use few streams at a time, which are found without a tree node's cache miss.
#[derive(Debug, Default)]
pub(super) struct StreamMap {
    /// Full unless `others` is empty.
    recent: SmallVec<[(StreamId, Box<Stream>); RECENT_COUNT]>,
    /// A tree, since the peer chooses the keys.
    others: BTreeMap<StreamId, Box<Stream>>,
}

impl StreamMap {
    pub fn len(&self) -> usize {
        self.others.len() + self.recent.len()
    }

    pub fn iter_recent(&self) -> impl Iterator<Item = &Stream> {
        self.recent.iter().map(|(_, stream)| &**stream)
    }

    /// In no particular order.
    pub fn iter(&self) -> impl Iterator<Item = (&StreamId, &Stream)> {
        let recent = self.recent.iter().map(|(id, stream)| (id, stream));
        self.others
            .iter()
            .chain(recent)
            .map(|(id, stream)| (id, &**stream))
    }

    pub fn get(&self, id: &StreamId) -> Option<&Stream> {
        match self.find_recent(id) {
            Some(index) => Some(&self.recent[index].1),
            None => self.others.get(id).map(Box::as_ref),
        }
    }

    pub fn get_mut(&mut self, id: &StreamId) -> Option<&mut Stream> {
        match self.find_recent(id) {
            Some(index) => Some(&mut self.recent[index].1),
            None => self.others.get_mut(id).map(Box::as_mut),
        }
    }

    /// `id` must be absent.
    pub fn insert(&mut self, id: StreamId, stream: Stream) {
        if self.recent.len() == RECENT_COUNT {
            self.others.extend([self.recent.remove(0)]);
        }
        self.recent.push((id, Box::new(stream)));
    }

    pub fn remove(&mut self, id: &StreamId) {
        if let Some(index) = self.find_recent(id) {
            self.recent.remove(index);
            self.recent.insert_many(0, self.others.pop_last());
        } else {
            self.others.remove(id);
        }
        if self.others.is_empty() {
            // Frees the root node, which each query would load.
            self.others.clear();
        }
    }

    fn find_recent(&self, id: &StreamId) -> Option<usize> {
        self.recent.iter().position(|(other, _)| other == id)
    }
}
