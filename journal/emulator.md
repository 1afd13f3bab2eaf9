# The link emulator

## Problem

One model has to serve the simulator, a load generator with 100,000 links at 1.5 million packets a second, and real sockets. A checker
must know when a link was usable without asking the transport, so outages and rebinds cannot depend on the packets sent.

## A real queue, evaluated lazily

Computing a packet's departure when it is enqueued is the cheapest design, but a stall, a rate change or a shared cell then has to
rewrite times that are already scheduled. A real queue with a timer for each departure and each arrival needs two timers per packet.
The link keeps a real queue and moves packets out of it only when it is next called. Its timeout is the first possible *arrival*, and
every change of state first catches up. Only a shared cell and spoofed copies make a departure observable, and only they get a timer
for it. Neither alternative was built.

Bursts and forced rebinds are iterators over the link's seed, which a checker can construct again. Every other random choice has a
generator of its own, so enabling jitter does not change which packets are lost.

## Cost

`link_cost` sends through links chosen at random: 0.15-0.23 us a packet with 100 links, 1.0-1.1 us with 100,000. The difference
is attributed to cache misses on 1.5 KB of state. Caching each direction's timeout, so that a poll touches only the direction that is due,
was tried in alternating runs on a busy machine:

| Links | As committed (ns) | Cached timeouts (ns) |
| --- | --- | --- |
| 100 | 224, 261, 166 | 184, 246, 126 |
| 10,000 | 806, 1,021, 645 | 924, 674, 420 |
| 100,000 | 1,384, 1,180, 880 | 1,198, 816, 708 |

That is about 0.25 us, beside about 8 us for the relay's receive and send, and every fault would have to keep the cache right. It was not kept.

## Shared cells

Exact max-min sharing needs one scheduler over all links, which would tie a fleet's links to one thread. Instead a link takes a share
when it starts a packet: links slower than the fair share hold their own rate, and the others divide the remainder. Four links of 1 to
12 Mbit/s are within 3% of the max-min shares over one second, also directly after the cell's rate changes.

## The relay hid its own overload

The first relay stamped a packet when it read it, and reported lag as sending time minus scheduled time. `relay_timing`, which
measures from outside, showed the flaw. At 100,000 packets a second on a loaded machine, 15% of the packets vanished and the rest were 35 ms
late. Both happened in the socket's receive buffer, before the stamp, where the relay's counters could not see them.

Packets now enter the link at the kernel's receive timestamp, and `SO_RXQ_OVFL` reports the drops. At an offered 200,000 a second, forwarded
plus failed packets equal the packets sent exactly, and the median error is 2-5 ms, because waiting in the buffer uses up the link's delay
instead of adding to it. (The machine was less loaded in this second measurement.) The timer is a timerfd, since the timeout of `epoll_wait` counts
whole milliseconds.
