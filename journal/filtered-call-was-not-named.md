# A filtered system call was not named

**Found by** an independent check of the manual's promises, by a model.

**How it showed.** Under a seccomp filter, a directory store failed with only "Operation not permitted".

**Cause.** The check at the start tried five of the store's calls. Creating the ID file also used `renameat2`, whose fallback ignores `EPERM`.

**Fix.** The check tries each call that the store needs, through the function that the store uses. The ID file is linked, like every saved file.

**Cost.** None.

**Test.** `a_filtered_call_is_named_unless_files_are_saved_without_it`.
