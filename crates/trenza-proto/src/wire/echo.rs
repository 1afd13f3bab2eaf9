//! Echo requests and replies, which need no connection.

/// A short header, and the start of a connection ID that QUIC-LB marks as unroutable.
pub(crate) const ECHO_PREFIX: &[u8; 13] = b"\x40\xfftrenza echo";

/// A datagram of 22 bytes that a gateway answers without state. Other QUIC stacks ignore it.
pub fn build_echo_request(nonce: &[u8; 8]) -> Vec<u8> {
    [ECHO_PREFIX, &nonce[..], &[0]].concat()
}

/// The answer to the request with `nonce`. It lacks the request's last byte, so it neither amplifies nor loops.
pub fn build_echo_reply(nonce: &[u8; 8]) -> Vec<u8> {
    [ECHO_PREFIX, &nonce[..]].concat()
}
