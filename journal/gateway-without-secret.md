# A gateway that has lost its secret

A process test restarted the only gateway without its state directory. It could not send stateless resets, and the agent had no other
gateway to use as a witness, so the feed stayed stalled although the gateway was up. Only the idle timeout of five minutes would have ended that.

| Option | Verdict |
| --- | --- |
| Redial the silent gateway, and fail the old connections if the handshake completes while they stay silent | Not built: coverage that returns just for one handshake would close live connections |
| Redial it, and let it name an instance derived from its secret; only a *different* instance starts the liveness check that a gateway already applies to a restarted client | Chosen: 7 s from restart to reset, for 12 bytes in each connection |

The redial starts after 2 s of silence, so that a fleet-wide NAT rebinding causes no handshakes at the vehicles' own gateway. The first
version never reached a verdict: the replacement's handshake packets counted as hearing the gateway, which ended the watch and cancelled the
dial after 32 ms, again and again. A watch now lets an answered handshake finish.

## Before the second fault

Such a restart was in 23 of the 40 schedules that [failed](classes-of-stalls.md) among 10,000. Until its verdict, the gateway was no route, so a fault of the other one in those 2 to 3 s cost the search's 2 s as well.

- A gateway that is silent while another has answered now gets an echo request every 400 ms on each failed link, and a handshake after two replies in a row. A rebinding silences all gateways, and so still causes none.
- When a search's connection names a new instance, the older ones are asked to move at once. That closes nothing, so it needs no timeout.
- Their streams count as overdue. Without that, the successor's packets kept the shared links healthy, and a feed took the 1.3 s of a planned move.

The first two together fixed 8 of the 40. One nonce for all interfaces was a mistake, since it linked the vehicle's addresses.
