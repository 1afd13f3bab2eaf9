//! The states of services and feeds that this process has measured, or has heard from connectors.
//!
//! Invariant: a state exists only while its [`Publisher`] does, so no claim outlives its
//! measurement. A subscriber gets the latest state of each subject, and never a queue of old ones.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::hash::Hash;
use std::net::SocketAddr;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use tokio::sync::Notify;
use trenza_wire::control::{ServiceState, Subject};

/// Where a state was measured.
#[derive(Clone, Copy, PartialEq)]
pub enum StateSource {
    Local,
    Connector(SocketAddr),
}

/// Several values for each key, by the ID of their owner. A later owner has a greater ID.
type MultiMap<Key, Value> = Mutex<HashMap<Key, BTreeMap<u64, Value>>>;

#[derive(Default)]
pub struct StateTable {
    next_id: AtomicU64,
    states: MultiMap<Subject, (StateSource, ServiceState)>,
    subscribers: MultiMap<Topic, Arc<Changes>>,
}

/// What a [`Subscriber`] can follow.
#[derive(Clone, Eq, Hash, PartialEq)]
pub enum Topic {
    Subject(Subject),
    /// Every subject with this value of [`Subject::vehicle`].
    Vehicle(Option<String>),
}

#[derive(Default)]
struct Changes {
    subjects: Mutex<HashSet<Subject>>,
    notify: Notify,
}

impl StateTable {
    pub fn create_publisher(self: &Arc<Self>, source: StateSource) -> Publisher {
        Publisher {
            table: Arc::clone(self),
            id: self.next_id.fetch_add(1, Relaxed),
            source,
            states: HashMap::new(),
        }
    }

    pub fn create_subscriber(self: &Arc<Self>) -> Subscriber {
        Subscriber {
            table: Arc::clone(self),
            id: self.next_id.fetch_add(1, Relaxed),
            keys: HashSet::new(),
            changes: Arc::default(),
        }
    }

    /// A feed has the worst state of its flows, wherever they are. A service has the state of its
    /// latest configuration at `destination`, which is where new connections go.
    pub fn get_state(
        &self,
        subject: &Subject,
        destination: Option<StateSource>,
    ) -> Option<ServiceState> {
        let states = self.states.lock().unwrap();
        let mut entries = states.get(subject)?.values();
        let entry = match subject.vehicle {
            Some(_) => entries.min_by_key(|(_, state)| *state),
            None => entries.rfind(|(source, _)| Some(*source) == destination),
        };
        entry.map(|(_, state)| *state)
    }

    /// Whether new connections to `service` may go to `source`, whose latest probe gave `probe_result`.
    /// While one instance diverts connections, they stay there until another is known to accept them.
    pub fn is_eligible(
        &self,
        service: &str,
        source: StateSource,
        probe_result: Option<bool>,
    ) -> bool {
        let sources = self.list_diverting_sources(service);
        sources.is_empty() || probe_result.unwrap_or(sources.contains(&source))
    }

    pub(super) fn list_service_subjects(&self) -> HashSet<Subject> {
        let states = self.states.lock().unwrap();
        (states
            .keys()
            .filter(|subject| subject.vehicle.is_none())
            .cloned())
        .collect()
    }

    pub(super) fn list_diverting_sources(&self, service: &str) -> Vec<StateSource> {
        let states = self.states.lock().unwrap();
        let entries = states
            .get(&Subject::new(service, None))
            .into_iter()
            .flat_map(BTreeMap::values);
        Vec::from_iter(
            entries.filter_map(|(source, state)| state.diverts_connections().then_some(*source)),
        )
    }

    fn notify_subscribers(&self, subject: &Subject) {
        let subscribers = self.subscribers.lock().unwrap();
        let groups = [
            Topic::Vehicle(subject.vehicle.clone()),
            Topic::Subject(subject.clone()),
        ]
        .map(|key| subscribers.get(&key));
        for changes in groups.into_iter().flatten().flat_map(BTreeMap::values) {
            changes.subjects.lock().unwrap().insert(subject.clone());
            changes.notify.notify_one();
        }
    }
}

/// Dropping it withdraws its states.
pub struct Publisher {
    table: Arc<StateTable>,
    id: u64,
    source: StateSource,
    states: HashMap<Subject, ServiceState>,
}

impl Publisher {
    pub fn set_state(&mut self, subject: &Subject, state: Option<ServiceState>) {
        if self.states.get(subject) == state.as_ref() {
            return;
        }
        if let Some(state) = state {
            self.states.insert(subject.clone(), state);
            let mut states = self.table.states.lock().unwrap();
            (states.entry(subject.clone()).or_default()).insert(self.id, (self.source, state));
        } else {
            self.states.remove(subject);
            remove_entry(&self.table.states, subject, self.id);
        }
        self.table.notify_subscribers(subject);
    }
}

impl Drop for Publisher {
    fn drop(&mut self) {
        for subject in self.states.keys() {
            remove_entry(&self.table.states, subject, self.id);
            self.table.notify_subscribers(subject);
        }
    }
}

pub struct Subscriber {
    table: Arc<StateTable>,
    id: u64,
    keys: HashSet<Topic>,
    changes: Arc<Changes>,
}

impl Subscriber {
    pub fn add_topic(&mut self, topic: Topic) {
        self.keys.insert(topic.clone());
        let mut subscribers = self.table.subscribers.lock().unwrap();
        (subscribers.entry(topic).or_default()).insert(self.id, Arc::clone(&self.changes));
    }

    pub(super) fn remove_topic(&mut self, topic: &Topic) {
        self.keys.remove(topic);
        remove_entry(&self.table.subscribers, topic, self.id);
    }

    /// Returns the subjects whose states may have changed since the previous call. Cancel-safe.
    pub async fn wait_for_changes(&self) -> HashSet<Subject> {
        self.changes.notify.notified().await;
        std::mem::take(&mut self.changes.subjects.lock().unwrap())
    }
}

impl Drop for Subscriber {
    fn drop(&mut self) {
        for key in &self.keys {
            remove_entry(&self.table.subscribers, key, self.id);
        }
    }
}

fn remove_entry<Key: Eq + Hash, Value>(map: &MultiMap<Key, Value>, key: &Key, id: u64) {
    let mut map = map.lock().unwrap();
    if let Some(entries) = map.get_mut(key) {
        entries.remove(&id);
        if entries.is_empty() {
            map.remove(key);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use rand::{Rng, SeedableRng};
    use strum::VariantArray;

    use super::*;

    #[test]
    fn a_service_has_the_state_of_its_latest_configuration_at_the_destination() {
        let (table, subject) = (Arc::<StateTable>::default(), Subject::new("a", None));
        let connector = StateSource::Connector(([127, 0, 0, 1], 1).into());
        let entries = [
            (StateSource::Local, ServiceState::Unhealthy),
            (StateSource::Local, ServiceState::Unverified),
            (connector, ServiceState::Overloaded),
        ];
        let _publishers = entries.map(|(source, state)| {
            let mut publisher = table.create_publisher(source);
            publisher.set_state(&subject, Some(state));
            publisher
        });
        for (source, state) in &entries[1..] {
            assert_eq!(table.get_state(&subject, Some(*source)), Some(*state));
        }
        assert_eq!(table.get_state(&subject, None), None);
    }

    #[test]
    fn a_subscriber_follows_the_worst_state_of_the_live_flows() {
        for seed in 0..100 {
            let mut rng = rand::rngs::StdRng::seed_from_u64(seed);
            let (table, subject) = (Arc::<StateTable>::default(), Subject::new("a", Some("b")));
            let mut subscriber = table.create_subscriber();
            subscriber.add_topic(match seed % 2 {
                0 => Topic::Subject(subject.clone()),
                _ => Topic::Vehicle(subject.vehicle.clone()),
            });
            let create_flow = || (table.create_publisher(StateSource::Local), None);
            let (mut flows, mut known_state) = ([(); 3].map(|()| create_flow()), None);
            for _ in 0..100 {
                let flow = &mut flows[rng.next_u32() as usize % 3];
                match rng.next_u32() as usize % 9 {
                    8 => *flow = create_flow(),
                    index => {
                        flow.1 = ServiceState::VARIANTS.get(index).copied();
                        flow.0.set_state(&subject, flow.1);
                    }
                }
                let changes = subscriber.wait_for_changes().now_or_never();
                if changes.is_some_and(|subjects| subjects.contains(&subject)) {
                    known_state = table.get_state(&subject, None);
                }
                let expected = flows.iter().filter_map(|flow| flow.1).min();
                assert_eq!(known_state, expected, "seed {seed}");
            }
            drop((flows, subscriber));
            assert!(table.states.lock().unwrap().is_empty());
            assert!(table.subscribers.lock().unwrap().is_empty());
        }
    }
}
