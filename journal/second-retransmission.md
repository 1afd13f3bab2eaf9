# Lost retransmissions on the last link

## Problem

The longest gap of the upload in case F2 was either about 85 or about 135 ms, against a target of 125. We blamed the loss
of one of the first packets that move to the surviving link. A trace showed the long gaps seconds after the failover: a
packet and its retransmission were both lost. At 850 packets a second and 1% loss, that happens five times a minute, and
costs two round trips of 60 ms plus detection.

## Options

| Option | Result |
| --- | --- |
| Detect the loss after one packet instead of three | 132 ms by arithmetic; not built |
| Send every retransmission twice | Costs the loss rate on every link: T2 would fall from 92 to 89%. Not built |
| Forward error correction | Not built: it costs rate without any loss, and repetition leaves no gap that matters |
| **Twice only on the last link after a regular one has failed, within 2% of its rate** | 1 of 60 simulated runs of `f2_failover_upload` exceeds 125 ms, against 24 |

Streams that their window limits get one too; see [window-limited-streams.md](window-limited-streams.md).

The cost is the loss rate, up to 2% of the link, and only during a failure. A vehicle with a single link does not pay it,
and keeps the longer gaps. The age of video after a failover to satellite did not change, since start-up dominates it.
