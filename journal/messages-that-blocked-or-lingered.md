# Guesses about messages delayed other clients

**Found by** independent checks of connectors, limits and clients' traffic, and a review, by models.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| 2,100 messages in doubt kept a forward from accepting | They counted towards the memory that stopped the listener | They leave the [queue](connection-record.md) | `messages_in_doubt_block_no_new_connection` |
| A message arrived 561 s old | Each stage had its own 5 minutes | One deadline | `no_message_is_delivered_after_its_deadline` |
| A LAN client's stream to a refusing service got no reset | An exhausted budget counted as a FIN | Beyond 16 MiB it is reset and counted | `an_endless_stream_to_a_refusing_service_is_reset` |
| An open client of a hung service waited 310 s | The node took 15 KiB or a FIN for a message, and held it | The node refuses, and the agent, which knows its client, decides | `open_clients_of_a_hung_service_are_reset` |
| A half-closed `realtime` request missed its failover | A finished stream gave up its session and discarded the verdict | The agent gets the verdict first | `a_half_closed_request_is_reset_at_the_failover` |
| The agent took 309 MiB, and kept 200 | All streams opened at once, and an idle allocator returns nothing | A window, and purging during each backlog | `a_backlog_of_long_messages_has_bounded_memory_and_returns_it` |

**Cost.** A hung service's messages cross the link again every 11 s, up to the window's 4 MiB.
