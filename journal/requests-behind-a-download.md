# A connector's requests waited behind its download

**Found by** an independent check of the core, by a model.

**How it showed.** Four clients shared 256 kbit/s, and a service closed with unread input after each response of 100 kB. Every client got 88 to 97 kB and a reset.
After a connector's pause of 1.2 s, the uplink of a connection that was downloading stopped for 13 to 15 s. After a node's crash, a distributed upload repeated about 1 MiB, for 8 to 35 s.

**Cause.** A request for a report waits behind its sender's backlog. The client opened an attachment for reports in three special cases, none of which was the acceptor's own request, and
unasked reports came once in a quarter of the window. The relay took 3 s without an answer or progress for an outage.

**Fix.** One rule replaces the cases for pauses: a backlog in either direction opens the attachment for reports. The client recognizes the peer's backlog by an answer that is late while data
keeps arriving, or by reads that keep ending within a frame for an RTT and 200 ms. The second sign needs no request, and also works where many streams leave long gaps between each one's packets.
Any receiver that sees it also reports every 8 kB, at most once in 250 ms. The wire format is unchanged.

A first version reported every 250 ms, however little had arrived. In a downlink's outage, each probe of the vehicle then added a report to the direction that had failed.
`feed_backlog_through_both_gateways` stalled on 9 of 160 seeds instead of 6. With the threshold, the same 6 stall as before.

**Cost.** A download that lasts longer than about 0.3 s takes a second QUIC stream, and four reports a second. Idle streams send nothing more.

**Tests.** `a_request_does_not_wait_behind_its_senders_backlog`, `the_sender_of_a_backlog_sees_steady_progress`.

**Open.** With `Hedging::Permanent` and one gateway, the acceptor would copy every byte to that attachment, so there is none (`known_issue_permanent_hedging_with_one_gateway_answers_beside_a_backlog`).
