# Handshakes and session resumption

## Problem

When a node fails, 800 vehicles open 75 connections each on the other two, days after their last handshake. The server's
share of TLS is 250 µs for a full handshake and 70 to 90 µs for a resumed one
(`cargo bench -p trenza-proto --bench cryptography`, shared AMD EPYC virtual machine). rustls's defaults allow little of
that gain: its ticket keys are private to a process, and its client keeps 8 tickets. It also takes the peer's
certificate from the ticket without verifying it again, so a revoked vehicle could go on resuming for ever.

## Decisions

- **Ticket keys** derive from a shared secret and the number of the hour, so nodes rotate without coordination. Whoever
  has the secret can forge tickets, so it needs the protection of a private key. Recorded traffic stays safe, because
  every resumption has its own X25519 exchange.
- **The server verifies the chain in the ticket**, and ignores the ticket on failure; the full handshake that follows
  gives the proper alert. The result is kept for the current second, so a vehicle's 75 resumptions cost one verification.
  Rejected: mixing the revocation list into the ticket key. It is simpler, but each new list would void the fleet's
  tickets. The first version found the chain by parsing rustls's private session encoding, which a library user's newer
  rustls may change. `set_resumption_data` would be the public way, but rustls's QUIC connections lack it. The session
  now reads `peer_certificates` after the ClientHello, and if that chain fails, replays the ClientHello into a new
  connection that ignores tickets. Nothing has been sent by then.
- **The client** keeps 96 tickets, and gets two from each handshake. It cannot see a ticket's chain, so it notes the
  earliest expiry among the gateway certificates that it has verified, and drops all tickets then.

## Wrong guesses

| Guess | What happened |
| --- | --- |
| Listing X25519MLKEM768 last costs nothing | rustls sent its key share too: a 1,435-byte ClientHello, in two datagrams. Removed, so there is no post-quantum key exchange |
| The server follows our order of groups | It ranks P-384 above X25519, and answered every ClientHello with a HelloRetryRequest. Removed |
| rcgen generates P-256 by default | P-384: the server's share of a full handshake was 530 to 800 µs, and a certificate 447 bytes instead of 388 |
| A seeded simulation replays with any certificates | ECDSA signatures vary in length, and the certificate selects the worker. One test failed in 5 of 16 runs with one seed. Simulations use `Authority::from_seed` |
