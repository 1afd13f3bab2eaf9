# Where congestion state lives

## Problem

A vehicle's 75 connections pass through four modem queues. The starting design gave each path its own RTT estimate and
congestion controller, and put a pacer above them on the link. Working through it on paper showed three faults:

- 70 of the 75 connections send 200 bytes every 4 s. Their controllers would never measure anything, and after a
  failover each would start from a guess.
- Two controllers in series (path and link) both react to the same queue, and each sees the other as a bottleneck.
- A controller, RTT estimator, pacer and MTU search are about 500 bytes. For 720,000 paths that is 360 MB, and one or
  two more cache misses for each packet.

## Options

1. Controller for each path, pacer for each link. Not built, for the reasons above.
2. Controller for each link, fed by the packets of all connections (as RFC 3124 proposes). Paths keep packet numbers and
   loss recovery. Chosen.

The multipath draft asks for congestion state for each path, and defines a path as a network path. All paths on a link
have the same 4-tuple, so the link's controller is that state. No path sends more than its controller allows.

## What followed from it

**Pull instead of push.** If connections asked the link for permission, priority would depend on who asked first. So
connections only join a link's queue, and the link calls them. There is one code path for sending data, and the 5%
minimum share is eight lines in the queue.

**Loss evidence crosses connections.** An acknowledgment for any later packet on the link shows that an overdue packet
was lost and the link is fine. Without such evidence the link becomes suspect. A sparse connection thus gets a verdict
without sending anything itself.

**Overdue is not lost.** The first plan declared a packet lost when it was overdue and the link had later evidence. With
one acknowledgment for a whole video frame, one lost acknowledgment would then look like eight lost packets to the
controller. Now an overdue packet's frames are queued again, but the controller hears of a loss only from the path's own
next acknowledgment, or after three timeouts.

**One validation for each link.** A challenge and its response are 1,200 bytes each. 75 connections validating a
256 kbit/s satellite link would fill it for 5.6 s in each direction. The draft lets an endpoint skip validation of a
4-tuple that it has validated before, so one connection does it and the others send one small packet.

**A rebinding does not move the other connections by itself.** Re-keying the link when one connection has validated the
new address would be fastest, but RFC 9000 section 9.3 lets only a connection's own packet move it. The client therefore
has each connection announce itself. It learns of the rebinding from an OBSERVED_ADDRESS frame in the challenge. Using
the challenge alone as the signal was rejected: a forged copy also causes a challenge, and each would cost 75 packets.

**Silent failures close no paths.** Abandoning and reopening costs about six packets for each connection and uses up path
IDs, and gains nothing: the link's probe finds the recovery either way.
