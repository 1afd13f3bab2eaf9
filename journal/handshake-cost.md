# CPU for each handshake

## Problem

S4 was 1.64 to 1.70 times noq's rate, against a target of 2. After a crash, 60,000 resumed connections come back as fast as the
other nodes' CPU allows. Shares of the server's time, from call graphs of `trenza-lab bench` on an 8-vCPU EPYC virtual machine:

| Part | Full, % | Resumed, % |
| --- | --- | --- |
| Verifying the chain, and the handshake's signature | 21 + 20 | under 1 |
| X25519 | 13 | 22 |
| Signing | 6 | |
| The rest of TLS, with Initial keys and tickets | 15 | 31 |
| Kernel: 3 messages sent, 5 received | 8 | 14 |
| Issuing 31 connection IDs with their reset tokens | 3 | 7 |
| Everything else, no part above 2.5 | 14 | 25 |

A packet trace showed nothing to remove: a resumed connection with three paths takes 6 packets from the client and 6 datagrams from the server.
Closing a connection and freeing it take about 1% of a full handshake.

In the four seconds after a crash, with 150 vehicles moving to a node that had 150, TLS took only 30% of the node. Page faults for the
new connections' memory took about 5%, and most of the remainder was ordinary packets.

## Options

Handshakes a second for each core, both variants at the same time:

| Change | Load | Without | With | Kept |
| --- | --- | --- | --- | --- |
| HMAC from the `hmac` and `sha2` crates, for the key schedule and our tokens | Full | 1,898, 1,899, 1,960 | 1,985, 2,001, 1,973 | yes |
| | Resumed | 3,400, 3,433, 3,496 | 3,671, 3,547, 3,760 | |

aws-lc's HKDF hashes the key's two padded blocks again for each expansion, and erases a large context each time. noq's server uses the same TLS configuration, and
shares that part of the gain. The values are unchanged, so stored keys and issued tokens stay valid.

Not built:

| Option | Share that it could save | Why not |
| --- | --- | --- |
| Remembering verified chains in full handshakes | 21% of S4 | Only because S4's 32 certificates repeat. A vehicle's further connections resume, which remembers the chain already |
| One ticket instead of two | About 3% of a resumed handshake | A lost race would use up tickets, and a full handshake costs twice as much |
| Reset tokens from AES instead of HMAC | 2.5% of a resumed one | A node that restarts into the new version could not reset its old connections |
| Resumption without X25519 | 22% of a resumed one | A stolen ticket key would open recorded traffic |
| Skipping the record keys that rustls derives and QUIC never uses | 3% of a resumed one | rustls has no switch for it |

## The cost of the primitives

`cargo bench -p trenza-proto --bench cryptography`, on one core of a shared AMD EPYC virtual machine:

| Item | Cost |
| --- | --- |
| Server's TLS time, full and resumed handshake | 250 µs and 70 to 90 µs |
| Keys of one connection | 481 bytes |
| Seal and open 1,452 bytes, one connection | 0.55 to 0.72 µs |
| The same, 90,000 connections in random order | 1.9 to 2.5 µs |
