//! A connection's streams by ID.

use std::collections::BTreeMap;

use super::table::Stream;
use crate::StreamId;

/// Most connections use one stream at a time, which is found without a tree node's cache miss.
#[derive(Debug, Default)]
pub(super) struct StreamMap {
    newest: Option<(StreamId, Box<Stream>)>,
    /// A tree, since the peer chooses the keys.
    others: BTreeMap<StreamId, Box<Stream>>,
}

impl StreamMap {
    pub fn len(&self) -> usize {
        self.others.len() + usize::from(self.newest.is_some())
    }

    pub fn newest(&self) -> Option<&Stream> {
        self.newest.as_ref().map(|(_, stream)| &**stream)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&StreamId, &Stream)> {
        let newest = self.newest.iter().map(|(id, stream)| (id, stream));
        self.others
            .iter()
            .chain(newest)
            .map(|(id, stream)| (id, &**stream))
    }

    pub fn get(&self, id: &StreamId) -> Option<&Stream> {
        match &self.newest {
            Some((newest_id, stream)) if newest_id == id => Some(stream),
            _ => self.others.get(id).map(Box::as_ref),
        }
    }

    pub fn get_mut(&mut self, id: &StreamId) -> Option<&mut Stream> {
        match &mut self.newest {
            Some((newest_id, stream)) if newest_id == id => Some(stream),
            _ => self.others.get_mut(id).map(Box::as_mut),
        }
    }

    /// `id` must be absent.
    pub fn insert(&mut self, id: StreamId, stream: Stream) {
        self.others
            .extend(self.newest.replace((id, Box::new(stream))));
    }

    pub fn remove(&mut self, id: &StreamId) {
        if self
            .newest
            .take_if(|(newest_id, _)| newest_id == id)
            .is_none()
        {
            self.others.remove(id);
        }
    }
}
