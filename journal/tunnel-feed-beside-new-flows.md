# Hundreds of new `realtime` flows delay a tunnel's feed

**Found by** an independent check of the tunnel, by a model.

**How it shows.** With two connectors and a link of 1 Mbit/s, 300 `realtime` connections that open at once stall a feed for 2.1 s.

**Cause.** By reading: each new flow opens a stream to every connector, and the feed takes turns with all of them in its class.

**Open.** A limit on the streams that are being opened would send further flows to the shared streams. It is not built. A shared stream announces one flow a second, so replies through another connector would then wait for their introductions.
`tunnel_feed_beside_new_realtime_flows` is expected to fail.
