//! Trenza against other QUIC implementations, in both roles, on loopback sockets through emulated
//! links. `RUST_LOG` selects the log output.

mod aioquic_tests;
mod echo;
mod noq_peer;
mod noq_tests;
mod quinn_tests;
mod testbed;
