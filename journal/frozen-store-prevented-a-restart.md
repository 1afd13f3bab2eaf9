# A frozen store prevented a restart

**Found by** an independent check of the store, by a model.

**How it showed.** A gateway was killed while an upload blocked in a frozen file system. No new gateway could start until the thaw.

**Cause.** The blocked thread outlives SIGKILL, and kept the process's descriptor table, with the sockets and the lock of the state directory.

**Fix.** The threads of a directory store have a table of their own (`unshare(CLONE_FILES)`), so the others' descriptors close when those threads end. A tokio waker writes to its runtime's eventfd, which that table lacks, so
a store thread hands each wake to a thread with the process's table. The store's runtime has no I/O driver, so that it is woken without a descriptor.

**Other options.** A probe before each write leaves a window that a busy store always hits. `close_range` with `CLOSE_RANGE_UNSHARE` is one call, but the system call filter of older systemd kills for it. A process of its own for the store
would also let the supervisor see the exit, at the cost of a protocol and a copy of every byte; it was not built.

**Cost.** One more thread, and one more wake for each report of the store.

**Limit.** A sandbox that forbids `unshare`, as Docker's does, keeps the shared table.

**Test.** `a_gateway_that_is_killed_during_a_blocked_upload_can_start_again`.

## Why one process cannot exit

A write to a frozen file system waits for the thaw, and SIGKILL does not end that wait, as `exit_with_frozen_store` shows. A parent learns of an exit only after the process's last thread. A freeze can begin between any check and the write
that follows it. So a process that writes files, to its store or to its state directory, cannot be sure to exit, and only a second process could fix this.

## A restart under systemd

Under systemd 252, a gateway was killed while an upload blocked in its frozen store.

| Option | Result |
| --- | --- |
| `WatchdogSec=60` | The feed returned after 418 s: the watchdog, and four stop timeouts of 90 s. Those cannot be short, since they bound the drain too. A watchdog also kills a process that was only paused |
| A process for the store, or its threads as processes | Not built. The first needs a protocol and a copy of every byte, and in the second, one that is killed alone would keep its locks |
| A shell script as the parent | Not kept: a copied unit would need one more file, and would not start without it |
| **A parent in the program, with `KillMode=process`** | The feed returned after 1.6 s with `systemctl kill -s KILL`, after 3.5 s if only the gateway was killed, and after 4.6 s with `systemctl restart` and a drain of 2 s |

The parent passes a pipe to the gateway. The store's threads do not have it, so it ends exactly when the sockets and the lock are free. The parent then waits up to 2 s for an exit code, and exits.
The gateway has a parent death signal, so none outlives its unit. The unit asks for the parent by `TRENZA_USE_PARENT=1`, which an earlier release ignores. Any other start has one process, as before.

**Cost.** The parent takes 6 MiB of anonymous memory, and is the unit's `MainPID`.

**A regression.** At first the parent forwarded SIGTERM as it was. An independent check, by a model, found that a rollback to the unit of 0.5, which signals both processes, skipped the drain in 8 of 57 runs: a second SIGTERM ends it.
The parent now sends SIGUSR1, and the gateway counts each source by itself. Test: `a_signal_to_both_processes_begins_the_drain_and_a_second_one_ends_it`.

**Still open.** A write to a frozen state disk blocks a thread that has the sockets, so neither a gateway nor a connector can start again before the thaw.
Without the parent, a supervisor sees no exit, as `exit_with_frozen_store` shows.

**Tests.** `the_parent_of_a_gateway_that_ends_during_a_blocked_upload_exits`, `the_parent_forwards_a_reload_and_a_stop_and_has_the_gateways_exit_code`. The unit was checked in a container with systemd, which the tests do not have.
