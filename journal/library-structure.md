# The library's structure

## Problem

A node holds 180,000 connections in 10 KiB each, application task included, and handles must be `Send`.
The protocol's `Endpoint` owns all connections of a worker, because links are shared between them.

## Choice

One mutex around the worker's endpoint and one driver task. A handle locks, calls the protocol and wakes
the driver. Waiting tasks are in a table indexed by connection: a reader and a writer slot for each held
stream, and a slab for everything else. Handlers run on the worker's thread, so the lock is uncontended.

| Considered, not built | Why not |
| --- | --- |
| A task and a channel for each connection | A task, a timer and a channel block are an estimated 2 to 3 KiB, and every packet pays a second wake-up |
| `RefCell` and handles that are not `Send` | Saves one uncontended lock for each call; rules out `accept()` on another runtime |
| One waker slot for each kind of wait | Two tasks that await `closed()` would displace each other for ever |
| Waiting for a full socket to drain | It holds up the other links. Dropping is what any full queue does, and congestion control sees it |
| `nix::sendmmsg`, `quinn-udp` | Neither sends messages with different sources and segment sizes in one call |

## What real sockets revealed

- **Losers of a handshake race reached the application.** A dial over two links completed two handshakes,
  and `accept()` returned a connection that closed at once. The server now reports a connection of one of
  our clients at its first INSTANCE, STREAM or DATAGRAM frame. That delays nothing that the client
  sends first, and a server's first message by one round trip.
- **`SO_REUSEPORT` lets a second gateway join the first one's port** without an error, and the socket
  filter then gives it nothing or a share of the packets. The first socket therefore binds exclusively and
  sets the option afterwards.
- **A socket bound to an interface without an address borrows another interface's.** A link is up only if
  the source address that the kernel picks belongs to its interface. Asking the routing table with
  `connect` also tells which address families reach a gateway, for all three kinds of link.
