# An observer that races and forwards packets took the path, and kept it

**Found by** an independent check of known issues, by a model: at 5% loss the feed went only to the second address for up to 44 s of 60.

**Causes.** One lost packet makes a link suspect, and that was enough to move the path to a validated copier. Afterwards the observer won every race, so
the vehicle's own packets were duplicates, which are ignored while the link answers.

**Fix.** A candidate whose packet has arrived again from the path's own address replaces that address only once its link has failed. And a path remembers the
address that it left at a rebinding: if duplicates come from there and it answers a challenge, the path returns. After a real rebinding it does neither. The
observer's address is not remembered at a return, or late copies would move the path back and forth.

**What remains.** While the vehicle's address answers nothing, or has never been validated (a new path, a real rebinding), an observer that carries both directions
faster is the only or the first working route. It sends the same bytes as a NAT, and the vehicle does not know its external address, so neither end can tell them
apart (RFC 9000 section 9.3.3). It loses the path when it stops forwarding. One that also reads and forwards what is sent to an address that the vehicle has left,
and forges that source, can pose as it; it could already do so from the moment of the rebinding.

**Cost.** 8 bytes for each path, and about 80 after a rebinding. While someone forges its old address, a real rebinding is followed two probe timeouts later.

**Tests.** `random_loss_does_not_move_the_path_to_a_forwarding_observer` (46 s of 60 before, now 0 for 12 seeds) and
`path_returns_from_a_forwarding_observer_once_the_vehicles_address_works`.

An independent check, by a model, agrees that neither end can tell such an observer from a NAT. It found that the return also served a former observer:
see [its entry](former-observer-retakes-the-path.md).

Of 10,000 schedules of `explore` from seed 752000000, one fails that passed on 6fe6360. In seed 752000569, spoofed copies precede rebindings, and an upload waits 1.19 times the bound
instead of 0.80. A later trace cleared this fix: the copies end 5 s before the stall, which follows a rebinding and a fall of the uplink from 2,000 to 256 kbit/s with 600 ms of data in flight.
