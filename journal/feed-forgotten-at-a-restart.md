# A vehicle was healthy after its agent's restart had reset the feed

**Found by** an independent check of the operator's tools, by a model. The monitor did not reconnect, and the vehicle was ready, with an idle feed.

**Cause.** Only the old process knew of the feed.

**Fix.** An empty file in the state directory exists while a reset would count as a failure, and while such a failure lasts. A process that finds it starts with that failure.
The file is created before the feed's first bytes are forwarded. A write from the sampling loop would miss a crash in the first 250 ms.

| Considered | Result |
| --- | --- |
| Ignoring the file after a reboot | A monitor with a battery outlives the power loss of its router |
| An expiry | A vehicle's clock may be unset, and no other reset expires |

**Cost.** A feed's first bytes wait for the file's creation, for at most 100 ms on a blocked disk. At most two directory syncs a minute.
A monitor that was switched off while the agent was down, or without a close in the 15 s before, is `late` until it sends again. Its feed was cut, and the agent cannot know that nobody needs it.

**Tests.** `tcp_forwarding::agent_restarts`.
`monthly_bytes_survive_restarts_and_a_change_of_gateway` kills an agent with an open feed, and now expects this reason before its former one.

An independent check, by a model, finds that test as strict as before: the former reason and the bounds of the bytes remain.
It also found a false alarm: a vehicle that was switched off with an active feed was `late` on its next shift until a patient was connected. The marker is now rewritten each minute,
and removed at the start if it is 10 minutes older than the boot. A clock that is behind keeps it. Test: `a_feed_is_not_late_after_its_vehicle_was_parked`.
