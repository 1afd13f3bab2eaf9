# A reader on overlayfs blocked a name

**Found by** an independent check of the operator's tools, by a model.

**How it showed.** While a program had a saved file open, no later file with its name was uploaded.

**Cause.** The saved file kept its entry, and its name in `.trenza-removing`, during the wait.

**Fix.** It waits in a subdirectory of its own, and gives up its entry. The sync log lists those subdirectories too; their files had escaped its marks.

**Cost.** The status does not count a saved file that waits. If the disk has no space for the subdirectory, the name stays blocked during the wait.

**Tests.** `a_reader_of_a_saved_file_delays_no_later_file_with_its_name`. `a_file_that_a_crash_left_in_a_probe_directory_is_uploaded` now begins with a real crash, because a spool without a log marks its files.
