# A planned move on a full modem

## Problem

In `saturated_upgrade.toml`, six feeds fill four fifths of a modem. Their p99.9 age was 861 ms during upgrades and 260 ms otherwise. The first guess was that repeated bytes were the whole cause.

## Options

The p99.9 in ms during the upgrades, on three seeds unless six are given. Each row builds on the last one that was kept.

| Change | Result | Kept |
| --- | --- | --- |
| A fresh report before the move, so that only the bytes in flight are repeated | 859 to 1,020 | On a link without a queue |
| A pause until the old attachment has confirmed everything | 824 to 970 | On a link with one |
| The role follows the primary's link | 649 to 789 | Yes |
| No hedge from a connection that is being left | 703 to 805 | No |
| The move's handshakes take a tenth of the link | 356 to 406; 490 to 592 without the pause | Yes |
| 6% of the link instead | 375 to 497 | No |
| The feeds pause in turn, over 1 s or 2.5 s | 498 to 686 | No |
| The move waits 0.6 s or 1.5 s longer | 414 to 696, on six | No |
| The new link starts with the old link's rate | 342 to 441 on six, against 356 to 549, but one crash took 1.7 s | No |

The role frame says whether the client is on a backup link. It followed the attachment that was acknowledged last. While only the primary's gateway used the satellite,
each acknowledgment changed the role and caused the next frame, which took a tenth of the modem for seconds.

The first fix of that followed any primary that was not overdue. A dead primary's status then named the satellite, which ended its hedge, and the worst age in `site_loss.toml` rose
from under 250 ms to 680 ms. Only the variant without sites had been run. A primary that a hedge has replaced no longer counts, and ten seeds have 185 to 204 ms.

Spreading the move out is worse, probably because two congestion controllers then share the modem for longer.

## What the programs did differently

A log of one agent showed the move's own handshakes making the old attachment late. The stream then skipped its pause and repeated its backlog, the modem's queue reached 290 ms,
and the new link's window fell to a third of the rate for 0.8 s. The simulation does that less often, presumably because its bytes on the wire are 1.51 times the payload instead of 1.59.

| Change | Simulated, ten seeds: median; range | Programs, first two upgrades, one run on a busy host | Kept |
| --- | --- | --- | --- |
| Two connections for each gateway, and one comparison | 426; 337 to 595 | 679 | |
| A late attachment finishes its move | 364; 328 to 455 | 589 | Yes |
| The next standby is dialled only after the move | 337; 327 to 420, but one crash took 1.2 s | 578 | No |

## Left

The goal of 400 ms is missed. The promoted standby is closed and dialled again, which costs a handshake, and stall probes can put the old attachment's last bytes on the satellite. The pause leaves the modem idle for a round trip. Avoiding it needs an acceptor that takes the new attachment's bytes before the old one's
have arrived, which is a change on the wire.

## Uploads during the move

With the programs, one to three of 18 uploads seemed to stall from the first drain until the end of the run. They did not. The checker named the time between two *reads*, and a store reports only parts of 1 MiB, which no upload
completes in what the feeds leave. The violation was a pause of the acknowledgments, of up to 1.13 times the bound, and the checker now names that.

In 15 moves, the old attempt ended 0.7 to 1.0 s after the drain began, and once 2.2 s. The answer with the offset took 0.4 to 0.8 s more, including the generator's retry delay of 0.2 s, and the first acknowledged content another 0.3 to 0.65 s.
The feeds are catching up then, so each of these two exchanges probably waits for a stall probe. Neither of two remedies was built: moving uploads some seconds after the feeds needs a timing constant,
and preparing the new attempt beside the old one needs a store that accepts two.
