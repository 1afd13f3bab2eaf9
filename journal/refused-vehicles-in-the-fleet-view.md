# Refused vehicles were shown as offline, or without coverage

**Found by** an independent check of the operator's tools, by a model.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A vehicle whose certificate had expired during a clean stop stayed `offline`, outside the alert | A refusal only replaced the reasons of silent vehicles | It makes an offline one `stalled` | `a_vehicle_that_is_refused_after_a_clean_stop_is_stalled` |
| Of 30 revoked vehicles, several had "no coverage" as their reason | Each sample took only the newest refusal | It takes every name that has moved to the front of the list | `every_name_that_was_refused_between_two_samples_is_recorded` |

**Cost.** The name is unauthenticated, so anyone who reaches a gateway can make a parked vehicle `stalled` for 30 s. The row gives the refusal as its reason.

A later check, by a model, saw refused vehicles return to `offline` every 30 s: a refusal was kept no longer than the backoff of an agent. It is now kept for 90 s, which the cost above follows.
Test: `a_refusal_outlasts_the_longest_backoff_of_an_agent`.
