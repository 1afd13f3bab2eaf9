# A changed billing day, or a crash, forgot a link's usage

**Found by** a trial of the manual, by a model.

**How it showed.** After 5 MB and a change of `billing_day`, the usage was 2 kB and the limit was lifted. A crash 15 s after an upload of 9 MB forgot all of it.

**Cause.** Bytes were recorded only by month, and saved once a minute or for each 0.5% of the limit.

**Fix.** A month also has the bytes of each recent day, which move to their new month. Moving the whole month was rejected: it would count up to 30 days of the previous period against the limit.
A link with a limit is saved within 10 s once it has carried 1 MiB. Saving each byte before it is sent would make the feed wait for flash memory.
The first version kept 32 days, which left older days in a month that a later billing day made the present one. The seeded test and an independent check, by a model, both showed that; it keeps 63.

**Cost.** `usage.json` grows by about 2 kB for each link. Such a link causes up to six saves a minute instead of one, and at most one further save for each MiB.

**Tests.** `any_change_of_the_billing_day_counts_the_days_of_the_new_month`, `bytes_without_a_day_follow_a_later_change_of_the_billing_day`, `megabytes_of_a_link_with_a_limit_are_saved_within_10_s`.
