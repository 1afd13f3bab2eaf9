# Each limit beside a bystander

`tests/processes/limits.rs` reaches 18 limits with one vehicle, beside another with a feed, video and 70 status connections on lossy links. Each case checks that nothing is lost, that the other vehicle is spared, that the status shows the limit, and that it ends.

**What it showed.** With the fixes for [video](stopped-reader-dropped-video.md) and [memory](memory-kept-after-a-load.md), no case lost data or disturbed the other vehicle. Three kinds of limit were invisible:

| Limit | Now shown by |
| --- | --- |
| `max_buffered_bytes`, and that of an identity | `trenza_throttled_packets_total` |
| `retry_threshold`, and so `max_handshakes` | `trenza_retries_total` |
| Unread data of a service or client outside `realtime`, whose state stayed `unverified` | `trenza_service_blocked` |

**Not in the table.** A connector's totals cannot be set low, so the tests of `resumable/budget.rs` cover them. The tunnel has its own tests.
`limits/servers.rs` reaches the limits of `metrics_listen` and of the certificate server beside the same bystander. Each closes exactly its oldest connections, serves a new client meanwhile, and returns the descriptors. Neither shows in a status.
At `max_connections` and `max_handshakes`, another vehicle's new QUIC connections are refused too, since a node learns an identity only in the handshake.

## A gateway's descriptors at a quarter of the fleet

`trenza-lab run scenarios/node_faults.toml --programs --scale 0.25` once left 51,515 messages unread, because its two survivors reach 20,000 descriptors.
On 1408c05d with the scenario's three gateways, they stopped at 18,899 and 18,914 connections and refused the rest. The returned gateway took 5,109, and **no message was undelivered.**
That one run shared its machine and was invalid for timing: the generator lagged by 16.9 ms at p99.9, and 9,376 waits passed the bound.

## Other leads

| Lead | Result |
| --- | --- |
| The share of UDP source ports across a fleet | It holds. 20 vehicles took all 16,887 shared ports of one source address, and the status warned. Another vehicle's new flows still opened within 60 ms, and no port served two vehicles |
| Vehicles resend events while a new gateway copies the history | By reading, that is the price of [trusting a peer's cursors](events-behind-a-peers-cursor.md) only after a complete relay: up to 10,000 events, once. Making vehicles wait for the copy would hide their new events for minutes, so it stays |
| The agent with 10,000 spooled files | Open. A release build takes 37 MiB here, of which 20 are mapped code and 6 are used when idle. The files' records take about 6 MiB, and the allocator 5 more. An immediate purge gives 35. A later release build took 39.6 MiB, and **33.0 MiB with 10 files**: 23.6 MiB were pages of the executable and its libraries in both runs, and the backlog added 7.2 MiB of heap. So no change of the records can reach 32 MiB; that needs a smaller program |
