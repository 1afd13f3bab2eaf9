# Another class's transfer kept a dead feed open

Found by an independent check of the core, by a model. A modem lost its route to the primary gateway, while a Wi-Fi link for `bulk` had a transfer with it.
A direct `realtime` connection delivered nothing and got no reset for all 40 s observed.

**Cause.** A verdict closes no connection while the gateway's data arrives at over 4 kB/s, because acknowledgments may be queued behind it. That rate included links that bar the connection's class.

**Fix.** Each class has its own rate, over the regular links that permit it. There is no cost on the wire.

**Test.** `transfer_on_a_restricted_link_does_not_keep_another_class_open`.
