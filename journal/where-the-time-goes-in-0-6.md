# Where the main job's time goes, in release 0.6

## The question

Are the tails of [the first table](where-the-time-goes-before-0-6.md) gone at full size: the failover of a feed that loses both gateways, direct connections after a crash, goodput after a restart, and the return from an outage?
One machine cannot answer that. It drives at most a quarter of the fleet, and it showed neither the seconds at the crash nor the loss of goodput, which need 24 gateways of unequal speed.
