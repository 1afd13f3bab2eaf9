# A local service's response was discarded as a remote one's

**Found by** independent checks of connectors, by a model.

**How it showed.** A service on the connector's host answered and closed with unread input while the vehicle had no coverage. Its response was lost if it closed during an upgrade in place, or if `source_addresses` named another address of the host.

**Cause.** A service counted as local if `getpeername` returned the socket's own address. That call fails after a reset, and a host has several addresses.

**Fix.** `SO_PEERNAME` answers after a reset too, and the address is compared with all of the host's.

**Tests.** `a_service_is_local_after_its_reset`, `a_response_to_another_source_address_precedes_its_reset_after_an_outage`.
