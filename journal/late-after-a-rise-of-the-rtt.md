# A timely feed was late for 11 s after a rise of the RTT

**Found by** an independent check of the status, by a model, with a rise from 30 to 650 ms.

**Cause.** The bound used the link's recent minimum RTT, whose window is about 11 s.

**Fix.** The smoothed RTT replaces it while that is at least three times as high, and at most 750 ms. Always taking it would let every queue raise the bound.

**Cost.** A queue of up to 750 ms raises the bound at once, where it did so after 11 s.

**Test.** `a_steep_rise_of_the_rtt_counts_before_the_minimum_has_followed`.
