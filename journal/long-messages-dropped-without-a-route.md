# Long messages were dropped after 15 s without a route

**Found by** two independent checks, by models.

**How it showed.** The only connector was stopped for 20 s, or the agent started without coverage. Messages of 150 kB and more were dropped after 15 s; shorter ones arrived.

**Cause.** The search for a route was repeated only for a socket with a FIN, which a full receive buffer holds back.

**Fix.** A [record](connection-record.md) waits until its deadline. The 15 s apply only to a client that a probe has just found open.

**Cost.** The agent reads up to 24 MiB of a forward's remote clients ahead, to find their FINs.

**Test.** `a_long_message_waits_for_a_gateway_for_longer_than_an_open_client`.
