//! Gateways that report the end of the accepting process.

use std::panic::{AssertUnwindSafe, catch_unwind};

use trenza_proto::Class;
use trenza_proto::resumable::PipeError;

use super::choice::start_refused_stream;
use super::{Fault, apply_fault};
use crate::network::milliseconds;
use crate::standby::build_cluster;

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
