# A drain waited for connections whose close was lost

**Found by** the runs on [several hosts](several-hosts.md): up to five connections outlasted most drains, despite their pings.

**Cause.** A client that has forgotten a connection answers the ping with a stateless reset. On the handshake's path, the server still used the client's first connection ID, which has no
reset token (RFC 9000 section 18.2), and so ignored the answer. The existing test had three paths. The cause was found in simulation; the runs on several hosts were not repeated.

**Fix.** Before the ping, the server changes to a spare ID on such a path.

**Cost.** One RETIRE_CONNECTION_ID and one NEW_CONNECTION_ID frame for each connection that stays for the first ping. A vehicle without coverage still keeps the node until `drain_timeout_s`, as it should.

**Test.** `a_draining_node_finds_lost_closes_of_connections_with_one_path`.
