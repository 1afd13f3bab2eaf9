# Acknowledgments that die with a link

## Problem

A process test failed over from two cellular links to a 3 Mbit/s, 650 ms satellite link with 1 Mbit/s of video and two uploads. One
upload stalled for 4.9 s; the bound is 2.95 s. In virtual time (`tests/protocol/backup_link.rs`, 3% loss), 174 of 200 seeds broke the bound.

The first guess was starvation: the link starts at ten packets a round trip, and `bulk` gets one in 17. Smaller and more frequent turns,
with two repetitions of each path's last ACK frame, left 135. A trace then showed that the upload did send all the time, but only bytes that the
receiver already had. A failing link loses its last round trip of ACK frames, about 35 KB of data here, and resending that at a
sixteenth of a slow start takes three seconds.

## Changes

1. A packet that is given up before any ACK frame reaches its number keeps its chunks, so a late ACK frame still counts. Such packets
   were forgotten after three timeouts when *another* connection's later packet had been acknowledged on the link.
2. Stream data that is over 2,000 bytes behind what has arrived makes the receiver repeat its other paths' ACK frames again. When two
   links fail together, the two repetitions can be spent on the other dead link.
3. A repeated ACK frame has up to 16 ranges, not just those of the last four frames.

| Variant | Seeds of 200 over the bound | Median gap | Longest gap |
| --- | --- | --- | --- |
| None | 135 | 3.66 s | |
| 2 alone | 134 | 3.63 s | |
| 2 and 3 | 128 | 3.51 s | |
| 1 and 3 | 52 | 1.45 s | 4.94 s |
| 1 and 2 | 16 | 1.36 s | 4.25 s |
| All | 0 | 1.34 s | 2.61 s |

Changes 2 and 3 were made first, and looked useless until the trace showed the late ACK frames arriving and being ignored.
