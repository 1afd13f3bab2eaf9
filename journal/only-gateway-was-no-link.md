# The only gateway's crash was listed as `no_link`

**Found by** an independent check of the history, by a model.

**Cause.** The vehicle gets no packet in either case. Only the gateway knows when it did not run.

| Option | Result |
| --- | --- |
| A vehicle with one gateway records `unknown` | Not built. Every loss of coverage would lose its cause |
| **The gateway corrects the cause as the event arrives** | Chosen. A stall is its own if it began with its pause, or spans its start and the previous process had not already lost the vehicle |

**What remains.** The vehicle's own list has `no_link`. So has the gateway's after a cut in front of its host, and if the vehicle lists several addresses that all fell silent.

**Tests.** `a_pause_and_a_crash_of_the_only_gateway_have_the_cause_gateway`, `only_a_stall_that_began_with_an_absence_is_the_gateways`.
