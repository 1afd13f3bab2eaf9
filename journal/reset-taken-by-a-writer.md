# A reader sees the end of file after its writer has taken the reset

When an agent or gateway stopped, a program with a blocked writer and a reader on one socket read a clean end in 318 of 3,000 runs of the
project's own test.

The relay does send a reset. Linux stores it as the socket's one pending error, and whichever call comes first takes it. Later reads find
the socket closed, and return 0. Nothing that a peer sends can change that: after the first reset, the socket accepts no segment.
Reading the program's backlog first, to unblock its writer, would not cover a process that is killed or a write that starts later.

The program does get the error, from its write. The manual says that this ends both directions.

An independent check, by a model, agrees. Over plain loopback, a blocked writer took the reset and the reader saw the end of file in 7 of 200 runs.

Test: `without_a_forward_a_reader_gets_the_end_of_file_once_a_blocked_writer_has_the_reset`.

A second independent check, by a model, tried to refute this on Linux 7.3, and agrees too. `tcp_recvmsg` takes the pending error if there is one, and otherwise returns 0 for a socket that is shut down, as a reset leaves it.
The reader began after the writer's call had returned, in 10 runs of each case:

| The peer | The writer gets | The reader gets |
| --- | --- | --- |
| Resets, by `SO_LINGER` or by `AF_UNSPEC` | `ECONNRESET` | End of file |
| First sends a byte, or an urgent byte | `ECONNRESET` | End of file |
| First reads the backlog, and the program writes on | `ECONNRESET` | End of file |
| First reads the backlog, and the program has no more to write | Success | `ECONNRESET` |

So reading the backlog is a partial fix, for a program that then stops writing. It would also tell that program that its write has succeeded, although the bytes are discarded.
