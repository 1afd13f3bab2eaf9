# An outage's backlog loses messages on a slow link

**Found by** an independent check of connection bursts, by a model.

**How it showed.** A client sent 500 messages of 1 kB during an outage, each on a connection that it closed. They returned over 256 kbit/s to a service that takes 10 a second, with a listen backlog of 5. Between 171 and 245 were lost, and 455 before connection attempts were repeated. None is lost at 10 Mbit/s.

**Cause.** Not traced. The backlog reaches the gateway slowly, so its queue may grow for 10 s and look like an overload. The serial service may also block on one request.

**Still open.** No fix has been tried.

**Test.** `outage_backlog_on_slow_link` is the expected failure. It depends on timing, so its marker accepts both results.
