# `bulk` took the more expensive link

**Found by** an independent check of the transport, by a model.

**How it shows.** The cheapest link had 1 Mbit/s, an RTT of 150 ms and 3% loss, and never failed. The other carried 11 to 31% of the bytes. With an RTT of 100 ms it carried under 1%.

**Cause.** The scheduler suspended the preference whenever a link of over 120 ms was suspect, which two lost packets in a row cause. A fast link then took a round trip's worth of its own rate. A backup did the same.

**Fix.** `bulk` leaves such a link only after 500 ms without an acknowledgment. A real failure therefore moves it up to that much later, within the bound.

**Tests.** `bulk_stays_on_a_lossy_cheapest_link` requires under 3% on the other link, in both directions, for RTTs up to 650 ms and up to 5% loss. `bulk_leaves_a_failed_cheapest_link_within_the_bound` checks the failure,
and `bulk_beside_lossy_cheapest_link` the programs.
