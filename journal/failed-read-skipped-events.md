# A failed read or a lost file skipped events for good

**Found by** a design review and an independent check of routers, by models.

**How it showed.** A new gateway never got its peer's history if the peer's `events.db` was locked for 8 s. One whose file was corrupted in use did not fill the new file.

**Cause.** A failed read became an empty batch that claimed to be complete. After the file's replacement, the cursors in memory still covered the lost records.

**Fix.** The read is an error, and the reader keeps its cursor. New events must not wait behind a disk that stays broken, so the process continues in a new log, which it serves from memory.
A corrupt or deleted file begins a generation without cursors. An agent asks for its log's cursor on each stream, and sends everything again if the gateway has less than before.

**Cost.** One more round trip of about 200 bytes for each stream of events. An agent of release 0.5 does not notice a file that a gateway loses in use, so only that gateway's peers refill it.

**Tests.** `an_unreadable_log_is_copied_later_and_delays_no_new_event`, `a_file_that_is_lost_in_use_is_filled_again`, `a_vehicle_refills_a_history_that_is_deleted_in_use`.
