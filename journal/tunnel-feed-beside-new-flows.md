# Hundreds of new `realtime` flows delay a tunnel's feed

**Found by** an independent check of the tunnel, by a model.

**How it showed.** With two connectors and a link of 1 Mbit/s, 300 `realtime` connections that opened at once stalled a feed for 2.1 s.

**Cause.** Each new flow opened a stream to every connector, with an attachment through both gateways, and the feed took turns with all of them in its class.

**Fix.** A vehicle has at most 16 dedicated `realtime` streams to a connector that it has yet to confirm. Further flows use the 8 shared streams, and get their own with a later packet.
A shared stream announces one flow a second to the other connectors, so a SYN is now exempt from that limit.

**Cost.** Such a flow can be reordered once, as one beyond the limit of 256 streams already could.

**Tests.** `few_realtime_streams_open_at_once_and_each_flow_gets_one_later`, `tunnel_feed_beside_new_realtime_flows`.
