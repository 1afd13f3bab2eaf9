//! A connection's streams by ID.

use std::collections::BTreeMap;

use smallvec::SmallVec;

use super::table::Stream;
use crate::StreamId;
use crate::prefetch::prefetch_value;

/// A control stream, and the streams of two frames or files.
const RECENT_COUNT: usize = 3;

type Slot = Option<(StreamId, Box<Stream>)>;
type Tree = BTreeMap<StreamId, Option<Box<Stream>>>;

/// Most connections use few streams at a time, which are found without a cache miss.
#[derive(Debug, Default)]
pub(super) struct StreamMap {
    /// Full unless `others` is empty.
    recent: SmallVec<[(StreamId, Box<Stream>); RECENT_COUNT]>,
    others: DirectMap,
}

/// A direct-mapped table, in which consecutive IDs do not collide. The peer chooses which IDs stay open,
/// so a collision costs a search of a tree instead of a sequence of probes.
#[derive(Debug, Default)]
struct DirectMap {
    /// Its length is zero or a power of two.
    slots: Box<[Slot]>,
    /// Every ID, with its stream unless that is in `slots`.
    /// Boxed, which keeps a connection in its size class.
    tree: Option<Box<Tree>>,
}

impl StreamMap {
    pub fn len(&self) -> usize {
        self.others.len() + self.recent.len()
    }

    /// Starts loading what `len` reads into the CPU cache.
    pub fn prefetch_length(&self) {
        self.others.tree.as_deref().map(prefetch_value);
    }

    pub fn iter_recent(&self) -> impl Iterator<Item = &Stream> {
        self.recent.iter().map(|(_, stream)| &**stream)
    }

    /// In no particular order.
    pub fn iter(&self) -> impl Iterator<Item = (&StreamId, &Stream)> {
        let recent = self.recent.iter().map(|(id, stream)| (id, &**stream));
        self.others.iter().chain(recent)
    }

    #[inline]
    pub fn get(&self, id: &StreamId) -> Option<&Stream> {
        match self.find_recent(id) {
            Some(index) => Some(&self.recent[index].1),
            None => self.others.get(*id),
        }
    }

    #[inline]
    pub fn get_mut(&mut self, id: &StreamId) -> Option<&mut Stream> {
        match self.find_recent(id) {
            Some(index) => Some(&mut self.recent[index].1),
            None => self.others.get_mut(*id),
        }
    }

    /// `id` must be absent.
    pub fn insert(&mut self, id: StreamId, stream: Stream) {
        if self.recent.len() == RECENT_COUNT {
            let (id, stream) = self.recent.remove(0);
            self.others.insert(id, stream);
        }
        self.recent.push((id, Box::new(stream)));
    }

    pub fn remove(&mut self, id: &StreamId) {
        if let Some(index) = self.find_recent(id) {
            self.recent.remove(index);
            let last_id =
                (self.others.tree.as_ref()).and_then(|tree| Some(*tree.last_key_value()?.0));
            let last = last_id.and_then(|id| Some((id, self.others.remove(id)?)));
            self.recent.insert_many(0, last);
        } else {
            self.others.remove(*id);
        }
    }

    fn find_recent(&self, id: &StreamId) -> Option<usize> {
        self.recent.iter().position(|(other, _)| other == id)
    }
}

impl DirectMap {
    fn len(&self) -> usize {
        self.tree.as_ref().map_or(0, |tree| tree.len())
    }

    /// The four types of stream start a quarter of the table apart.
    fn compute_index(&self, id: StreamId) -> usize {
        let (slot_count, stream_type) = (self.slots.len(), id.0 as usize % 4);
        (id.index() as usize).wrapping_add(stream_type * (slot_count / 4))
            & slot_count.wrapping_sub(1)
    }

    fn get_from_slot(&self, id: StreamId) -> Option<&Stream> {
        let (other, stream) = self.slots.get(self.compute_index(id))?.as_ref()?;
        (*other == id).then_some(stream)
    }

    fn get(&self, id: StreamId) -> Option<&Stream> {
        (self.get_from_slot(id)).or_else(|| self.tree.as_ref()?.get(&id)?.as_deref())
    }

    fn get_mut(&mut self, id: StreamId) -> Option<&mut Stream> {
        match self.slots.get_mut(self.compute_index(id)) {
            Some(Some((other, stream))) if *other == id => Some(stream),
            _ => self.tree.as_mut()?.get_mut(&id)?.as_deref_mut(),
        }
    }

    /// In the order of IDs.
    fn iter(&self) -> impl Iterator<Item = (&StreamId, &Stream)> {
        (self.tree.as_deref().into_iter().flatten()).filter_map(|(id, stream)| {
            Some((id, stream.as_deref().or_else(|| self.get_from_slot(*id))?))
        })
    }

    fn insert(&mut self, id: StreamId, stream: Box<Stream>) {
        if self.len() >= self.slots.len() * 3 / 4 {
            self.resize_slots((2 * self.slots.len()).max(4));
        }
        let index = self.compute_index(id);
        let collided = fill_slot(&mut self.slots[index], id, stream);
        self.tree.get_or_insert_default().insert(id, collided);
    }

    fn remove(&mut self, id: StreamId) -> Option<Box<Stream>> {
        let index = self.compute_index(id);
        let stream =
            (self.tree.as_mut()?.remove(&id)?).or_else(|| Some(self.slots[index].take()?.1));
        if self.len() == 0 {
            *self = Self::default();
        } else if self.len() < self.slots.len() / 8 {
            self.resize_slots(self.slots.len() / 2);
        }
        stream
    }

    fn resize_slots(&mut self, slot_count: usize) {
        let empty_slots = (0..slot_count).map(|_| None).collect();
        let mut tree = self.tree.take().unwrap_or_default();
        for (id, stream) in std::mem::replace(&mut self.slots, empty_slots)
            .into_iter()
            .flatten()
        {
            tree.insert(id, Some(stream));
        }
        for (id, entry) in tree.iter_mut() {
            let slot = &mut self.slots[self.compute_index(*id)];
            *entry = entry.take().and_then(|stream| fill_slot(slot, *id, stream));
        }
        self.tree = Some(tree);
    }
}

/// Returns `stream` if `slot` is occupied.
fn fill_slot(slot: &mut Slot, id: StreamId, stream: Box<Stream>) -> Option<Box<Stream>> {
    if slot.is_some() {
        return Some(stream);
    }
    *slot = Some((id, stream));
    None
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::super::receive_half::ReceiveHalf;
    use super::*;

    /// The stream's window identifies it.
    fn create_stream(id: StreamId) -> Stream {
        Stream {
            send: Default::default(),
            receive: ReceiveHalf::new(id.0),
        }
    }

    #[test]
    fn map_matches_a_set_while_ids_collide_and_its_size_changes() {
        for seed in 0..60 {
            let mut random = StdRng::seed_from_u64(seed);
            let (mut map, mut expected) = (StreamMap::default(), BTreeSet::new());
            let stride = [1, 4, 1024][seed as usize % 3];
            for step in 0..3000 {
                let id = StreamId(random.random_range(0..200) * stride);
                let insert_probability = [0.9, 0.0][step / 1000 % 2];
                if !random.random_bool(insert_probability) {
                    map.remove(&id);
                    expected.remove(&id);
                } else if expected.insert(id) {
                    map.insert(id, create_stream(id));
                }
                let id = StreamId(random.random_range(0..200) * stride);
                let window = expected.get(&id).map(|id| id.0);
                let get_window = |stream: &Stream| stream.receive.credit.window;
                assert_eq!(map.get(&id).map(get_window), window, "seed {seed}");
                assert_eq!(map.get_mut(&id).as_deref().map(get_window), window);
                assert_eq!(map.len(), expected.len());
                assert!(map.others.slots.len() <= 8 * map.len());
                let ids = map.iter().map(|(_, stream)| StreamId(get_window(stream)));
                assert!(step % 50 > 0 || BTreeSet::from_iter(ids) == expected);
            }
        }
    }

    #[test]
    fn consecutive_streams_need_no_search_of_the_tree() {
        let mut map = StreamMap::default();
        for id in (1000..1500).map(|index| StreamId(4 * index)) {
            map.insert(id, create_stream(id));
            let mut entries = map.others.tree.as_deref().into_iter().flatten();
            assert!(entries.all(|(_, stream)| stream.is_none()));
        }
    }
}
