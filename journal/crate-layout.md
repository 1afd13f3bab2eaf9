# The crates, and how tests are selected

## Problem

`trenza-cli` had 33,000 lines, and ten of its modules formed one cycle: messages named upload and
connector types, and the relays and uploads read a daemon's configuration. Nine of the library's modules
formed another. `scripts/test` chose among 156 ignored tests by substrings of their names.

## Crates

Messages and status types went to a leaf crate, `trenza-wire`. That removed most edges, and the rest
needed only `SpoolOptions`, `ServiceConfig` and a list of peers in place of whole configurations.

In the library, a `Connection` and its worker refer to each other by nature: the worker creates the
handle, and the handle locks the worker. They became one module. Streams and pause guards add their
methods to `Connection` from their own modules, so the public API is unchanged.

`tests/repository/test_module_cycles.py` follows `crate::` and `super::` paths and the root's re-exports.
It does not see a call of a method that another module has added to a type. It skips unit tests, which
were the only cause of the lab's cycle.

## The core's layers

24 of `trenza-proto`'s 41 top-level modules formed one cycle, which looked like a redesign and was put off twice.
A search for the order of modules with the fewest imports against it found only 22. They had three causes:

| Cause | Change |
|---|---|
| Plain values stood in the module of their first user (`LinkHealth`, `LinkId`, `InterfaceConfig`, `QlogSink`) | Each moved below its users |
| `recovery` held a path's records, one path's loss recovery, and logic across paths | `packet_space`, `path` and `recovery` |
| `stall` held a link's probe queue, and logic that asks the scheduler | `stall` and `stall_recovery` |

Moving the path manager above `recovery` would also have worked, but would have opened the private fields of `Path`
to the whole crate. The packets of 150 random schedules have the same hashes before and after.

## Errors of uploads

Downcasts through `anyhow` decided whether a file was retried, deleted or refused. An enum that implements
`std::error::Error` would not have been safer, since any `?` in an `anyhow` function wraps it again
without a warning. The two enums therefore do not implement that trait. The conversion showed that
`ENOSPC` from two renames in a directory store had never counted as a full disk, because its error had
another type than `io::Error`. Such an attempt now waits for space like any other.

## Selecting tests

| Option | Result |
|---|---|
| nextest groups | Not tried. Their filters match names, packages and executables, so a renamed root-only test would leave its group |
| Running all ignored tests | Fails without root, and includes measurements that need an idle machine |
| Prerequisites in the `#[ignore]` reason | Chosen. A reason that the script does not know makes the test run |

Four tests that were no measurements by their reasons had never been selected:

| Test | Run in the dev profile, on a busy machine | Now |
|---|---|---|
| 100,000 random schedules of resumable streams | Passed in 38 s | Runs in the slow lane |
| Every pair of paths | Five cores, and unfinished after ten minutes | A measurement |
| 5,000 connections | 43 MiB, of which 23 with one connection; its bound of 32 MiB is for a release build | A measurement |
| A file of 5 GB | Not run; its syncs would delay the tests beside it | A measurement |

## Libraries that were not adopted

- `sd-notify` 0.5.1 connects to `NOTIFY_SOCKET` as a path, so it cannot reach an abstract socket, which
  sd_notify(3) allows and a test of ours uses.
- `procfs` reads the boot ID and mappings. The mount table stays ours, because it must keep paths that
  are not UTF-8 as bytes, and shares its decoder with `/etc/fstab`.
