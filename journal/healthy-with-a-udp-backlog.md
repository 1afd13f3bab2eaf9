# A vehicle was healthy while its UDP service was 2.5 s behind

**Found by** an independent check of the clients, by a model. The service paused for 3 s, and then read at the feed's rate of 50 datagrams a second.

**Cause.** A fall of the queue's length ended the delay [unless the queue overflowed](healthy-with-a-slow-udp-service.md). If it did, the delay was the duration of the overflow, and no datagram's age.

**Fix.** Linux releases a queue's memory in batches of up to a quarter of the buffer. If at most 7 of 32 intervals show a fall, each is taken for one batch.
The age is the time since the earliest sample whose bytes the later batches have not used up. The arrivals that hide part of a batch are assumed at their highest rate, which lowers the age.

| Service | True age | Reported before | Reported after |
| --- | --- | --- | --- |
| Reads at the feed's rate after a pause | 2.5 s | 0.05 s; ready in 197 of 209 polls | 2.4 s; ready in none |
| The same, with a buffer of 4 MiB | 3.0 s | 2.3 s | 3.5 s |
| Reads 40 of 50 datagrams a second | 3.2 s | 44 s and growing | 3.0 s |
| Ten timely ones that never catch up, with even and bursty feeds | 0.3 to 0.95 s | Under 0.1 s | At most 0.03 s too high; late in 0 of 500 polls |

**Rejected.** Dividing the queue's length by the flow's rate. Other flows and programs share the queue, so a busy and timely service would be late.

**Cost.** A flow takes ten samples a second instead of one while such a backlog lasts, and keeps up to 3 KiB of them.

**Tests.** `the_delay_of_a_constant_backlog_is_its_age` and `a_long_queue_of_random_lengths_has_no_delay`. Two inputs of `reads_end_no_delay_while_the_queue_stays_long_and_overflows` describe a backlog of 3 s,
and expected the two wrong answers, 10 s and 0. They now expect that age. Two new inputs with short batches assert the former results.

## Short batches

A service that read a batch in under 0.45 s looked like a busy one. A second window now admits 33 falls in 96 intervals, which random lengths reach with a probability below 1e-6 too.
A service that stayed 0.70 s behind, with batches of about 0.33 s, was reported at 0.02 s, and is now at 0.74 s. The cost is ten samples a second during such a backlog.

**Still open.** Batches under 0.3 s are not told apart. Without an overflow, the queue holds at most four, so the hidden age is under 1.2 s. With one, the delay of batches under 0.45 s is still the overflow's duration:
their low estimate would call a feed timely that loses datagrams. `known_issue_a_backlog_that_is_released_at_every_second_sample_has_a_delay` is expected to fail.

**Tests.** `a_backlog_that_is_released_in_short_batches_has_a_delay`. A third input of `reads_end_no_delay_while_the_queue_stays_long_and_overflows` describes a backlog of 3 s and expected 0.
It now expects that age, and a new input with shorter batches asserts the former result.
