# What the status and `/rate` cannot know

## Causes that look alike

| Case | Why no measurement separates it |
| --- | --- |
| A hung service on another host, or with short connections | Its kernel acknowledges as that of a reading service does, until its buffer is full. It is `unverified` without a `health_check` |
| The only gateway is silent | The agent receives nothing, as without coverage. `TrenzaProcessDown` names the gateway. The gateway [corrects](only-gateway-was-no-link.md) the stalls of its own downtime, but cannot see a cut in front of its host |
| Two nodes behind a hashing balancer, if the second started less than a handshake before the first handshake | Its uptime was read at an unknown time within the handshake, so it may be a replacement. The next change of node shows it |

## `/rate` after a fall to 0.3 Mbit/s

Few frames were timely after a fall from 6 Mbit/s, and the cause was a guess. One run each of `measure_other_rates_and_rtts`, on three busy cores, with the age of a frame in each second and a second floor for the encoder:

| Links' RTTs, TCP | First age, s | Its fall each second at a floor of 100 kbit/s, s | The same at 8 kbit/s | Timely frames at each floor |
| --- | --- | --- | --- | --- |
| 20 ms | 4.0 to 4.2 | 0.4 | 0.9 | 26%, 84% |
| 50 ms | 4.5 | 0.4 | 0.9 | 2%, 77% |
| 200 ms | 7.3 | 0.4 | 0.9 | 0%, 42% |
| 50 and 90 ms | 12.1, until the capacity returned | 0.9 | 1.0 | 0%, 0% |

The encoder is at its floor within the second of the fall, so `/rate` is right. By then it has produced 0.7 to 1.2 Mbit, in the time of its own poll, a round trip and the queue's first rise.
The monitor's feed takes over 100 kbit/s with its headers, so that backlog needs 4 s or more, and the bound in the test is 3 s. With two links, the feed's copy on each probably leaves almost nothing; that was not measured.
No answer of `/rate` can recall those bytes. Over UDP some of them expire, and the first timely frame came at about the same time.

## A monthly limit is not a cap

`realtime` continues past the limit, and a carrier bills the downlink's bytes that are already on their way. The check every 20 ms accounts for at most 100 kB at 40 Mbit/s, of the 450 kB by which a limit of 2 MB was exceeded.
