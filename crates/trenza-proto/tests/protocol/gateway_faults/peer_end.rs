//! Gateways that report the end of the accepting process, as they also do behind a rejecting filter.

use std::panic::{AssertUnwindSafe, catch_unwind};

use trenza_proto::Class;
use trenza_proto::resumable::PipeError;

use super::choice::start_refused_stream;
use super::{Fault, SECOND, apply_fault, assert_stalls};
use crate::feed::get_recovery_bound;
use crate::network::{Setup, build_link, milliseconds};
use crate::standby::build_cluster;

#[test]
fn a_stream_outlasts_reports_of_its_peers_end_if_the_last_gateway_reaches_the_peer() {
    for class in [Class::Realtime, Class::Standard] {
        for (node_count, rtt_ms) in [(2, 30), (3, 30), (5, 30), (3, 650)] {
            let setup = Setup::new([build_link(10_000, rtt_ms, 0.0)], node_count, 1);
            let mut testbed = start_refused_stream(setup, class, node_count - 1);
            testbed.pipes.refusal = PipeError::PeerGone;
            testbed.run_for(15 * SECOND);
            testbed.reset_measurements();
            testbed.run_for(120 * SECOND);
            assert_stalls(1, get_recovery_bound(rtt_ms), |_| testbed.flows);
        }
    }
}

#[test]
fn a_stream_fails_promptly_if_every_live_gateway_reports_its_peers_end() {
    for (node_count, live_count, bound_ms) in [
        (1, 1, 300),
        (2, 2, 300),
        (3, 3, 800),
        (3, 2, 2000),
        (24, 24, 2000),
    ] {
        let setup = build_cluster(node_count);
        let mut testbed = start_refused_stream(setup, Class::Realtime, node_count);
        testbed.pipes.refusal = PipeError::PeerGone;
        for node in live_count..node_count.into() {
            apply_fault(&mut testbed, node, Fault::Crash);
        }
        let result = catch_unwind(AssertUnwindSafe(|| testbed.run_for(milliseconds(bound_ms))));
        let panic = result.expect_err(&format!("{live_count} of {node_count} gateways"));
        assert!(panic.downcast::<String>().unwrap().contains("PeerGone"));
    }
}
