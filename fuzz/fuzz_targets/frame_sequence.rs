//! Frames, faults and application calls after a handshake, run by the protocol tests' interpreter.

#![no_main]
#![expect(
    dead_code,
    unused_imports,
    reason = "the tests use the rest of their harness"
)]

#[path = "../../crates/trenza-proto/tests/protocol/network.rs"]
mod network;
#[path = "../../crates/trenza-proto/tests/protocol/scripted/mod.rs"]
mod scripted;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| scripted::sequence::run_sequence(bytes));
