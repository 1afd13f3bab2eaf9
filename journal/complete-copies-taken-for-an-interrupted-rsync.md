# Complete copies were taken for an interrupted `rsync`

**Found by** an independent check of [the fix for unfinished restores](unfinished-restores-were-adopted.md), by a model.

**How it showed.** Uploads failed with "the copy of the store is still being written".

| Trigger | Cause | Fix | Test |
| --- | --- | --- | --- |
| A complete `rsync -a` to a new ext4 disk | `lost+found` counted as an unfinished directory | An entry that last changed before the copy's root and markers does not count | `a_complete_rsync_to_a_new_file_system_is_accepted` |
| A new node joins a store that was moved under 6fe6360 and used since | A saved file's ctime differs from its mtime, so it counted as restored after the root | A restored entry's mtime must precede the root's restore | `a_new_node_accepts_a_copy_in_which_release_6fe6360_has_saved_a_file` |
