# Connections through a connector hung from half their limit on

Independent checks of load and of forwarding, by models, saw new connections get neither an answer nor a reset: from about 4,100 on if each had
carried much data both ways, and otherwise beyond the limit of 8,192. A gateway's crash stalled 8,190 `realtime` streams for 14 to 67 s.

**Cause.** The QUIC connection and the gateway both counted attachments against 8,192, and a stream has up to two, or four while it moves. A client
took a refused attachment for a failed gateway, and tried again for 6 minutes. The acceptor's own 8,192 also let one class lock out the others.

**Fix.** The programs allow 32,768 QUIC streams, and a gateway counts an attachment as a quarter of a socket. The connector's limit of sockets is
therefore the first that a vehicle meets, and it resets at once. A stream that has never reached its peer fails after 15 s of refusals or without
a free QUIC stream, which covers released gateways and the library. One that has reached its peer keeps trying, since it holds a program's state.

**Not chosen.** Closing idle attachments for reports would not cover a standby or a move. A gateway that parsed attachments would no longer be a plain relay.

**Cost.** One vehicle can hold four times as many streams on a gateway, and 8,192 on each of several connectors.

**Tests.** `a_connection_beyond_the_limit_is_reset_and_another_class_connects`, `only_a_new_stream_fails_after_15_seconds_beyond_a_limit` and
`each_stream_at_the_limit_may_have_four_attachments`.
