# A restarted gateway listed stopped vehicles as stalled

**Found by** an independent check of the operator's tools, by a model.

**How it showed.** After a crash, a gateway listed 4 of 898 cleanly stopped vehicles as `stalled` until they returned. Its peer had them as `offline`.

**Cause.** A gateway ignores a peer's copy of its own status unless that is over 1 s newer, since the transit shifts times. That also dropped a stop within 1 s of the last saved status.

**Fix.** While the own status is that of an earlier process, a copy with another report or with a stop is merged by the usual order.

**Cost.** None.

**Test.** `a_stop_just_after_the_last_save_returns_from_a_peer`.
