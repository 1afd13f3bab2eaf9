# A failed file starved behind oversized files

**Found by** an independent check of the operator's tools, by a model.

**How it showed.** A 2 MiB file was not saved in 400 s with 31 MiB free, while three 40 MiB files waited for space.

**Cause.** Those gave their slots only to untried files, and this one had released its slot earlier.

**Fix.** A file that is ready counts as waiting again 60 s after its failure.

**Cost.** While the store refuses more than three large files, they take turns, and each turn hashes the file again.

**Tests.** `a_failed_file_competes_for_a_slot_again`.
