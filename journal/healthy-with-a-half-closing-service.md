# A vehicle was healthy while its service half-closed each connection unread

**Found by** an independent check of the clients, by a model, after the [fix for unread requests](healthy-with-unread-requests.md). The feed had one connection for each message.

| Cause | Fix |
| --- | --- |
| After both FINs, the kernel no longer shows the service's queue, and its close sends no reset. The clean end counted as a read | The relay's FIN waits up to 1 s for the service's first read, if the service has sent its FIN, or if the previous connection ended with neither a response nor a visible read |
| Notices ended with the connection, and count for 2.5 s | From the second discarded request on, they continue until a visible read, for at most 15 s or twice the interval between the two |
| A connector forgot a vehicle's history within a second of its last stream | It keeps it for 150 s |

A read of only the PROXY header no longer counts as a read of the request. A delayed FIN first counted as a second unread message, so one abandoned connection kept a feed late
in 9 of 24 runs of an existing test. It now belongs to the message before it (`a_later_fin_is_no_second_unread_message`).

**Rejected.** Delaying every `realtime` connection's FIN. A service that responds and closes without reading would then send a reset where it sent none.

**Cost.** A service on the same host that never responds gets up to every second FIN only after its first read, later by a quarter of that wait and about 1 ms. One that reads only after the FIN waits 1 s.
The wait at a service that has not half-closed was [later removed](withheld-fin-delayed-a-serial-service.md).

**Not covered.** A service on another host, one that reads and then discards, and connections over 150 s apart.

**Tests.** `a_feed_is_late_throughout_while_its_service_half_closes_and_does_not_read` failed in all six cases before. It also asserts that a service that half-closes and then reads is ready.
`the_delay_of_repeated_discards_lasts_until_the_next_request`.
