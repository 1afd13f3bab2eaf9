# Components of a connection, and confining its panics

## Problem

`Connection` had 240 methods in 35 files, each with access to all of its state, so none had a unit test. A panic in any of them ended the worker's
task, which stops the whole gateway.

## Confining a panic

| Option | Decision |
| --- | --- |
| Return `Option` from every lookup | Not sufficient: arithmetic and slicing panic too, and ignoring a broken invariant hides it |
| Catch around the worker's loop | Rejected without building it. Unwinding drops a batch of expired timers or events of other connections, and does not say which connection failed |
| Catch around each operation on one connection | Chosen |

Catching is off in `trenza-proto` and turned on by `trenza`, because the simulator and the fuzzers must see every panic. The worker's lock is not poisoned by a panic.

The connection's links are shared. A panic during an ACK frame drops packet records that still count in the link's congestion window, so the
window is recounted from the remaining connections. If closing panics too, the paths are dropped and the peer gets a stateless reset.
A panic outside a connection's operation still stops the endpoint, since no smaller unit of state can be discarded.

The test injects panics through a qlog output, so the product has no test hook. Its first run found a fault: the peer got a reset instead of
CONNECTION_CLOSE, because printing a backtrace outlasts three PTOs on loopback. An aborted connection now gets the longest closing period.

## Components

`Handshake`, `OverloadController` and `IdTable` own their state. Paths cannot have one owner, since validation, recovery and the scheduler all
read them, and one list for each would bring back the lookups that fail. `PathValidator` and `PathRecovery` therefore borrow one `Path` for one operation.
They return what the connection has to do, such as the link to move to or the frames to queue, and never call back.

`trenza-lab explore` gave identical packet hashes before and after: on 2,000 seeds without `PathRecovery`, and on 500 with it. CPU time and memory were not measured.

## What is left

- Opening and abandoning paths, and the choice of an acknowledgment's path, are still methods of `Connection`. They emit events and write packets.
- `Path` and most of `Link` still have fields that the whole crate sees. Five of `Link`'s moved into `ChallengePacer` and `ObservedAddress`.
- Links are still looked up by an index that panics.
