# Gateway names were resolved only over the best route

Known from the manual, and reproduced by an independent check, by a model. An agent that started while the link with the best route dropped everything had no connection after 45 s, although another link worked.

**Cause.** `getaddrinfo` cannot be bound to an interface.

**Fix.** If the system's resolver has not answered within 1 s, or fails while no gateway answers, the servers of `/etc/resolv.conf` are asked on each link, with `simple-dns` and `resolv-conf`. A backup link is used only while no gateway answers.
The system's resolver stays first, so `/etc/hosts` and local caches work as before. A name server on loopback is left to choose its own route.

**Not chosen.** Saving the last answer does not help at a first start, or after the addresses have changed. Replacing the system's resolver would lose `nsswitch.conf`.

**Test.** `a_name_is_resolved_beside_a_link_that_drops_or_rejects_packets`.
