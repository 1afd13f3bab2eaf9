# A change of the tunnel's connector came late, and lost datagrams

**Found by** a record of clients' traffic under random faults, and by reading, by a model.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A site paused, and a vehicle with a satellite link changed its connector after 1.65 s | Its gateway's silence had put that link in use, and both timeouts followed the slowest link's RTT. The modems reached the standby after 0.6 s | The timeouts follow the slowest regular link, while one works | `a_backup_link_in_use_does_not_delay_the_change_of_the_hub` |
| A connector's pause of about 0.4 s, as at a large upgrade, lost datagrams in both directions | The change reset every stream that held packets, so that none would arrive out of order | Streams of datagrams stay for 1.5 s more | `a_change_of_the_hub_loses_no_datagram_if_the_first_has_only_paused` |

Repeating datagrams through the next connector was not built: a confirmation lags by up to 125 ms, so some would arrive twice. Keeping their flows on the first connector for the length of an upgrade would double their stall at a real failure.

**Cost.** After a short pause, the datagrams from before the change arrive behind later ones.
