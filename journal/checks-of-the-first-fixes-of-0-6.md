# Checks of the first fixes of release 0.6

## The transport, against release 0.5

`trenza-lab explore --first-seed 1310000000 --count 10000` fails 23 schedules on each of 07b8125d and bbf826c9: 22 recovery violations, and one that the checker calls unavoidable. The seeds are partly different ones.
Twelve scenarios of the fleet hold every promise in simulation on both, six of them at a scale of 0.01 to 0.1.

## What independent checks of the fixes found

Four checks, by models that had not written the code, found regressions that the fixes' own tests had missed. Most had one of two forms: a new limit that something else could hold for good, or new evidence that never expired.

| Regression | Now |
| --- | --- |
| A backlog expired on a slow link, and a silent or hung node held the whole window of messages | Fixed |
| A gateway refused a store of a lower epoch, and gave receipts from the bare mount point of an absent state disk | Fixed |
| A late state disk left an agent on its expired certificate | Fixed |
| An old authority's revocation covered the new one's certificate, and an old list blocked a revocation | Fixed |
| The tunnel's filter stopped idle connections after a restart, and sent no reset after a reboot. A refusal and a feed's fault outlasted their cause, and a fresh datagram expired after a pause | Fixed |
| A change of `billing_day` counted days of the previous period | Fixed |

These second fixes have their tests, and no independent check of their own yet.

## Changed tests

The same checks read the tests whose expectation or set-up changed, and found them as strict, with these reservations:

- `their_bytes_arrive_although_a_greeting_draws_a_reset` sleeps for 1 s, which is a weaker trigger than the wait that it replaces.
- `a_stream_uses_only_the_networks_of_its_own_certificate` no longer asserts that a late attachment cannot restore a former certificate's networks.
- No test of the history asserts any more that nothing expires before a clock is known.
- Two tests of renaming now repeat a connection that opens before the new name has a session, and is reset. The product was not changed for that.

`a_feed_is_reset_when_the_route_to_its_service_disappears` now has a second instance, since a feed without one waits.

## Leads

Each of these has since got its own entry, with a fix or [without one](leads-without-a-fix.md).

- `events.db` deleted on two gateways 9 s apart left 20 of 47 events missing on both, in one of two runs. Probably a later record's cursor reaches the first before the relay of earlier logs, which the second deletion then prevents.
- A stopping connector can begin a message late in its drain, and cut it off. Refusing incomplete ones after 2 s would narrow that.
- Two runs of random faults each lost one counted message that had not reached the crashed gateway. They were not traced.
- One vehicle's full share may mark a whole store as unavailable. `revoke --unrecorded` with an offline root may miss a certificate that the root has signed.
- Repeated `ip rule add` without a priority drives the tunnel's rules to priority 0. A failover to a gateway with a wrong clock may misdate unsent events.
- An agent that starts on a frozen state disk carries no feed until the thaw. One empty record in `issued/` makes `cert revoke --name` fail.
