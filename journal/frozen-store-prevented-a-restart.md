# A frozen store prevented a restart

**Found by** an independent check of the store, by a model.

**How it showed.** A gateway was killed while an upload blocked in a frozen file system. No new gateway could start until the thaw.

**Cause.** The blocked thread outlives SIGKILL, and kept the process's descriptor table, with the sockets and the lock of the state directory.

**Fix.** The threads of a directory store have a table of their own (`unshare(CLONE_FILES)`), so the others' descriptors close when those threads end. A tokio waker writes to its runtime's eventfd, which that table lacks, so
a store thread hands each wake to a thread with the process's table. The store's runtime has no I/O driver, so that it is woken without a descriptor.

**Other options.** A probe before each write leaves a window that a busy store always hits. `close_range` with `CLOSE_RANGE_UNSHARE` is one call, but the system call filter of older systemd kills for it. A process of its own for the store
would also let the supervisor see the exit, at the cost of a protocol and a copy of every byte; it was not built.

**Cost.** One more thread, and one more wake for each report of the store.

**Still open.** A supervisor learns of the exit only when the last thread ends. systemd therefore does not restart the gateway by itself, and `systemctl restart` first waits for its stop timeouts. A sandbox that forbids `unshare`, as Docker's does, keeps the shared table.

**Test.** `a_gateway_that_is_killed_during_a_blocked_upload_can_start_again`.

## Why one process cannot exit

A write to a frozen file system waits for the thaw, and SIGKILL does not end that wait, as `exit_with_frozen_store` shows. A parent learns of an exit only after the process's last thread. A freeze can begin between any check and the write
that follows it. So a process that writes files, to its store or to its state directory, cannot be sure to exit, and only a second process could fix this. None of these was built:

| Option | What stands in its way |
| --- | --- |
| A process for the store | A protocol and a copy of every byte, and another for the state directory |
| The store's threads as processes that share the memory | Tokio's pool creates those threads, and one that is killed alone would keep its locks |
| A small parent that the supervisor watches | A pause or a measurement by process ID would reach the wrong process |

An independent check, by a model, agreed that the process cannot exit, and noted that a restart may need no second one: with `WatchdogSec=`, systemd would time the unit out. That is untried, so the bug is open and not impossible.
