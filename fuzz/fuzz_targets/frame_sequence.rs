//! After a handshake, no sequence of frames, faults and application calls causes a panic, a busy
//! loop, amplification or harm to another connection.

#![no_main]
#![expect(
    dead_code,
    unused_imports,
    reason = "the modules also serve the protocol tests"
)]

#[path = "../../crates/trenza-proto/tests/protocol/network.rs"]
mod network;
#[path = "../../crates/trenza-proto/tests/protocol/scripted/mod.rs"]
mod scripted;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| scripted::sequence::run_sequence(bytes));
