# Absent vehicles held the window slots

**Found by** an independent check of the operator's tools, by a model.

**How it showed.** Beside four S3 uploads of killed agents, a fifth got 18 of 50 Mbit/s at an RTT of 200 ms, against 39.

**Cause.** An upload kept its slot until its attempt ended.

**Fix.** It releases the slot after 10 s without progress. That alone would lift the bound on memory, because a window cannot shrink.
An upload that resumes and finds no free slot is therefore interrupted, and continues on a new stream.

**Cost.** That upload sends its unsaved bytes again, and has its large window until its next saved part.

**Tests.** `an_idle_upload_releases_its_window_slot_and_needs_one_to_resume`.
