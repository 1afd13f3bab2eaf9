# Messages that had never left were dropped after a crash

**Found by** an independent record of clients' traffic, by a model.

**How it showed.** A site crashed during a vehicle's outage. When coverage returned, 35 of 35 waiting messages were dropped, although the other site worked.

**Cause.** The standby's first packet released them with the old session. They attached through the dead primary, whose close left them in doubt.

**Fix.** A stall ends the session as soon as a connection needs it, and only a connector's new answer releases that connection. The request takes the standby unless that is stalled too.
A later check, by a model, lost 20 of 20 messages likewise beside a satellite link that carried only `realtime`. A connection whose working links all bar the forward's class now counts as stalled for it,
and an open client is then reset after the documented 15 s.

**Cost.** While the primary is stalled, the first new connection waits one round trip through the standby. It used to wait until the standby had sent a packet 250 ms after the primary's last.
With a primary that could send but not receive, the longest first byte fell from 2.1 s to 0.14 s.

**Tests.** `messages_of_an_outage_go_to_the_other_site_after_a_crash`, `a_message_waits_in_the_agent_while_the_working_link_bars_its_class`.
