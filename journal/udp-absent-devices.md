# Two absent devices blocked a forward's other replies

**Found by** an independent check of forwarding, by a model: two devices left the vehicle's LAN while they received video, and half of a third program's datagrams were lost or late.

**Cause.** A datagram that waits for ARP counts against its socket's send buffer, up to `unres_qlen_bytes` (208 KiB) for each neighbor. All sources of a forward share one socket, which had the default 208 KiB.

**Fix.** The socket requests 8 MiB. Linux doubles that, so it holds 78 such queues with the package's `net.core.wmem_max`.

A socket for each device would need `SO_REUSEPORT`, and could take datagrams from the listening one. Not built.

Sixty devices still filled a buffer of 8 MiB, and made 303 of 1,000 other datagrams late. Every 10 ms of sending, the forward now checks whether its buffer is half full. If so, it reads the kernel's
neighbor table, and drops the datagrams for unresolved hosts. ICMP errors would come 3 s too late. A device behind an absent router is not covered.

**Tests.** `replies_to_a_device_that_has_left_do_not_block_other_sources`, `replies_to_devices_that_have_left_never_fill_the_forwards_socket`.
