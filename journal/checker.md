# One workload and one checker for virtual and real time

## Problem

The promises have to be checked in two settings: a deterministic simulation, which can try many fault
schedules, and real processes at the fleet's peak. Two copies of the applications or of the checker
would drift apart, and at peak the backend's own bookkeeping counts against the product's budget.

## Design

- The **plan** is a pure function of the scenario. Any process can compute when byte `n` of a flow is
  generated and what it holds, so the payload carries no time stamp and the sender logs no writes
  (except an upload without a rate limit).
- The **applications** are state machines over ten stream calls. The simulator and the load generator
  implement those on the protocol state machine, a real node on the async library.
- Applications only **record** reads, receipts and closes. All judging happens afterwards. Checking
  online in the node was rejected: duplicates span nodes, and a killed node would lose its verdicts.
  Instead a node that is due to crash locks every worker's log, writes it out and sends itself SIGKILL.
  In a profile of the nodes at half of the peak, the workload's own functions take about 3%.

A receipt for every read would add a packet and its acknowledgment for each message. A receipt now
follows 64 reads, or the first read after 3 s, so that it leaves with an acknowledgment. The cost is
up to 3 s of data resent after a crash.

ECDSA signatures vary in length, so a simulation uses Ed25519 certificates. Three runs of one seed
then differed only in the nodes' heap size, by 283 bytes; it is now rounded to 64 KiB.

## Faults of the lab itself

| Symptom | Cause | Fix |
| --- | --- | --- |
| Amplification of 44 at a real address under `spoofed_copy` | An early copy carried the PATH_RESPONSE, so the node had its round trip before the original arrived | A copy completes a round trip too |
| `saved_percent` of 98.4 | An unlimited upload of 100 kB files kept hundreds of streams open and was still sending at the end | The next file waits while 1 MiB has no receipt |
| A stall after a node crash, with nothing to send | What the dead node had written of an unlimited download counted as waiting | Excluded outside the active periods |
| A stall to the end of the run | An unlimited upload counted as waiting past its active period | Waiting ends with the period unless written bytes are unread |

## What the random schedules found

On the first transport, 45 of 600 schedules failed, none of them on integrity or with a panic: 40
stalls and 5 unreported crashes. The stalls had four causes: a backup link was not used while a slow
primary was still alive; the only link was probed too rarely after an outage; the 5% share of a low
class is one packet in 0.9 s at 256 kbit/s, so one loss broke the bound; and a stream waited for losses
on a slow path. The unreported crashes were restarted vehicles whose old connections the gateway kept.
A later run showed a node sending 16 times what it had received to a new port, because the client's
address token names only an IP address. `scenarios/regressions/` keeps examples.

Removing faults, flows and links while the same check still fails left two faults or fewer in most
of the failures, which made a digest of two lines for each enough to sort them.

## Abandoned frames need a signal

Every frame that was never read completely used to count as abandoned, so a video flow that stopped for good was no stall, and
an undelivered RESET_STREAM went unseen. Now the receiver must get data or a reset within the bound. Matching each reset to its frame
was rejected: a reset that overtakes the stream's header names no frame. The stricter rule failed 1 of 4,000 schedules, through
the workload: it skipped a flow's last frames after a reconnect without any signal. It now opens the last one's stream, which is reset.

## Resets after a swap of addresses

Schedule 2018731 reported an amplification ratio of up to 5.3 on 12 of 40 seeds. A restarted node was paused while two vehicles swapped addresses, and then
answered each queued packet of the first holder with a stateless reset. A reset names no vehicle, so the checker charged them all to the new holder.
A reset now counts for a previous holder while that has a packet from the address which the node has not answered, once for each such packet.
Moving the address's byte count to its new holder was rejected: it would hide real amplification towards that vehicle.
