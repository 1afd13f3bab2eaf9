# Uploads never tried the gateway whose store worked

**Found by** an independent check of stores, by a model.

**How it showed.** With two of three mounts blocked, 13 attempts in 420 s alternated between those two. With one gateway that has no store, every retry after the other's outage went to it.

**Cause.** The agent returned to its primary gateway after 10 s, and forgot the other gateways' refusals with their connections. Attempts last 30 s, or are up to 5 minutes apart.

**Fix.** Refusals outlast their connections, so attempts visit the gateways in turn. The primary's delay starts only once another gateway has saved something, and doubles until the primary has too.

Turns alone would make a file wait one backoff for each gateway. If a store fails before 64 KiB have arrived, the file therefore tries the next gateway at once, up to four in a round. Doing so after
any failure would multiply the data that a full store wastes.

With more than four gateways, the search for the next had a backoff of its own, during which attempts repeated the first four. For uploads it now has none.

**Cost.** `trenza send` still gives up after four rounds, which may be single attempts. While a shared store is down, each backoff has up to four short attempts instead of one.

**Tests.** `gateway_choice::stores`, `refused_attempts_visit_the_gateways_in_turn_whichever_connections_are_released`.
