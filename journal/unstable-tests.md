# Tests that fail in some runs

## Problem

A build that had passed every check failed the next run of the same checks. One passing run says little about 200 tests of real processes, so the suite was repeated:
31 times with 20 tests at once on 8-vCPU machines, and the tests that need root, a browser or other programs 10 times on a busy 32-vCPU machine.

| Symptom | Runs | Cause | Change |
| --- | --- | --- | --- |
| A remounted spool did not count as a power cycle | 1 | Another test's `unshare --mount` had copied the mount, so the file system was never unmounted, and the agent was right. A loop of `unshare` reproduces it | The test mounts in its own namespace |
| A read returned `EINTR` instead of a reset | 1 of 17 | Probably SIGCHLD of another test's child. A socket with a timeout restarts no call | Such calls are repeated |
| noq had received 11 of 12 PATH_ABANDON frames | 1 of 720 | The last came 11 ms later, over a link with 1% loss | The test waits for it |
| Fixed ports were in use | 8 failures in 14 | Those machines' ephemeral ports began below 32,768 | None; the tests need Linux's default range |
| Two video flows passed their 3 s deadline | 5 of 7 whole suites on 32 vCPUs; 0 of 1,000 elsewhere | `fork` stopped the emulated links; see below | The testbed spawns without a fork |

## The video flows

The first guess was a lost retransmission, because the damage began with the link failure. 1,600 simulated vehicles had no gap over 232 ms. A failing test now prints each node's status, and the
second failure showed that the fastest link had carried only 270 kB in the 3 s before it failed. The second guess was the compilers that ran beside it, until it failed three more times without them.

The relay's own counters gave the cause. All tests' emulated links run in one process of about 600 MB, and the testbed's `pre_exec` made each start of a program a `fork` of that process.
A watchdog shell now replaces the parent death signal, so that `posix_spawn` applies. One run of each:

| | `fork` | `posix_spawn` |
| --- | --- | --- |
| Late packets of that test's relay | 580 of 845 | 0 of 1,183 |
| Its longest lag | 507 ms | 6 ms |
| All process tests | 51 s | 44 s |

The product's part is real, and repeated pauses show it in simulation: the controller takes the late acknowledgments for a queue. These are the frames on time of two 1.6 Mbit/s flows on three links, with a node that runs for 5 to 100 ms between pauses, for 8 of 12 s:

| Pauses | Commit 6558d14 | Now |
| --- | --- | --- |
| 10 to 100 ms | 100% | 100% |
| 10 to 300 ms | 65% | 73% |
