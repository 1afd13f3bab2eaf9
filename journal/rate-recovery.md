# Rate after an outage or a rebinding

## Problem

A NAT rebinding during a download loses a whole window. RFC 9000 section 9.4 then resets the controller unless only the
port changed. CUBIC needs 360 to 990 ms to regain the rate, and noq's BBRv3 70 to 80 ms at 30 ms RTT. The floor is about
1.5 RTT: the client must notice and send, and the server must validate the address.

## Options

The share of a 20 Mbit/s link (40 ms, 1% loss, 8 ms jitter) in the third to the sixth RTT after the link returns, from
`examples/compare_congestion.rs`. The last column is the longest queue if the new address is on a 2 Mbit/s link.

| Option | Share | Queue on a slower link |
| --- | --- | --- |
| Full reset, CUBIC | 23% | Fills |
| Full reset, `MaxFilter` | 50% | 139 ms |
| Full reset, `Model`, first version | 18% | 19 ms |
| Initial window at the old rate, then a full reset | 56% | 42 ms |
| Careful Resume (chosen for a new IP address) | 99% | 379 ms |
| Keep everything (chosen for a new port, and after an outage) | 99 to 100% | Not measured |

Careful Resume keeps the estimates but not the window. The first RTT sample, normally that of path validation, must be
within half of the old RTT plus noise. If it is, the window becomes half of the old one, and grows by every acknowledged
byte. If not, everything is reset.

The cost is the last column: half a window of a link ten times as fast is sent before any feedback. Nothing is dropped
in a deep queue, and the estimate falls as soon as the samples show the queue. A NAT rebinding keeps the radio link, and a
new interface starts from nothing, so this case is rare.

We expected to need a second step from half the rate to the whole. It was not needed. The window holds the RTT plus about
35 ms, so at 30 ms half of it already covers a round trip. At longer RTTs the first round is limited by the window, and
costs exactly one RTT more.

An outage needs no jump. Its losses are not reported to the controller, the simulated queue is set to empty, and the
interval that spans the silence is left out of the capacity estimate. The next drain is postponed, so that it does not
fall into the first round trips.

## Result

Milliseconds from the rebinding to 90% of the rate, with two endpoints in virtual time, 20 Mbit/s, median (worst) of five:

| RTT | New port | New IP address |
| --- | --- | --- |
| 30 | 50 (51) | 51 (51) |
| 60 | 93 (96) | 153 (157) |
| 120 | 185 (186) | 305 (306) |
| 650 | 977 (979) | 1,628 (1,630) |

That is 1.5 RTT, and 2.5 RTT for a new IP address. `trenza-lab compare` measures the same on real sockets, but its 20 ms
criterion needs an idle machine: at a load average of 50 on 32 cores the emulator lagged, and it reported 400 to 900 ms.
