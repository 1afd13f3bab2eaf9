# A feed resumed late after the rebinding of a long undersized link

**Found by** an independent check of the fixes to the core, by a model: 3.9 to 4.8 s on a link of 650 ms, whose bound is 2.95 s.

**Cause.** Small messages do not reveal the MTU, so the validation [stayed padded](rebinding-of-an-undersized-link.md) for three probe timeouts, which the bound does not have on a long link.

**Fix.** On a link whose least RTT is over 300 ms, it stays padded for one probe timeout. The feed now resumes after 1.5 s.

**Tried.** A limit of one second on every link. That also applied behind an overloaded gateway, where the further MTU validations added packets, and `node_added_beside_a_full_one` failed.

**Cost.** On a long link, one lost challenge or response is enough for an unpadded validation, and the MTU is then validated separately.

**Test.** `small_messages_resume_in_time_after_a_rebinding_of_a_long_undersized_link`. It was not run without the fix; the fault was seen on the programs.

## The backlog

An MTU of 576 bytes still took 4.3 to 6.1 s. The gateway sent its backlog in full-size packets until their loss showed the link to be undersized, which takes four round trips, and
stall probes of 600 bytes did not pass either.

A rebinding that was validated only after the padding was dropped now limits the gateway's packets to 548 bytes, until the padded challenge that follows is answered. Without an answer
the link becomes undersized. Stall probes respect the limit. In simulation the downlink's worst age fell from up to 9.9 s to at most 2.1 s, over 64 cases with MTUs of 576 and 1,200 bytes.

**Cost.** After a slow validation of a full-size link, packets are small for one round trip, and larger datagrams are dropped meanwhile. That does not apply while the gateway reports a queue.
The vehicle's own backlog still waits for the detection, with gaps of up to 2.2 s.

**Tests.** `backlog_stays_in_small_packets_after_a_rebinding_of_a_long_undersized_link` and `slow_validation_of_a_full_size_link_limits_its_packets_only_briefly`.
