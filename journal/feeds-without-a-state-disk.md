# Feeds without a state disk

## Problem

An agent did not start once its SD card was remounted read-only, or under an emulator without `PR_SET_THP_DISABLE`. Four checks that start all three
programs, on a read-only disk with and without earlier state, on a full one, and with 13 optional system calls failing, all failed on c840116.

## Options

| Option | Result |
| --- | --- |
| Ignore every error of the state directory | Not built: a mistyped path or a wrong owner would go unnoticed, and lose the saved revocations at each restart |
| Move the state to `/run` or `/tmp` | Not built: a fallback that commands would have to search for |
| Continue only after an error that means a failed disk | All four checks pass |

## Decision

The last. The first version missed a shut-down XFS, whose `EIO` a recursive directory creation reports as `EEXIST`, and a secret that the disk had emptied.

A seccomp filter that denies `flock`, `chmod` or `prlimit64` still stops the start. Those calls are not optional on any Linux.
