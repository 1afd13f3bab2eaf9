# A longer route counted as a slow link

**Found by** `explore`, in seeds 1510001597 and 1510009341, and traced by a model.

**How it showed.** A feed and 74 other connections shared 256 kbit/s, and the RTT rose to about 640 ms. The vehicle then used half of the link for 5 to 10 s, and up to 106 stalls passed the bound.

**Causes.**

1. `link/reservation.rs` measured its queue against the least RTT ever, so the longer route was a standing queue. With the low rate of the controller's first reaction, the link counted as slower than 200 kbit/s.
   Stall probes then got only what the feed left of that rate, and nothing was sent that could have disproved it.
2. The controller subtracts the delay of the way back above its recent minimum. That minimum follows the route 5 to 10 s later, so every sample rose a second time, and the rate fell again.

**Fix.** The reservation takes twice the rise of the way back for the route. The baseline follows a step of that minimum at once.

| Variant | Failing seeds of 30, first schedule | Second |
| --- | --- | --- |
| Before | 19 | 11 |
| The reservation uses the controller's baseline | 15 | 9 |
| Only the second fix | 7 | 5 |
| Only the first fix | 0 | 0 |
| **Both** | 0 | 0 |

The second fix also raises the use of a link after a longer route, as from 92.5 to 95.1% in `step 30ms to 130ms`. The same 8 of 2,000 random schedules from seed 1610000000 fail with and without both.

**Cost.** A slow link whose downlink has a queue too is reserved for its feed later, or not at all.

**Test.** `regressions/longer_route_taken_for_a_slow_link.toml`, which had 106 stalls.
