# A distributed stream's reports waited behind its upload

**Found by** an independent check of the library, by a model.

**How it showed.** After an upload had moved from Wi-Fi to 256 kbit/s, the stream's downlink stopped for 33 to 45 s. A pause of its only node stopped that node's reads for 25 to 36 s.

**Cause.** The pipe had accepted about 1 MiB for the fast link, and the client's window updates and answers followed it. A distributed stream has no attachment for reports.

**Fix.** The client replaces an attachment in which a report has waited for 500 ms and four round trips on a working link, and still follows 128 KiB. For an answer behind a download,
it assumes the backlog that preceded the previous answer. The new attachment answers the node's first request before it carries data.

| Not built | Reason |
| --- | --- |
| An attachment for reports | `accept_distributed` returns a stream for each pipe. Released nodes would serve it as a second stream, and a joined pipe has no result that existing handlers expect |
| A lower limit on a pipe's unsent bytes | QUIC's limit already follows the rate. The backlog dates from before the rate fell |
| Confirming a paused node's client with a QUIC ping | A reset that is a frame in the pipe would not precede that answer |

**Cost.** The node's handler starts again, and may read the bytes of the last 250 ms twice. A transfer for whose reports nothing waits keeps its attachment.
The downlink above no longer stops, and the node's reads resume 1.3 s after its pause.

**Tests.** `a_node_gets_its_answer_beside_an_upload_that_was_buffered_for_a_faster_link`, `a_client_gets_its_answer_beside_a_distributed_download_that_was_buffered_for_a_faster_link`.

**Open.** A report still waits behind up to 128 KiB, which is 4 s at 256 kbit/s (`known_issue_node_gets_its_answer_beside_a_short_backlog`).
