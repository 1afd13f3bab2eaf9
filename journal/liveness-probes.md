# How often to probe an idle link

## Problem

A client that only receives does not notice that its NAT has rebound it. The gateway cannot reach it until it sends, so
the probe interval comes out of the bound of 1 s + 3 RTT. Validation and delivery take 2 RTT, which leaves 1 s + 1 RTT for
the interval and for repeating lost packets.

The first setting was 400 ms on every regular link. With 40,000 mostly idle clients, a full-size run received 500,000
packets a second, most of them probes.

## Options

1. 400 ms everywhere: 5 probes a second for a client with two links.
2. 600 ms on the fastest healthy link and 2 s on the others, which are probed at once when it turns suspect: 2.2 a second.
   A second link's rebinding only matters once the first has failed. Chosen.

A link with more than eight connections keeps 400 ms. Their announcements need the time, and they share the probe's cost.

In simulation, `nat_reboot` at scale 0.05 went from 10.0 to 6.6 received packets a second for each client, with the same
p99.9 age (40.7 ms). Random schedules failed 14 times in 3,000 before and 18 times after, together with two unrelated
changes; that is within their noise.
