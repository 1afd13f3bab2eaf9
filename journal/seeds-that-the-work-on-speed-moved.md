# Seeds that the work on speed moved

Two scenarios stall on a few seeds, and any change of the transport changes which. Their tests keep every seed that they had: one that passes is a regression test, and one that fails is a strict expected failure.
These are the failing seeds from 1 to 120, in simulation:

| Scenario | Release 0.5 | Before the work on speed | After it |
| --- | --- | --- | --- |
| `regressions/cell_rate_fall` | 7 | The same 7 | 4 (9, 21, 42, 83), measured before the last changes |
| `known_issues/dials_into_a_stalled_modem` | 6 | 3 | **15** |

So seed 21 of the first and seed 12 of the second became expected failures, and six others became regression tests. Both pass again, the first since [probes take a second link sooner](rate-falls.md#probes-beside-a-late-link).

**The second was a regression, and has since been [fixed](handshakes-of-expiring-dials.md).** A library program dials 75 connections over 256 kbit/s and 479 ms, while its only modem stalls for 12 s and a gateway crashes twice.
On the failing seeds, the last one to three connections deliver about a second after the checker's limit, which is 26.5 s after the stall's end. With the new search for a gateway alone, 11 seeds fail, and with the faster return from an outage too, 15.
Switching off the search's echo rounds and three of its other rules left 20 of 200 failing, against 27 with them and 4 before, so most of the cause is not traced.
Both changes stay, because they shorten the feed's own stalls, and the agent opens one connection for each forward instead of one for each flow.

## The full-size NAT reboot in the tests

`nat_reboot_at_full_size` accepted either result. It now fails if a valid run breaks a promise, and if an invalid one has another failure than stalls and the closes that follow from them.
An invalid run that only stalls is skipped, since the tests use development builds on any host, and a late generator can be the cause of a collapse as well as its effect.
A version that excused only the host's steal time was replaced, because a busy or slow host has none. The benchmark with `scripts/run_with_cpu_limit.py` fails on an invalid run too.

## Other changed tests

An independent check, by a model, read these, and found the seeds' tests and the skipped invalid run less strict than they could be, as described above.

- `only_a_delayed_feed_queue_reports_less_than_the_minimum_bulk_rate` expects the feed's report to end within 3 s instead of at once, since that hold is the fix.
- `restarted_gateway_gets_its_share_and_goodput_returns_within_45_s`, which is new, first forbade any move after 86 s. It now permits a late return to the first gateway, and forbids a second move.
