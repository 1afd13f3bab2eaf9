# Link costs, limits and the rate for encoders

A third of an upload went over cellular beside healthy Wi-Fi, and an encoder could not learn the capacity.
The figures are from single runs of development builds on three cores of a loaded machine, with emulated links at 0.5% loss.

## What a dearer link carries

Wi-Fi has 10 Mbit/s and 30 ms, and the modems 8 and 5 Mbit/s. The tests are in `link_costs.rs`.

| Option | Video at 5 Mbit/s | Video at 13 Mbit/s |
| --- | --- | --- |
| Add 250 ms to a dearer path's predicted arrival | 0.01% on the first modem; p95 age 67 ms | 0.01% on it: the video fell behind |
| Also subtract the time for which the class has waited (chosen) | 0.01%; 71 ms | 27% on it, none on the second; 152 ms |

The first option assumed that the scheduler sees the whole backlog. The probable cause of its failure is that the send buffer holds less than 250 ms.

For `bulk`, the cheapest working link had at least 99.9% of the bytes in both directions. The 3 MB after Wi-Fi's return had 4.7% (up) and 14% (down) on the modem.

The cost travels in bits of PATH_CLASSES that release 0.4 ignores. Announcing a dearer path as a backup was rejected: that flag applies to all classes of a connection.
Two more bytes in `Announcement` moved four paths out of their allocation size class (1,824 bytes), so its version comes from the status sequence number.

## Limits

The count is 0.9998 of the emulator's. With a check every 250 ms, a 2 MB limit on 40 Mbit/s ended at 3.36 MB; with 20 ms near the limit, at 2.45 MB. Both include the feeds' later bytes.

## `/rate`

The controllers needed no change. Frames within 500 ms from 3 s after a fall, for a model encoder at 80% of the answer with a floor of 100 kbit/s, beside a monitor feed,
over UDP and TCP, RTTs of 20, 50 and 200 ms, and two links (`measure_other_rates_and_rtts`):

| Fall | Frames | p95 age |
| --- | --- | --- |
| 6 to 1 Mbit/s | 100% | 47 to 314 ms; 86 ms with x264 |
| 20 to 2 Mbit/s | 100% | 47 to 320 ms |
| 6 to 0.3 Mbit/s | 0 to 40% | 2 to 9 s |

At 0.3 Mbit/s the encoder stays at its floor. The floor and the feed leave too little to drain the backlog (limits-of-the-status.md).
After a return to 6 Mbit/s, the model encoder passes 2 Mbit/s within 4 s in every case. With two links it mostly stays near 2.4 of its 3 Mbit/s.
