# One comparison for hedges and moves

## Problem

The [route table](route-table.md) stood beside the hedger. Each had its own rule for when another route has won, and a hedged stream ignored the table's result.
Its peer then had to find the fault again, which a sparse downlink did late. The search for a third gateway began only when every link had failed, including a long one,
and then waited 400 ms for the standby. Of 2,500 random schedules with a node's fault (`explore --first-seed 947000000 --fault-kinds node_crash,node_pause,node_partition,node_upgrade`), 61 passed the bound.

## Steps

Each row builds on the previous one, on those 2,500 schedules. The ages are a schedule's p99.9 above an ideal sender's.

| Change | Failed | p90 and p99 age, ms |
| --- | --- | --- |
| Before | 61 | 2,901; 9,026 |
| One comparison; hedged streams leave a lost route; a loss record for each route; no timeout beyond 500 ms of queue; a fresh handshake counts as an answer | 45 | 2,891; 8,588 |
| Echo requests at the first probe timeout, instead of blind dials to six gateways | 39 | 2,805; 7,812 |
| One sweep in 400 ms instead of 2 s; a restarted gateway gets echo requests too; a standby's backoff spares only gateways that were tried; other changes to the probes landed too | 18 | 2,797; 7,913 |

The cap on the RTT alone explains `crash_beside_a_long_rtt`, whose hedge had waited for an RTT of 5 s that no longer held.

## What failed

- With one sweep in 2 s, a second fault 0.7 s after the first waited for 1.2 s.
- Echo requests to the connected gateways in the same rotation as the others slowed that rotation: a returning gateway was found after 1.2 s.
- A stream on the new gateway's route lost it at once: the endpoint closed a standby that nobody had asked for yet, since no link had failed. That was 4 of the 18.
- A constant grace of 60 ms moved 4 of 72 streams on a lossy modem that slowed down, against a limit of 2. Half of the answer's lateness is needed too.
- Replies that had waited in a stalled modem started handshakes with an RTT of 5 s. They are ignored after 2 s.
- Letting a `realtime` stream of 500 kB/s move like the others took it past the hedge budget, so one with a backlog stays.

## What did not shrink

The second rule, the hedger's overload delay and the blind fan-out are gone, but the judging code has about as many lines as before (1,950 against 1,910), and the endpoint's grew by 100.
The verdict keeps its shortfall, evidence and inflow meter, since direct connections have no table. The confirmation after a pause judges no route: it keeps an aborted request from being delivered.

## What no sender can meet

The bound is 1 s + 3r. If the primary and the standby fail together, a vehicle learns of that after r and a margin, a handshake takes r before the first data may leave, and a message takes r/2 on the uplink and r on the downlink.
That is 3r for a downlink message, so only the second is left for the idle probe's interval (0.6 s), the margin and any loss. One lost packet costs at least r, so from r = 400 ms no sender without a third connection meets the bound in every run.

This implementation takes two more round trips: it dials only after an echo's reply, since an Initial packet in a modem without coverage delays the feed, and it uses a connection only once its handshake is confirmed.
Without loss, it therefore meets the bound for two simultaneous faults up to an RTT of about 300 ms. Using the connection before its confirmation would raise that to about 600 ms, and was not built.

## Left

- A gateway that restarts without its secret, while no other works, keeps its old connections for 2 s after the new handshake.
- Replacing a failed standby before its verdict was not tried. It would help second faults on long links.
