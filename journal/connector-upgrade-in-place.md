# A connector's upgrade in place

## Problem

A connector owns the only sockets to its services, so each of its upgrades reset every feed. The goal under 900 feeds was no reset, no lost or repeated byte, and a worst age of 250 ms.

## Options

| Option | Result |
| --- | --- |
| A second process that takes over through `SCM_RIGHTS` | Not built. Two processes would hold each socket for a while, and a kill of either needs a protocol. With `execve` the kernel makes the owner unique, and systemd keeps its PID |
| Each task stops and returns its state | Not built. A failed `execve` would then need the restore path too, which is the least tested one at the worst moment |
| **Block the workers between two polls, and copy** | Chosen. After a failure the workers just continue |
| Serialize the QUIC connections too | Not built. Their state changes with each release, and streams already survive the loss of all attachments |

Copying needs an invariant: no payload lives only in a task across an await. Three places broke it: the TCP relay's remainder and short message, and the paced UDP datagrams. They now wait in the socket's struct.
A later rewrite broke it again unnoticed, because `tokio::select!` yields before it polls any branch once the task's budget is spent. A snapshot therefore compares the bytes read from each socket with its stream's offset, and refuses the upgrade if they differ.
The other direction has no such check; its remainder is stored in the same closure that reads it.

Other decisions:

- The workers close their QUIC connections only after all of them have stopped reading. The agents' round trip then overlaps the `execve`, and the gateways' handshakes wait in the inherited UDP sockets. A closed port would look like a crash.
- Signals are blocked and read from a signalfd, because `execve` resets handlers: a SIGHUP in the gap would kill the process, and a handled SIGTERM would be lost.
- Inherited certificate chains are verified 1 s later. At about 0.2 ms each under one lock, 900 would add 180 ms to the last feed (an estimate).
- A restored stream starts on the worker of its first attachment, so that its bytes do not change threads for the rest of its life.
- The format is postcard with a version. It has no field names, so a test pins a digest of a sample with every field.

## Measurements

`scenarios/programs/connector_upgrade.toml` on a 32-vCPU AMD EPYC virtual machine, with three upgrades in each run. No run had a reset or an integrity error. The workers stood still for 42 to 88 ms.

| Gateway | Build | Worst age in ms | p99.9 |
| --- | --- | --- | --- |
| Redials after its backoff and port check, and refuses attachments meanwhile | Release | 406, 408, 411 | 327 to 329 |
| Redials at once, and holds attachments | Release | 253, 259, 323 | 132 to 150 |
| The same | No LTO | 231, 282, and 271 in an invalid run | 161 to 171 |
| Also ends a feed's attachment with a FIN | No LTO | 212, and 206 and 264 in invalid runs | 150 to 197 |

The invalid runs had a generator lag of 16 to 22 ms, on a host that took CPU time away; most in the one with 264 ms.
The FIN rests on reasoning and not on a trace: the tail was a few vehicles, about as many as lose a RESET_STREAM at 1% loss. That frame has no copy on the second link, and a FIN has one.

Gateways and agents of commit c840116 had no reset or error either, and a worst age of 323 ms, with 18 feeds on a loaded machine.
