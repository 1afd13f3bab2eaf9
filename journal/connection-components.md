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

`Handshake`, `OverloadController`, `IdTable`, `AckFrequency` and `Liveness` own their state. Paths cannot have one owner, since validation, recovery and the scheduler all
read them.

| Option for state that several components need | Decision |
| --- | --- |
| One list of paths for each component | Rejected without building it: the lists have to agree, which brings back the lookups that fail |
| Components return a list of actions, which the connection applies | Used at first, and the reason why opening and abandoning stayed in `Connection`. Abandoning a path queues a frame, requeues its flight and emits an event in a fixed order, so the list would repeat the logic |
| Components borrow the parts that they need, for one operation | Chosen: `PathManager`, `Acknowledger`, `LossRecovery`, `Scheduler` and `StallRecovery` |

Two small types made the last option possible. `SendQueues` returns a packet's frames to their senders, and `EventSink` reports events. `fixture.rs` builds the same
parts without a connection, so each component has unit tests.

The first version moved `Connection` past its allocator size class of 1,536 bytes, because each new struct has its own padding. The existing size test caught
that; two durations are now stored as integers.

The fast path for received stream data had its own list of conditions. Now every step of the general path widens the packet's `UpdateScope` unless it
only changes the receiver's state, so a new frame type takes the full update by default. The timers and the fast path share `is_ack_left_to_group`.

| | 6558d14 | Before the path manager owned the lifecycle | Now |
| --- | --- | --- | --- |
| Methods in `impl Connection` | 235 | 211 | 132 |
| Their files | 35 | 28 | 26 |
| Their lines | 5,626 | 4,707 | 2,760 |
| Files in the largest call cycle | 22 | 17 | none |
| `links[..]` and `paths[..]` outside tests | 340 | 334 | 0 |
| Fields of `Link` that the crate sees | 33 | 32 | 18, all components |
| Fields of `Path` that the crate sees | | 21 | 4, all components |

The counts come from a text search, which finds slightly fewer methods than the 240 above.

## Lookups

| Option | Decision |
| --- | --- |
| Keep `Index`, and return a permanently failed link for an absent ID | Rejected without building it: no call site changes, but writes to that link vanish silently |
| Paths hold a counted reference to their link | Rejected without building it: connections move between threads, so each access would need a lock |
| `get` and `get_mut` return `Option`, and `Links` and `PathTable` have no `Index` | Chosen. The compiler then keeps it so |

Most call sites already handled a path without a link, so `path.get_link(links)` replaced them without a new branch. `Peers` has no `Index` either.
A client's gateway candidates and dials are still indexed: the first are never removed, and the index of a dial is not stored.

## Equivalence and cost

`trenza-lab explore --first-seed 1 --count 2000` gave identical packet hashes before and after each step, except that the step which added `PathRecovery` ran 500 seeds.
The schedules have only Trenza peers; the protocol and interoperability tests cover the code for others.

The machine was busy with other work, and has no hardware counters. The cost is therefore the instruction count of release builds under
`valgrind --tool=cachegrind --cache-sim=no`, each step against its own parent, on one thread. It does not include cache misses.

- **Peak:** `peak.toml` without its fault, shortened to 20 s, with `--simulate --scale 0.01 --node-count 1`; 17.5 billion instructions.
- **NAT:** `nat_reboot.toml` with `--simulate --scale 0.004 --node-count 1`; 7.6 to 8.6 billion.
- **Random:** `explore --first-seed 1 --count 15`; 11 billion.

| Step | Commits | Peak | NAT | Random |
| --- | --- | --- | --- | --- |
| Panic isolation, `Handshake`, `OverloadController` | 848098a to c66e93a | +0.15% | +0.24% | +0.22% |
| `PathValidator`, `LossDetector`, `PathRecovery` | 3a52003 to f90482f | +0.36% | +0.58% | +0.68% |
| Optional lookups, `Link`'s parts, `PathManager`, `Acknowledger`, `LossRecovery` | 5e077cf, 1da203e | +0.09% | +0.03% | +0.04% |
| `Scheduler`, `Liveness` | d6a5c28 | +0.05% | +0.06% | +0.15% |
| **Sum, of the whole simulation** | | **+0.7%** | **+0.9%** | **+1.1%** |
| The same instructions, of the transport with its cryptography | | +0.8% | +1.4% | +1.6% |
| The same, of `trenza-proto`'s own functions alone | | +2.2% | +2.4% | +2.2% |

A real process also spends time in the kernel, so its share is below the middle row. The nodes' peak heap, which the simulator reports in steps of 64 KiB, was the same
before and after every step: 14.1 MiB and 3.2 MiB. The move of stall recovery was not measured, because it belongs to [another change](stall-probes.md).

The guess was that optional lookups would cost the most. They cost almost nothing, since indexing made the same check before it panicked.

## What is left

- `Closing` owns the close frame and its repetition. Entering that phase, and the glue between the handshake and TLS, are still methods of `Connection`. Both act on nearly all of its parts.
- `Scheduler`, `StallRecovery` and `SendQueues` have crate-visible fields, so that `Connection` can build them. Those fields are only references.
