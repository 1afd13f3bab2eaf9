# Certificates and wrong clocks

## Problem

A vehicle computer without a battery boots at 1970, and sets its clock over the network that it is trying to reach. It refused
every gateway as not valid yet, and its retries cost 140 to 175 MB an hour. A clock that was 20 years ahead for 3 s, as after a GPS
week rollover, closed every connection at the next credential check.

## Options

| Option | Why it is not enough alone |
| --- | --- |
| Use at least the start of the own certificate | The gateway's certificate is usually newer, and is still not valid yet. Every gateway certificate that has expired since is accepted |
| Ignore validity periods while the clock is unset | An expired key works for ever against such vehicles |
| Keep the highest time ever seen | One gateway with a wrong clock disables the fleet until someone deletes a file in each vehicle |
| Always prefer the gateway's time | The holder of a stolen key could hold back the time of a vehicle whose own clock is right |

## Decision

The system clock counts while it is plausible. Otherwise the known time is a lower bound: it decides expiry, and a later `notBefore`
counts as evidence, since the authority signed it. The gateway's time travels in a transport parameter, which TLS authenticates. It is taken
only from a handshake that the gateway has accepted, and only up to the expiry of the gateway's certificate. Without that limit, a gateway that is years ahead
would make its own certificate expire at the vehicle, and no later confirmation could arrive.

The `thisUpdate` of a revocation list from a known authority raises that bound. Without it, a vehicle at 1999 accepted a certificate that had expired
270 days before its own list. It does not decide whether the system clock is plausible: one list from an authority whose clock was ahead would then lock out
the whole fleet. A time after the own certificate's expiry is ignored. One between the gateway's expiry and that still locks out a vehicle until its clock is set.

A step is held back for 30 s against the monotonic clock, in every program: a gateway's step would close a whole node's connections.
Only the async library sends the parameter, so simulated packets keep their sizes.

The backoff after an alert is in the endpoint, by gateway address. In the agent's dialers, 75 forwards, the standby and the start
notices would each have had their own. The longest delay of 30 s is also the wait after a gateway is repaired; 60 s would halve the bytes, and double that outage.
