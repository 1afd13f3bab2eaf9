# UDP flows stayed on a stopped instance after a failover by DNS

**Found by** an independent check of the clients, by a model. The instance caused ICMP errors, but open flows kept sending to it.

**Cause.** Each new socket removed the addresses that the name no longer listed, and with them the errors that would have moved the open flows.

**Fix.** An unlisted address keeps its errors for 10 minutes, and no flow moves to it. All 60 flows of the check then moved within 4 s.

**Test.** `new_flows_do_not_erase_the_refusal_of_an_address_that_is_no_longer_listed`.
