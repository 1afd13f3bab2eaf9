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
