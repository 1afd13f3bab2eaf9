# Keeping floods, logs and listeners away from feeds

## A flood of Initial packets

The guess was that handshakes delay feeds. They were already limited to four between two rounds of input, and cost 2 ms. The cost
was the Retry: two AEAD operations and a send for each packet, about 8 µs, so one worker saturated at 115,000 to 150,000 packets a
second and feeds waited in a full socket.

| Option | Result |
| --- | --- |
| A fixed rate of Retry packets | Would turn away honest clients while the worker has time. Not built |
| A second socket for Initial packets | Would protect feeds even past overflow, but 1-RTT packets could overtake the client's Finished. Not built |
| 5,000 answers a second while more input waits, and no limit otherwise | Kept |

A feed's median, p99 and worst age in ms during 4 s of copies of a real ClientHello, each from another address. One worker on an
8-vCPU AMD EPYC virtual machine, one run each. The sender could not exceed 187,000 packets a second against the new gateway.

| Packets a second | First release | Now |
| --- | --- | --- |
| 0 | 1.0, 2.8, 5.0 | 0.8, 1.4, 3.9 |
| 5,000 | 2.9, 6.3, 11 | 2.6, 5.8, 8.1 |
| 50,000 | 2.7, 8.1, 11 | 2.7, 7.6, 12 |
| 150,000 | 53, 174, 194 | 2.4, 8.5, 11 |
| The sender's limit | 59, 479, 509 | 2.1, 7.6, 12 |

About 1 ms of what remains is the pause between reads that any steady flow causes: undecryptable copies give a median of 1.3 to 1.8 ms.

## Memory

The limits on buffered bytes and unfinished handshakes applied to each worker. Dividing them by the number of workers would
have throttled one busy worker at 32 MiB while the node was empty, so the workers add to one counter instead. It changes only
when a connection's usage crosses a multiple of 16 KiB.

## Logs

A full standard error blocked the worker that logged. A queue and a thread fix that, but not the 27,000 lines in 8 s of 60 vehicles that retry a
refused service. A limit for each statement alone would drop the record of 10,000 saved files, or of 800 vehicles that
connect. The limit is therefore on identical events, and only warnings have one for each statement too.

## Listeners

A plain limit on HTTP connections would let 128 idle ones block `/readyz`, so a new connection closes the oldest. Forwarded
connections cannot be closed like that, and a fixed limit for each would either waste or exceed the descriptor limit. Linux gives
out the lowest free descriptor, so a new socket's number tells how many are in use, and each priority stops at its own threshold.
