# A reload dropped or reordered kept messages

**Found by** an independent check of connectors and a review, by models.

**How it showed.** A change of `tcp_listen` from 127.0.0.1 to 0.0.0.0 dropped 20 of 20 messages, and no counter showed it. After a change of the class, new messages passed the kept ones.

**Cause.** Each forward had its own queue and counter, and one with another address counted as removed.

**Fix.** The queue and the count of dropped messages pass to the forward with the same service. Open connections continue if the port stays too. A removed forward resets only its open clients.

**Cost.** A removed forward keeps its gateway's connection for up to 5 minutes. A message that it then drops is logged, but has no forward left whose counter could show it.

**Tests.** `messages_outlast_a_reload`, `a_removed_forward_delivers_its_messages`, `the_messages_of_an_outage_arrive_in_order_although_a_reload_divides_them`.
