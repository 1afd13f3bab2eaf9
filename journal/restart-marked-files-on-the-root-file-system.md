# A restart marked complete files on the root file system

**Found by** reading the [rules for power cycles](spool-retention.md), by a model.

**How it showed.** With the spool on an overlay root whose disk sysfs does not name, each start in a new mount namespace marked the files that were open or written meanwhile as `.possibly-truncated`.
By the source, so did every start before Linux 6.8, as on a router with UBIFS or JFFS2 below its overlay.

**Cause.** Only the unique mount ID stood in for such a disk. systemd gives each start a new one, and older kernels have none.

**Fix.** A process's root file system stays mounted for as long as it runs. If the spool is on that of process 1, the device number and that process's start time identify the mount too.
`/proc/1/mountinfo` and `/proc/1/stat` give both without a privilege. A new container has another start time, and so still marks its files.

**Cost.** Two more reads of `/proc` at each start. Where `hidepid` hides process 1, nothing changes.

**Still open.** Any other mount [cannot be told from a new one](leads-without-a-fix.md), nor can a restarted container's overlay. UBIFS, JFFS2 and ZFS were not available for a test.

**Test.** `an_unlogged_file_on_the_root_file_system_is_marked_only_after_a_restart_of_process_1`.
