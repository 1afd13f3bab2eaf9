# Deficit round robin

## Problem

A turn was one full packet, whatever the number of streams. A round of 300 streams on 1 Mbit/s took 3 s, so stall probes of 16 bytes did the scheduler's work, and each of their frames
cost the gateway a write. Five rules for new, open and busy streams ([first](feed-behind-new-connections.md), [second](new-streams-behind-busy-ones.md)) only moved the delay between them.

## Options

| Option | Result |
| --- | --- |
| A quantum of the rate times 150 ms, divided by the stream count | Chosen. It ends the stalls. By arithmetic it cannot help a feed that needs 40 kbit/s where an equal share is 14 |
| A list of sparse streams, as in FQ-CoDel | Not built. Every new stream is sparse, and a feed that once exceeds its quantum stays among the transfers |
| A quarter of the bytes for the shortest backlog | Chosen. It needs no history, and lengthens a round by at most a third |
| A floor of 128 bytes instead of 256 | 128 failures against 127 on the 75-flow part of the [corpus](causes-of-random-stalls.md), for up to twice the frames |
| No carry-over of a deficit below 128 bytes | A property test found a stream whose turns always met a packet's end: 17.9 kB against the others' 28.2 |

Connections cannot share a packet, so their quantum shortens the packet. That is not done towards an overloaded gateway.

## Results

Unlimited transfers and a feed of 200 bytes every 40 ms share one class on 1 Mbit/s, with 60 ms and 1% loss. One simulation each:

| Transfers | Variant | Stalls | Feed's worst age, ms | Goodput, kbit/s |
| --- | --- | --- | --- | --- |
| 300 streams | c840116 | 1,482 | 275 | 780 |
| | Both changes | 0 | 185 | 783 |
| 70 connections | c840116 | 0 | Unread at the end | 741 |
| | Shortest backlog alone | 0 | 256 | 735 |
| | Both | 0 | 160 | 673 |
| 300 connections | c840116 | 1,499 | Unread at the end | 805 |
| | Shortest backlog alone | 1,433 | 160 | 796 |
| | Both | 101 | 204 | 651 |

The connections' quantum thus costs 9 to 19% of the goodput on such a link, in headers. It stays, because promise 3 comes first.

Through the programs, `feed_beside_open_transfers` had a message of 3.9 s, and now passes. After a 20 s outage of 24 vehicles with 71 streams each, on a gateway that is 72 to 80% busy,
the feeds were current after 32 s with c840116 and after 4 s with this change alone. In the first 25 s, the gateway wrote 5,349 segments of 16 bytes a second, against 1,179 of 129. That is one run each, on a shared host.

Random schedules did not change: 2 failures of 3,000 against 1, and 9 schedules above 0.8 of the bound in both.

## Groups of streams

Once forwards shared a connection, a request of 1 MB beside 50 transfers of another forward took 44 s on 10 Mbit/s, against 1.8 s with a connection for each forward.
A turn's rank is therefore a virtual time in bytes, which each credit group advances separately (start-time fair queueing). That needs no second queue, and keeps the order within one group.
Ranks that count turns were not built: a group of many small messages would wait for a full quantum of every other group between two messages.
