# `bulk` took the more expensive link

**Found by** an independent check of the transport, by a model.

**How it shows.** The cheapest link had 1 Mbit/s, an RTT of 150 ms and 3% loss, and never failed. The other carried 11 to 31% of the bytes. With an RTT of 100 ms it carried under 1%.

**Cause.** By reading: `scheduler/admission.rs` suspends the preference whenever a link of over 120 ms is suspect.

**Open.** `bulk_beside_lossy_cheapest_link` is expected to fail.
