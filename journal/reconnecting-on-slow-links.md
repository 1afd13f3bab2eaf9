# Reconnecting on slow and long links

**Found by** `trenza-lab explore` and an independent check, by a model. All cases are open. This is their arithmetic; no fix was tried.

**75 dials on 256 kbit/s** (`many_dials_on_slow_link`). A connection costs about 2,260 bytes on the uplink and 3,780 on the downlink, with headers. On an idle symmetric link, 75 take 9.1 s against a minimum of 8.9 s.
In seed 8067711, the uplink's 32 kB/s also carry about 15 kB/s of live messages with their headers, 142 kB of the feed's backlog, and an estimated 60 kB of the other flows'. With 170 kB of handshakes, that needs 22 s
at full utilization. The run takes 33 s, and 30 s are excused. So the limit is not physical, but meeting it needs a better utilization after an outage, or handshakes that go before `realtime` data.
Seed 8097849 now misses only by 70 ms, as its link recovers from 16 kbit/s.

**Both gateways crash on 650 ms** (`gateway_crash_on_satellite`). A missing acknowledgment takes one RTT, a confirmed handshake two, and an attachment one: 2.6 s of the bound's 2.95 s. The vehicle would have to dial a third gateway
on the metered link whenever an acknowledgment is 350 ms late. It waits for the failure of the links to both instead, and takes 7.7 s.

**A crash on 4.6 s** (`gateway_fault_on_long_link`). One modem has 49% loss and then goes down, and the other has an RTT of 4.6 s, on which four round trips take 18.4 s. The run takes 20.6 s against a limit of 20 s.

**A trace of the 75 dials** (seeds 8067711 and 8083119) shows that utilization is not the cause: the uplink is offered 31 to 38 kB/s, against its 32, until the last dial. The feed's backlog takes nearly all
of it for the first 10 to 15 s, and the live feed 11 kB/s after that. Stall probes of the connections that are open already take 4.5 to 9 kB/s more, which leaves the handshakes under 13 kB/s.
They could finish sooner only at the expense of the feed or of the open streams' bound, so nothing was changed.
That seed, 20060791, now passes. In seed 784019091, two gateways crash as the only link's RTT rises to 5.3 s, and the run takes 20.4 s.

**A class loses its gateway on 650 ms** (`class_failover_on_satellite`). A `realtime`-only link still reaches the gateway, which doubles the verdict's 1 s plus four RTTs to 7.2 s. With the link's failure
before it and a handshake after it, that takes 13 s. The verdict resets direct connections, and even its single timeout exceeds the bound. New connections would need a second connection from the first suspicion on.
The least possible time is one RTT to miss an acknowledgment, two for a confirmed handshake and half of one for the request: 2.3 s of the bound's 2.95 s. Direct connections would be reset
whenever an acknowledgment is 0.65 s late, which one lost packet causes on that link.
