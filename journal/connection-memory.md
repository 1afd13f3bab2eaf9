# Memory for each connection

## Problem

S1 needed 11.9 to 12.3 KiB for each connection, against a target of 10, and 9.8 with `MIMALLOC_ALLOW_THP=0`, which costs a
tenth more CPU. In the server's memory, the huge pages that hold small blocks were nearly full. The 36 MB for
larger blocks were 55% touched, mostly by tables that had since grown: mimalloc keeps a 512 KiB page for each size class and thread.

## Options

KiB for each connection in S1, one figure for each run.

| Option | KiB | Note |
| --- | --- | --- |
| Before | 12.0, 11.9, 12.1 | |
| `MIMALLOC_PURGE_DELAY=0` | 11.6 | |
| mimalloc built with 32 KiB slices, and with 16 KiB | 11.5; 10.9, 11.1 | Needs an environment variable at build time |
| jemalloc, and with huge pages | 9.7; 9.9 | S2 took 10% more CPU, with one arena. Its page size is fixed at build time, which matters on ARM vehicles |
| Smaller structures | 11.3, 12.1 | On a busy machine |
| Smaller structures, and blocks of 10 to 512 KiB from the system allocator | 9.9, 9.9, 10.0, 10.0 | |
| And path IDs of 128 bytes, and room for one waiting task instead of four | 9.7, 9.7, 9.7 | Chosen |

Medium blocks from glibc might have slowed bulk forwarding. Three pairs of simultaneous runs gave 5.6, 4.0 and 4.8 Gbit/s for each gateway core,
against 5.1, 5.9 and 4.2 with mimalloc alone: no difference that shows through that noise.

Only a step to a lower size class saves anything:

| Block | Before | After | Class before | Class after |
| --- | --- | --- | --- | --- |
| Connection | 1,688 | 1,496 | 1,792 | 1,536 |
| Four paths | 1,856 | 1,792 | 2,048 | 1,792 |
| Eight path IDs | 1,344 | 1,024 | 1,536 | 1,024 |

The last two fill their classes exactly, so one more field in either costs 256 bytes for each connection.

## A vehicle with one connection

The simulated heap of `nat_reboot` at `--scale 0.05` rose from 29 MiB in the first release to 73, and a leak was the suspect. It is none: the heap
grows by 0.6 MB after the warm-up, against 0.5 before. A histogram of live blocks by size, with a backtrace for each, gave these bytes for each vehicle:

| Blocks | Count | Bytes |
| --- | --- | --- |
| Links | 3.2 | 7,000 |
| Resumable streams and their buffers, with the lab's state | 3.7 | 7,400 |
| Path IDs and the peer's connection IDs | 16 | 3,800 |
| Tables of four paths, of which 1.6 are used | 2 | 3,600 |
| Streams | 5.5 | 3,100 |
| Connections | 2 | 3,100 |

The standby doubles the connections and links of such a vehicle, and each feed has a stream on both nodes. A table of paths now grows to 1, 2 and 4 entries, an idle
connection frees its send queue's tree node and its list of stall probes, and the lab boxes a feed's first state. Together they gave 67 MiB; they were not measured apart. With one
node, and so no standby, it is 36 MiB against the release's 27. A stream then shrank from 560 to 512 bytes, which is one size class.

A standby without link state would halve the rest, but it could not send at once, which is its purpose.
