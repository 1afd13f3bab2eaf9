# Connections to services, and bursts of them

## Problem

A node's share of the fleet is 60,000 connections to one service. Linux has 28,232 ephemeral ports for each pair of addresses,
and tries all even ones first, so above 14,000 each `connect()` scanned thousands of ports on the worker's thread. Feeds were
4 to 7 s old, and at 28,200 connections failed.

## Source ports

| Option | Result |
| --- | --- |
| Widen `ip_local_port_range` in the package | Changes the whole host, and still ends at 64,000 |
| Allocate ephemeral ports ourselves with `bind` | Constant time, but Linux's `connect()` skips every port that any socket has bound explicitly. A full gateway would leave no port to other programs, nor to its own S3 client. Not built |
| Close with a reset, to avoid TIME_WAIT | The service must see a clean end |
| `connect()` on other threads | Kept. No search delays a worker |
| `IP_LOCAL_PORT_RANGE`, which makes the search sequential | Kept; not timed alone |
| Further source addresses: 127.0.0.2 and up for a loopback service, or `source_addresses` | Kept. They are used only when the first is full, since a service may admit only that address |
| Ports outside the ephemeral range, bound explicitly | Kept as the last resort. They do not affect other programs' `connect()`, and Linux lets them reuse a connection in TIME_WAIT |

With 100 ephemeral ports, 300 spare ones and `tcp_tw_reuse = 0`, three rounds of 250 connections succeed back to back.

## One vehicle's burst

Moving `connect()` away is not enough. The runtime polls tasks in the order of their wake-ups, so when a vehicle with 8,192
connections disconnects, every feed of the worker waits for 8,192 calls of `close()`. The tasks of one QUIC connection now
get 32 polls before the others run. In the library, each event of a stream scanned the waiters of all streams; each stream now
has the keys of its own.

Worst age of another vehicle's feed on the same worker, on an 8-vCPU AMD EPYC virtual machine, one run each. The changes were
not timed apart.

| 8,192 connections | First release | Now |
| --- | --- | --- |
| Open | 210 ms | 11 ms |
| Each carries one byte | 3.2 ms | 2.3 ms |
| Close together | 257 ms | 3.5 ms |

The first version took the permit for a connecting thread inside the stream's task. A task that waits for its poll budget could
then have held up other vehicles, so the permit was next taken by a task of its own. That still [limited the rate](direct-connections-after-a-crash.md), and the threads now take their requests themselves.

## Names

Each connection looked up the service's name, on up to 512 threads for each worker, and UDP used only the first address. Now one lookup
runs at a time, its result serves for a second, and a slow or failed one leaves the previous addresses in use. UDP has no
handshake to race, so an ICMP error moves the flow to the next address; an address that drops datagrams silently is not detected.
