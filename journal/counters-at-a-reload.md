# A reload lost two counts

**Found by** independent checks of reloads, by models.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `trenza_service_udp_refused_flows_total` fell to 0 when a reload changed the service | The count belonged to the service's dialer, which the reload replaces | The new dialer shares the count. Its warning starts empty, since the change may be its remedy |
| A message that a removed forward dropped was only logged | The metrics listed only the configured forwards | The forward's series of `trenza_service_dropped_messages_total` lasts while it holds messages, and for good once it is above 0. A forward that returns continues its queue |

**Tests.** `udp_refusal_count_after_reload`, `a_removed_forward_counts_the_message_that_it_drops`.
