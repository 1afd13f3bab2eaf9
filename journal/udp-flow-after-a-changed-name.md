# A UDP flow stays on a silent address that its name no longer lists

**Found by** an independent check of the UDP relays, by a model. After a failover by DNS, 0 of 100 requests were answered 10 to 20 s later.

**Cause.** Only a new socket looks the name up, and only an error replaces a flow's socket.

**Not fixed.** A flow whose regular replies had stopped was made to look the name up every 3 s, and to follow it. That also took one-way flows from an instance that still ran,
so it was [removed with the other rules for silence](udp-moves-without-a-fault.md). New flows follow the name.

[Later](udp-flow-missed-a-new-address.md), probes made open flows leave a host that has stopped answering altogether.
