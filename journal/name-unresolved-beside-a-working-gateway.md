# A name kept a captive portal's answer while another gateway answered

**Found by** an independent check of the core, by a model. The vehicle never had a standby, and its direct connections failed for over 30 s when the first node drained.

**Cause.** After a prompt answer from the system, the links were asked only if no gateway at all answered.

**Fix.** They are also asked if a handshake has verified no address of that answer. Until one of any answer is verified, that repeats with a backoff from 2 to 60 s.
A backup link is asked only while no regular one works. The drain now costs new connections 0.4 s.

**Not chosen.** Asking every link at every refresh, which costs metered bytes when nothing is wrong.

**Cost.** For a name whose node has never answered, two queries a minute for each server on each regular link.

**Test.** `a_name_is_resolved_beside_a_captive_portal_while_another_gateway_answers`.
