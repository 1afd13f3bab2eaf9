# NAT64 and stale NAT mappings belong to a link's socket

**Problems.** An IPv6-only modem stayed down while an IPv4 one worked, because only the first name server's answer was used, and an IPv4 literal never reached it. Behind a destination NAT whose target had changed, a vehicle's redials kept the stale mapping alive, so it had no standby, and the next restart stalled its feed for 7 s.

**Options for the modem.**

| Option | Result |
| --- | --- |
| Ask each link's name server for each gateway | Not built. It does nothing for literals, and doubles the addresses that a vehicle dials |
| Add synthesized addresses to the gateway's entry | Not built. Each alias needs a handshake before the client knows that it is the same node |
| Find the prefix by RFC 7050, and translate at the link's socket | Chosen. The state machines see no difference. After the IPv4 modem's failure, the feed's worst age was 30 ms with a name and with a literal, one run each |

**Options for the mapping.** Pausing the redials for the mapping's lifetime would leave a vehicle without a standby for 30 to 180 s after every restart. Changing the port whenever a gateway is silent would move the whole fleet at each restart. The existing search changes it only once a gateway has answered a probe from a new port, but it ran only on a link that reached no gateway.

It now also runs for each address that the socket has sent to without an answer. A silent address does not show that the old port is at fault, since it may be dialled rarely, or be too busy for handshakes. The same probe therefore also goes from the old port, three times. In the rolling restart, the worst age fell from 7 s to 50 ms, in one run.
