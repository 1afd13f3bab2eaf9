# Counters fell at a reload

**Found by** a review of every counter in `/metrics`, by a model.

**How it showed.** After a reload that changed a forward's class, its `service_*` and `resumable_*` counters restarted at 0.

**Cause.** A changed forward is a new object, with its own counters.

**Fix.** It starts from the totals of the forward with its labels. Sharing the counters was rejected, because the feed's state reads them as those of its own streams.

**Cost.** What the replaced forward's open connections carry afterwards stays uncounted.

**Test.** `a_changed_forward_keeps_its_counts`. The table of faults also checks every counter at each scrape.
