# An upgrade with backlogs reset the feeds

**Found by** an independent check of connectors, by a model.

**How it showed.** With 2.3 GB waiting for a stalled service, an upgrade in place paused for 3.4 s, and all 64 feeds failed over to another connector.

**Cause.** Both programs together copied every buffered byte six times while all streams stood still.

**Fix.** Before its check, the old program copies each backlog of 16 KiB or more to a file in memory, while the streams run. The snapshot omits what that file still covers. The new program
serves the other streams first, and completes these on another thread, by class. Only attachments of the same vehicle and service wait for that. If over 256 MiB would still
have to be copied in the pause, the upgrade is refused.

| Option | Result |
| --- | --- |
| Only refusing | Not built. A stalled service would block every upgrade |
| Fewer copies in the pause | Not built. One copy into new pages on each side remains, so the pause would still grow by seconds |
| A forked child that writes the state while its parent executes | Not built. The child of a threaded process may take no lock, and its failure would come too late |

The same case now pauses for 0.28 s.

**Cost.** The state has a new format, so a downgrade to 0.5 needs a restart. An upgrade from 0.5 still has the long pause. The `execve` frees the old memory, which remains proportional to it.

**Tests.** `the_state_that_is_written_in_the_pause_omits_the_backlogs`, and `check_partial_snapshot` in `streams_are_exact_through_upgrades_in_random_schedules`.
