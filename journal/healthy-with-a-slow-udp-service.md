# A vehicle was ready while its UDP service was 8 s behind

**Found by** an independent check of recent fixes, by a model. A service read 10 of 50 datagrams a second, and `/readyz` was 200 in a fifth of the polls.

**Cause.** Any fall of the queue's length restarted [the delay](healthy-with-a-hung-udp-service.md).

**Fix.** It continues if the queue has overflowed since the previous fall and keeps over half of its length.

**Cost.** A service that stays overloaded makes its feeds `late` even if the datagrams that it does not lose wait only briefly.

**Test.** `reads_end_no_delay_while_the_queue_stays_long_and_overflows`.
