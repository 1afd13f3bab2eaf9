# A new undersized link counted as working and carried nothing

**Found by** an independent check of the core, by a model. An only link with an MTU of 1,200 stopped every flow when its interface restarted. In other runs, such a link kept a feed on its gateway
after the other link failed, and a direct connection hung through nine verdicts.

**Cause.** A new link's validation was always padded, while small probes made the link healthy. The choice of a gateway and the verdict looked only at that health.

**Fix.** If a new link has answered probes for a probe timeout, and a class that it permits has no validated working link, the client's challenges drop their padding.
Our gateway answers and challenges alike. Both ends then keep packets small until a full-size probe passes. Flows resume after 0.5 to 0.7 s on the programs.
An earlier gateway pads its response, so a link may still stay unvalidated; it then serves and carries no class in a verdict. That part has no test of its own.

**Not chosen.** Dropping the padding beside a working link. The undersized one would attract `realtime` data, and cannot carry large datagrams.

**Tried.** Three probe timeouts, as for a rebinding: 2.1 s at an RTT of 200 ms, against 0.9 s.

**Cost.** A further deviation from RFC 9000 section 8.2. After several lost challenges, an only full-size link sends small packets for 100 ms and a round trip.

**Limits.** QUIC's handshakes need full-size packets, so no connection starts on such a link. By the code, neither does one move to it once an outage has used up its path IDs.
With only the downlink limited, the takeover from a failed link took up to 1.2 s at an RTT of 10 ms: padded challenges use up the gateway's amplification budget, so it answers few probes.

**Tests.** `feeds_continue_after_the_interface_of_an_undersized_link_restarts` and `link_that_never_passed_full_packets_is_used_only_once_the_other_fails`.

## Random schedules

With the fixes to dials, address checks and [challenges](challenges-counted-as-data.md), 12 of 10,000 schedules from seed 785000000 fail, against 14 on 959df59 and 11 on 6fe6360.
Ten of those 14 are stalls, as are all of the others. One of the two further stalls also occurs on the code just before these fixes. The other, 785007432, misses its bound by 52 ms.
With 60 other seeds, that schedule fails three times both with and without them.

**Open.** Both limits have a test at the recovery bound: `known_issue_link_with_an_undersized_downlink_takes_over_within_the_bound` and `known_issue_connection_without_a_path_id_moves_to_an_undersized_link`.
After seven restarts in one outage, a feed resumes in time; after eight, not within 100 s. That limit has since been [removed](migration-to-an-undersized-link.md).
