# When a fast link replaces a slow one

## Problem

The independent check saw a UDP flow stand still for 1.1 to 1.6 s, against a bound of 1.09 s, in 27 of about 220 handovers from
satellite to a regular link. The new link worked after 0.15 s, but the bytes in flight on the dead satellite link waited for that link's
timeout. Rescues filled the hole 256 bytes at a time, which is progress for a stream but not for a datagram.

## Options

The test is the time until everything written before the handover has been read, on 16 seeds. Without a change, six took 710 to 1,130 ms.

| Change, cumulative | Seeds over 600 ms |
| --- | --- |
| Resend the slow link's flight when a faster link's outage has ended since | 4 |
| No limit on the bytes resent, where the first version allowed what the faster link carries in one timeout | 4 |
| Compare with the time at which the link started to work. The outage's end is a send time, and a repeated acknowledgment dates it before the outage | 3 |
| A late acknowledgment from the slow link no longer cancels these retransmissions | 0 |

The guess that the byte limit held up the rest was wrong, but the code is simpler without it. The cost is one duplicate flight of the slow
link each time a fast link returns. Larger rescues were not tried: they would load the 256 kbit/s link that they exist for.
