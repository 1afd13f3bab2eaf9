# Connection ID layout and worker steering

## Problem

A connection ID has to do four things at once:

1. Let a QUIC-LB balancer find the node.
2. Let the kernel find the worker. SO_REUSEPORT's own hash uses the 4-tuple, so each new or rebound path would reach a
   random worker.
3. Find the connection and the path. With 8 path IDs and up to 4 IDs each, a table for 180,000 connections would have
   5.8 million entries, and a cache miss for every packet.
4. Show an observer nothing that links two paths of one vehicle (RFC 9000 section 9.5).

The second and fourth conflict: a socket filter cannot run AES. Also, a GSO or GRO batch is steered by its first packet,
and links are shared between a vehicle's connections, so all of them must be on one worker. But the vehicle is known only
after the handshake, when the first ID has been issued.

## Options for steering

Only the last was built; the others were rejected on paper.

| Option | Why not |
| --- | --- |
| The worker's index in clear text | Divides the fleet into as many visible groups as there are workers |
| The index XOR a secret constant, or plus a secret linear function of the ID | A constant hides nothing. A linear key follows from a few IDs of one connection, which any client gets |
| The kernel's 4-tuple hash, then a handover between threads | With W workers, (W - 1)/W of all packets cross threads |
| An eBPF map from ID to socket | Needs privileges, and is the 5.8-million-entry table again, with a system call for each change |
| One port for each worker | The port is the index in clear text |
| **A keyed hash in classic BPF** | Chosen |

Classic BPF has 32-bit addition, shifts and XOR, 16 words of memory and no loops, and attaching it needs no privileges.
HalfSipHash needs no more than that. The worker is `(hash(first 8 bytes) + last byte) mod 256 mod W`. The server chooses
the last byte so that the sum is the worker's index; without the key, that byte is uniform. A client's random first ID
spreads handshakes over the workers by the same rule.

The hash is written once, as a list of steps that Rust executes and that compiles to BPF. HalfSipHash-1-3 has a 64-bit
key and is meant for hash tables. It shows 8 bits for each ID, and breaking it would reveal only the worker.

## Layout

| Bytes | Content |
| --- | --- |
| 1 | QUIC-LB first octet: configuration 0, length 17 |
| 16 | One AES block: node (2), connection slot (3), serial number (5), path ID (3), sequence number (3) |
| 1 | Steering byte |

Sixteen bytes is QUIC-LB's single-pass case; any other length takes four AES passes. The price is 18 bytes in every
packet instead of about 9, or 3% of a packet with a 200-byte record. No ID is stored: it is encrypted again when a
frame needs it, and its reset token is an HMAC of it. The serial number keeps an old ID from naming the slot's next
connection. The reset token covers the steering byte; otherwise, changing that byte would make another worker, which does
not know the connection, give away a live token.

## Moving to the identity's worker

A handshake runs where the client's random ID falls. Then the connection moves to the worker that a keyed hash of the
certificate selects, gets new IDs there, and retires the first with Retire Prior To. The alternative, a worker chosen by
the client's first ID, would let clients pick their worker and would work only with our own client. noq and aioquic both
follow the move, with three workers in the interoperability tests.

## Cost

`cargo bench -p trenza-proto --bench cryptography`, on a shared AMD EPYC virtual machine:

| Operation | Cost |
| --- | --- |
| Socket filter | 501 instructions, of the 4,096 allowed; its time in the kernel was not measured |
| The same function in Rust | 8 to 12 ns |
| Decoding an ID | 6 to 7 ns |
| Deriving a reset token | about 200 ns |

The limits that follow: 256 workers, 2^24 connections for each, and 2^24 path IDs for each connection.
