# Services on Unix sockets

**Problem.** Writes to services were over half of a connector's CPU time, because a loopback write also runs TCP's receive path. A Unix socket avoids that, but has no reset.

| How a service learns of an abort | Result |
| --- | --- |
| `ECONNRESET`, by a close with unread input | Not enough: it needs a byte from the service, and a monitor's service may send none. It was [added later](#whether-an-abort-can-be-an-error) |
| A trailer or a control message at a clean end | Not built: every service would have to parse it |
| A clean end is a shutdown, and the relay closes only after the service | Kept. A killed process closes, so the safe answer needs no code to run |

The relay is that of TCP, with the kernel's two facts in place of `TCP_INFO`: an error means a close with unread input, and `EPIPE` without one a clean close.

**No registration for writes.** The kernel signals room after each read of the service (`unix_write_space`), which would be one event for each message. A blocked writer registers a copy of the descriptor instead.

**The delay of a feed.** `SIOCOUTQ` gives the memory of the unread writes, and not their bytes. `sock_diag` has the bytes, but finds a Unix socket by a scan of all of them, so it was not used.
The relay counts an upper bound of each write's memory, which makes the delay a lower bound.

**Gain.** A connector's cores for 192 feeds, in three alternating runs of release builds on four cores of a busy virtual machine. The generator lagged in all of them.

| Release 0.4, TCP | TCP | Unix |
| --- | --- | --- |
| 0.170, 0.245, 0.215 | 0.170, 0.207, 0.224 | 0.153, 0.150, 0.166 |

## Whether an abort can be an error

An independent check, by a model, agrees that it cannot be in general, and finds a fix for some services. In `net/unix/af_unix.c`, `unix_release_sock` gives the peer `ECONNRESET` only if the closing socket has
unread input, or is a connection that was never accepted. The relay is the connecting end, so only the first applies. On Linux 7.3, a relay wrote four bytes and then ended. A close and SIGKILL gave the same results:

| Before its end, the relay | The service reads |
| --- | --- |
| Does nothing, sets `SO_LINGER` to 0, or shuts down both directions | End of file |
| Sends an urgent byte, a pipe's descriptor, or its own descriptor | End of file |
| Disconnects with `AF_UNSPEC`, which fails with `EINVAL` | End of file |
| Has read the service's greeting | End of file |
| Has read the greeting's last byte only with `MSG_PEEK` | `ECONNRESET` |

**The partial fix.** The relay leaves the service's latest byte unread, and reads it before a clean end. Each abort and kill is then an error. With `SO_PEEK_OFF`, a peek skips that byte and reports
`EAGAIN`, the end and errors as a read does. The offset stays with the socket, so an upgrade in place needs no new state. It costs one system call for each read of the service's output and two for each connection, and none for its input.

**Only after a short write.** The byte keeps its whole buffer charged to the service, and `unix_writable` is false while a quarter of `SO_SNDBUF` is in use. A service that polls before it writes, as Python's does with a timeout,
would then wait for ever. The relay cannot read the peer's `SO_SNDBUF` without a scan of all sockets, so it assumes the least, 4,608 bytes, and retains a byte only from a burst of up to 192.
Tests: `each_byte_is_read_once_and_a_retained_one_blocks_no_writer`, `a_service_that_has_answered_reads_an_abort_and_a_crash_as_errors`.

That does nothing for a service that only reads (`silent_unix_service_reads_an_abort_as_an_error`). Holding a message until it is complete would hide a client's abort, but not a kill
during the write, and cannot serve a feed.
