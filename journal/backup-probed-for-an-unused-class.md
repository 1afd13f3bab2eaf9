# A backup link was probed for a class that nothing used

**Found by** an independent check of the core, by a model: 470 MB of satellite a month beside a modem that bars `bulk`, with nothing to upload.

**Cause.** A backup left standby if it was the [only link of any class](backup-in-use-probed-as-idle.md).

**Fix.** Only used classes count: each connection's default class, and those in which the client has sent. `bulk` counts only while the connection has streams, or once it has sent such datagrams.

**Cost.** If only the backup carries a class that does not count, what a server starts to send in it can wait 25 s after a rebinding.
An idle connection of a higher class that only the backup carries still keeps it off standby.

**Tests.** `unused_class_that_the_modem_bars_adds_no_probes_on_the_satellite_link` and `backup_leaves_standby_for_an_upload_that_it_alone_carries`.

The fix was withdrawn once, together with [another](new-streams-behind-busy-ones.md), because `Connection` exceeded its size class.

## A session counted as a transfer

**Found by** a further independent check, by a model: an unused `bulk` forward through a connector still cost 720 MB a month, because the stream of its resumable session stays open.

**Fix.** The client marks that stream as idle once the session is issued. The programs then use 14 MB.

**Cost.** After a rebinding of the backup, such an unused forward can learn of its session's end 25 s late. A new stream ends the standby at once.

**Test.** `open_bulk_stream_adds_probes_on_the_satellite_link_unless_it_is_marked_idle`.
