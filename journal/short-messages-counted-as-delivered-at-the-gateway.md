# A short direct message counted as delivered once its gateway had it

**Found by** an independent check of clients' records, by a model.

**How it showed.** A direct service stopped accepting. Once 4 MiB of unanswered messages were in its queue, 21 of 40 later ones of 2 kB were dropped after 10 s, although no service had seen them. Release 0.5 loses none.
If the agent crashed while 20 short ones waited at the gateway, it counted none of them.

**Cause.** Up to 4 KiB, the agent asked for no [receipt](delivery-receipts.md), since the service's answer would show the delivery. It took QUIC's acknowledgment for that answer, ended the message's part in the held count,
and kept its copy only if a budget had room.

**Fix.** Such a message is delivered at the service's first byte or end. Without one, the agent asks for a receipt 100 ms after the acknowledgment.

**Cost.** One short stream for each direct message whose service takes longer than that to answer or close. A gateway of release 0.5 gives no receipts, so both faults remain beside one.

**Tests.** `they_outlast_a_refusal_beside_the_copies_of_unanswered_messages` and `they_are_counted_after_the_agents_crash`, in `waiting_messages.rs`.
