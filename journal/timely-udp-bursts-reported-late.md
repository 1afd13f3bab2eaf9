# A timely feed of UDP bursts was reported late

**Found by** an independent check of [the fix for UDP backlogs](healthy-with-a-udp-backlog.md), by a model. The service needed 0.47 s for each burst, and one came every 0.5 s.

**Cause.** Linux releases a short queue's memory only once it is empty. The samples missed those 30 ms, and took the next burst for the same unread one.

**Fix.** A flow counts what it has sent between two samples. Without a drop, a queue that has grown by less than that payload has been read. That ends an unread period,
and counts as a release of at least the flow's own arrivals. The test uses the payload alone, because a service with `UDP_GRO` has little overhead for each datagram.

Bursts that took 98% of 0.8 s were still late in 16 of 120 polls. A queue therefore also counts as empty once its unread part, `idiag_rqueue`, has just fallen below a quarter of its memory.

| Feed, and its oldest datagram | Late statuses before | After |
| --- | --- | --- |
| `status_of_timely_udp_bursts`, 0.52 s | 19 of 180 | 0 |
| 50 datagrams every 0.5 s that take 0.48 s, 0.52 s | 12 to 58 of 120 | 0 |
| 20 of 1,000 bytes every 0.4 s, 0.39 s | 28 of 120 | 0 |
| A service that hangs, or reads 80% or 20% of a feed | 120 of 120 | 120 |

**Cost.** One uncontended lock for each send to a service.

**Tried.** Subtracting the flow's own arrivals before taking the highest rate of arrivals. A service that stays 2.5 s behind a burst a second was then late in 120 of 120 polls, against about 90,
and about 75 before this fix. But ages were up to 0.7 s too high, because the kernel's bytes for each datagram are known only to about a quarter.

**Still open.** That age is too low: `known_issue_a_backlog_of_bursts_has_its_age_as_its_delay`.

**Tests.** `a_queue_that_is_almost_read_counts_as_empty_unless_its_service_stops` and `a_burst_that_replaces_the_previous_one_between_two_samples_shows_a_read`.
