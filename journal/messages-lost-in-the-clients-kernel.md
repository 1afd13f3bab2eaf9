# Long messages died in their client's kernel

**Found by** an independent check of the connection's record, by a model.

**How it showed.** A LAN client with an RTT of 40 ms wrote 100 to 400 kB and closed, at the start of an outage of 285 s. None of 4 messages arrived, and none was counted.

**Cause.** The rest of each message waited in the closed socket, behind the agent's full window. Linux discards such a socket once its probes have backed off to 120 s, which takes 255 to 340 s. The agent took the reset for an abort.

**Fix.** After 100 s without data, the agent grows the socket's receive buffer, so its own kernel takes the rest and the FIN. A reset after such a wait is counted.

| Option | Result |
| --- | --- |
| Read ahead into the agent's memory | Not built. Its 24 MiB hold only 80 messages of 300 kB |
| `SO_RCVBUF` | Not built. The default `net.core.rmem_max` of most kernels allows 416 kB |
| **Raise `SO_RCVLOWAT`, lower it again, and peek** | Chosen. A socket then took 4.2 MB at once. Without the peek, it did so only at the client's next probe |

**Cost.** Up to 4 MiB of the kernel's memory for each such connection, within `net.ipv4.tcp_mem`. An open LAN client that is blocked that long gets the larger buffer too.

**A buffer that cannot hold the message.** The buffer gets at most half of the maximum of `net.ipv4.tcp_rmem`. With 6 MiB there, an independent check, by a model, lost 8 of 60 messages of 3.9 MB that waited for a slow link:
the buffer had grown to its limit at once, and the rest died 255 s later. It now grows by 256 KiB after each 100 s without data, and each step restarts the client's timer. So such a message lasts about 20 minutes, and most
take less kernel memory. Reading the excess would have taken 36 MB in that check, and 24 MiB are allowed.

**`SO_RCVBUF` beyond that limit.** The first table dismissed it for the kernel's default, but the package and the manual set `net.core.rmem_max` to 8 MiB, which allows a buffer of 16 MiB.
A step that the low-water mark cannot make now uses it, if a spare socket shows that the result is larger. With a `tcp_rmem` of 128 KiB and a wait of 450 s, four messages of 2.2 MB then arrived whole, and did not before.

**Tests.** `messages_that_wait_only_for_a_slow_service_do_not_expire`, `messages_that_exceed_the_largest_receive_buffer_outlast_a_long_wait`, `messages_outlast_a_long_wait_although_tcp_rmem_permits_no_growth`.
