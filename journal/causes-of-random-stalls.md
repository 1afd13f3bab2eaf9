# Causes of the stalls in random schedules

## Method

With c840116, 80 of the 100,000 schedules from seed 900,000,000 failed. They and 19 listed ones were reduced, and each was run with six other random seeds: a corpus of 594 runs.
Over half of the schedules fail with most seeds, so their causes are systematic. About 25 were traced, as tables of each direction's bytes by purpose.

| Cause | Example | State |
| --- | --- | --- |
| After an outage, a feed's backlog went to both gateways through one modem. It caught up at half the rate, and handshakes waited behind it | 900040481 | Fixed: a standby attachment with a backlog that the working primary has too is closed |
| Dials in progress sent 50 kB/s of Initial packets into a stalled modem | 900023888 | Fixed: one dial at a time tests a route whose interface has no working link |
| On a shorter route a window is acknowledged at once, which released the old window into a slower link | 900028638 | Fixed: the window restarts |
| The rate falls to an eighth or less with a deep queue. The repair of a lost packet, or an acknowledgment, waits behind what was in flight | 900024081, 900046798 | Open, and the largest group. [Most of those bytes precede any feedback](rate-falls.md) |
| Liveness probes, 13 a second, and the Initial packets of searches collect in a stalled or very slow modem | 20089500, 900082013 | Open |
| At an RTT of 3 to 6 s, handshakes are abandoned before their answer, and paths are not validated | 784019091, 900087382 | Open |
| 75 dials on 256 kbit/s take about 17 s after the feed has caught up | 8067711 | Open. Serving them first would delay the feed |
| Stall probes of 16 bytes for 75 connections fill 256 kbit/s for 15 s, and leave the feed 3 kB/s | 782003311 | Open |

## Each change alone

Failed runs of the corpus; differences below about 10 are noise.

| Variant | 75 flows | Few flows |
| --- | --- | --- |
| c840116 | 141 | 145 |
| [Deficit round robin](deficit-round-robin.md), which the following rows include | 144 | 149 |
| One copy of a backlog | 114 | 149 |
| One dial for a silent route | 135 | 147 |
| The window restarts on a shorter route | 136 | 131 |
| **All three** | **91** | **130** |

The dials' change matters in few schedules: without it, 16 and 18 of 24 runs of two schedules fail, and none with it. Over 60 seeds of a later build, the first still fails in 4.

These gained nothing beyond the noise, and were not kept:

- Adopting a shorter route's RTT as the baseline at once, and not raising the baseline during heavy loss.
- Charging another gateway's stall probes to a link's simulated queue, or its data to the bypass pacer.
- Closing a replaced primary that has a backlog, or only an attachment whose bytes are confirmed. Both copies advance together, so neither is ever stale.
- A handshake timeout of 9 s instead of 3, and an unlimited backoff of a client's handshake probes.
- No repetition of the feed beside another gateway's handshakes.
- Stall probes that double in length up to 64 or 128 bytes, which was slightly worse: 107 and 108 failures against 97.

## Fresh seeds

The corpus overstates the gain, since it guided the changes. With all of them, **93 of the 100,000 schedules from seed 901,000,000 fail**. Of the first 85,000, 82 fail against 90 with c840116.

| Faults in the reduced schedule | 75 flows | Few flows |
| --- | --- | --- |
| A link or cell changes its rate, RTT or loss | 45 | 27 |
| A crash or partition | 8 | 1 |
| Outages and rebindings only | 6 | 1 |

The checker calls five more unavoidable. Those 93 schedules are no regressions as a group: with six other seeds each, c840116 fails 303 runs and the new code 298.
