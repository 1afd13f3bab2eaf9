//! Which streams of one owner share a budget.

use std::sync::Arc;
use std::time::Duration;

use trenza_proto::resumable::{
    Admission, Budget, Expiry, Hedging, MAX_DATAGRAM_LENGTH, SessionLimits, SessionTable, Stream,
    StreamKind,
};
use trenza_proto::{Class, Instant};

use crate::application::Traffic;
use crate::network::{ACCEPTOR, CLIENT, Network};
use crate::sessions::{build_attach, get_id};
use crate::testbed::{OWNER, Testbed};

const DATAGRAMS: StreamKind = StreamKind::Datagrams(Expiry {
    deadline: Duration::from_secs(3),
    max_extension: Duration::ZERO,
});

#[test]
fn only_streams_of_one_class_and_kind_share_a_budget() {
    let mut table = SessionTable::new(SessionLimits::default());
    (table.issue_session(Instant::ZERO, OWNER, 0, None, get_id(0, 0).session)).unwrap();
    let mut budgets = Vec::new();
    for class in Class::ALL {
        for kind in [StreamKind::Bytes, DATAGRAMS, StreamKind::Bytes, DATAGRAMS] {
            let attach = build_attach(get_id(0, budgets.len() as u64), kind);
            let result = table.admit_attachment(Instant::ZERO, OWNER, class, &attach, |each| each);
            let Ok(Admission::New(budget)) = result else {
                panic!("{result:?}");
            };
            budgets.push(((class, kind), Arc::clone(budget)));
        }
    }
    for (key, budget) in &budgets {
        for (other_key, other) in &budgets {
            assert_eq!(Arc::ptr_eq(budget, other), key == other_key);
        }
    }
}

#[test]
fn writers_of_all_owners_wait_at_the_total_limit() {
    let mut limits = SessionLimits::default();
    limits.total_send_bytes = 0;
    let traffic = [100, 5_000_000].map(|message_length| Traffic {
        start: Network::new(0).now,
        interval: Duration::from_secs(1),
        message_length,
        message_count: 1,
        content_seed: 0,
    });
    let [free_age, limited_age] = [SessionLimits::default(), limits].map(|limits| {
        let mut testbed = Testbed::new(Network::new(0), StreamKind::Bytes, Hedging::Off, traffic);
        let session = testbed.applications[CLIENT][0].stream.id().session;
        testbed.table = SessionTable::new(limits);
        (testbed
            .table
            .issue_session(testbed.network.now, OWNER, 0, None, session))
        .unwrap();
        testbed.run_for(Duration::from_secs(60));
        assert!(testbed.stores[CLIENT].has_clean_end);
        testbed.stores[CLIENT].worst_age
    });
    assert!(limited_age > 2 * free_age, "{limited_age:?}, {free_age:?}");
}

#[test]
fn a_stream_buffers_a_datagram_although_another_has_exhausted_their_budget() {
    let (attach, budget) = (
        build_attach(get_id(0, 0), DATAGRAMS),
        Arc::<Budget>::default(),
    );
    let [mut blocked, mut other] =
        [(); 2].map(|()| Stream::<()>::accept(Instant::ZERO, &attach, Arc::clone(&budget)));
    while blocked.take_dropped_count() == 0 {
        blocked.send_datagram(Instant::ZERO, &[0; 1000]).unwrap();
    }
    for expected_dropped_count in [0, 1] {
        (other.send_datagram(Instant::ZERO, &[0; MAX_DATAGRAM_LENGTH])).unwrap();
        assert_eq!(other.take_dropped_count(), expected_dropped_count);
    }
}

#[test]
fn a_stream_with_a_grown_window_continues_after_others_have_exhausted_their_budget() {
    let (network, budget) = (Network::new(0), Arc::<Budget>::default());
    let (now, kind, hedging) = (network.now, StreamKind::Bytes, Hedging::Off);
    let traffic = [500_000, 100].map(|message_length| Traffic {
        start: now,
        interval: Duration::from_secs(1),
        message_length,
        message_count: 10,
        content_seed: 0,
    });
    let mut testbed = Testbed::new(network, kind, hedging, traffic);
    let stream = &mut testbed.applications[CLIENT][0].stream;
    *stream = Stream::open(
        now,
        stream.id(),
        kind,
        hedging,
        Default::default(),
        Arc::clone(&budget),
    );
    testbed.run_for(Duration::from_secs(3));
    let attach = build_attach(get_id(0, 0), kind);
    let _blocked = [(); 270].map(|()| {
        let mut stream = Box::new(Stream::<()>::accept(now, &attach, Arc::clone(&budget)));
        assert_eq!(stream.write(now, &[0; 32 << 10]), Ok(32 << 10));
        stream
    });
    testbed.run_for(Duration::from_secs(9));
    let store = &testbed.stores[ACCEPTOR];
    assert!(
        store.has_clean_end && store.worst_age < Duration::from_secs(1),
        "{:?}",
        store.worst_age
    );
}
