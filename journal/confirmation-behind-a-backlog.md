# A pause of 1.5 s stalled a transfer through a connector for 10 to 32 s

An independent check of the core, by a model, paused an agent during a download on a link of 500 kbit/s. The link stayed full, but the program
got no byte until the backlog had drained.

After a pause, nothing is delivered until the other end has answered a request for a report. That answer followed the 650 kB that the connector
and the gateway had buffered on the same attachment.

The client now opens its attachment for reports when it waits for a confirmation on a stream with much data. It cannot know of the acceptor's
pause, so it also does that when it has a backlog and gets any request but the first. Opening one for every large transfer would have been
simpler, but doubles the attachments that count towards a gateway's limit. A hedged stream has its standby attachment instead, if there is a second gateway.

With only one gateway, a hedged stream still waited behind its backlog: 11 to 13 s in an independent check, by a model. It now gets the attachment for
reports too, until it has a standby. An accepting end takes that for a standby, but copies data to it only if the primary has stopped delivering.
`Permanent` hedging would copy every byte to it, so that mode has none.

Test: `the_confirmation_after_a_pause_does_not_wait_behind_the_backlog`.
