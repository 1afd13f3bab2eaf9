# Failover with a peer that acknowledges on a broken path

## Problem

In the first failover test against noq 1.7, one of three links was cut, and within 200 ms all three were marked failed.
noq puts the acknowledgments of all paths on the first available one. Delivery resumed after 3 s, at the path idle
timeout that the test had configured in noq; by default it has none.

## Options

| Option | Result |
| --- | --- |
| Wait for the peer | 3 s with that timeout; by default, until the connection's idle timeout |
| Report the path with PATH_STATUS_BACKUP | Reversible, and so the first choice. Not built: noq's scheduler reads only its local status |
| Abandon a path as soon as its link fails | Not built: all links fail together, so it would close working paths |
| Challenge every failed link; abandon the one that stays silent while another answers | Acknowledgments returned 0.35 to 0.45 s after the first overdue packet, in both roles, at 15 to 25 ms RTT |

The last works because a PATH_RESPONSE must use the path of its challenge.

## Cost

An outage of about half a second on one link now closes its path. Our client opens another at once; a foreign client
has to do so itself. Peers with the fleet extension move their acknowledgments themselves, and keep their paths.
