# Each limit beside a bystander

`tests/processes/limits.rs` reaches 18 limits with one vehicle, beside another with a feed, video and 70 status connections on lossy links. Each case checks that nothing is lost, that the other vehicle is spared, that the status shows the limit, and that it ends.

**What it showed.** With the fixes for [video](stopped-reader-dropped-video.md) and [memory](memory-kept-after-a-load.md), no case lost data or disturbed the other vehicle. Three kinds of limit were invisible:

| Limit | Now shown by |
| --- | --- |
| `max_buffered_bytes`, and that of an identity | `trenza_throttled_packets_total` |
| `retry_threshold`, and so `max_handshakes` | `trenza_retries_total` |
| Unread data of a service or client outside `realtime`, whose state stayed `unverified` | `trenza_service_blocked` |

**Not in the table.** A connector's totals cannot be set low, so the tests of `resumable/budget.rs` cover them. The tunnel, `metrics_listen` and the certificate server have their own tests.
At `max_connections` and `max_handshakes`, another vehicle's new QUIC connections are refused too, since a node learns an identity only in the handshake.

## A gateway's descriptors at a quarter of the fleet

`trenza-lab run scenarios/node_faults.toml --programs --scale 0.25` once left 51,515 messages unread, because its two survivors reach 20,000 descriptors.
On 1408c05d with the scenario's three gateways, they stopped at 18,899 and 18,914 connections and refused the rest. The returned gateway took 5,109, and **no message was undelivered.**
That one run shared its machine and was invalid for timing: the generator lagged by 16.9 ms at p99.9, and 9,376 waits passed the bound.
