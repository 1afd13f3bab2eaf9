# Throughput on a busy host

**Problem.** T2 gets 92% of the capacity on an idle host, and 77 to 85% on a busy one.

**Reproduction.** `trenza-lab compare --cases T2 --stacks trenza --runs 3 --max-duration-s 15` on five cores with 15 busy loops, in the dev profile. The emulator reports lag in many of these runs.
Two other attempts showed almost nothing: `trenza-lab run` beside four busy loops on one core (92%), and stopping that whole process, emulator included, for up to 20 ms at a time (92%).

| Change alone | Share of the capacity, %; each is a median of three runs |
| --- | --- |
| None | 76.4, 76.9, 77.1, 78.6, 81.6, 83.1, 84.9, 84.9 |
| The pacer keeps 20 ms of credit instead of 3 | 82.9 |
| The window holds 40 ms more, without its reduction on bursty links | 77.4 |
| The target queue is 15 ms longer | 91.7 |
| All three | 91.9 |
| **The target follows the measured delay of the sender's timer** | 91.3, 91.5, 91.5 |

**Cause.** The first guess, the pacer's credit, was wrong. The queue holds 2.5 ms, so the link idles whenever the sender waits longer for a CPU, and no later burst recovers that time.

**Design.** The link tells its controller when it may send next. The peak delay of the following packet, up to 20 ms and decaying by 5 ms a second, is added to the target.
It is added to the pacer's credit too: with the target alone, a simulated 5 Mbit/s link whose timers are up to 20 ms late got 74%, and with both 97%.

**Trade-off.** A feed would wait in that queue, so a link with `realtime` data, or with another gateway's data on its modem, keeps the short target and loses the throughput.
