# A restart stored a saved file twice

**Found by** an independent check of uploads, by a model.

**How it showed.** The agent stopped during a saved file's last hash, and the producer reused the name. The 200 MiB were sent and stored again. On overlayfs, three saved versions that a reader held became five stored files.

**Cause.** A file that returned to the spool and found its name taken got a random one. The gateway recognizes content only under the same name.

**Fix.** It returns as `trenza-restored-<tag>-<name>`, and is uploaded as `<name>`. Waiting for the name was rejected, because a producer can keep it taken for ever. An earlier release uploads such a file under the whole name.

**Long names.** A name of over 226 bytes has no room for the prefix, and gets a random tag. A hidden symbolic link, which is created before the rename and deleted after the file, has the original name as its target.
Unlike a file, a link is created with its content in one step, and unlike an extended attribute it needs no right to the producer's file. The agent never follows it, and validates the name.
If the disk has no room for the link, the file is stored under the tagged name. A crash just after the removal, or a producer's deletion of the file, leaves an unused link.

**Tests.** `a_saved_file_whose_name_is_reused_during_a_restart_is_stored_once` and `a_saved_file_whose_long_name_is_reused_during_a_restart_is_stored_once`.
