# An observer that had had the path could take it back

**Found by** an independent check of the fixes to the core, by a model.

A second address carried the vehicle's packets while their own route was down, and got the path. It stopped, and the path moved to the vehicle's new address. Five seconds later it sent
copies 20 ms after the originals and forwarded the challenge, and the path left the working address for it (2 of 2 runs; 0 of 2 on 6fe6360).

**Cause.** A path [returned to the address that it had left](forwarding-observer-kept-the-path.md) if that sent duplicates and answered.

**Why the packets cannot decide.** The gateway sees the same when the vehicle's own address returns while a faster observer has the path: one address falls silent, another takes over,
and the first resumes with duplicates. The time for which an address has had the path does not decide either, since an outage may last minutes.

**Fix.** The addresses decide. A path remembers its address before the first rebinding, and returns only to one that is closer to that than the present one: the same address and port, or else a longer
common prefix, of at least 16 bits (32 for IPv6). Closeness is an order, so the path cannot move back and forth.

**Cost.** After a NAT has moved the vehicle to another network, a path no longer returns from an observer, as on 6fe6360; it still leaves one that stops forwarding.
An observer that answered first on a new path, or whose address is closer to the path's first one than the vehicle's next address is, still counts as the vehicle.

**Tests.** `former_observer_does_not_take_the_path_from_the_vehicles_next_address`; `path_returns_from_an_observer_to_an_address_that_followed_a_rebinding` keeps the return.
