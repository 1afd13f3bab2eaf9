# A gateway's buffer hid its loss of the connector

**Found by** an independent check of the core, by a model.

**How it showed.** When the primary lost its connector, a connection stopped for 5.5 s if another of its forward was downloading at 256 kbit/s.

**Cause.** Any byte from the route ended the gateway's report of the connector's silence, although the download's bytes came from the gateway's buffer.

**Fix.** Only the answer to a probe from after the report ends it. Other bytes still postpone the deadline of an ordinary probe, whose answer may wait for its turn among many streams.

**Cost.** After a connector's pause, streams may move if the standby answers over 300 ms sooner.

**Test.** `buffered_bytes_do_not_refute_a_gateways_report_of_silence`.

**Open.** A library's own gateway that reports no silence hides the fault until its buffer is empty (`known_issue_download_leaves_a_gateway_that_reports_no_silence`).
