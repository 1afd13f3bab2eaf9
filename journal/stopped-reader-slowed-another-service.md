# A stopped reader slowed the vehicle's other services

**Found by** an independent check of connectors, by a model.

**How it shows.** Beside 16 transfers to a service that had stopped reading, a transfer to another service of that connector and class fell from 38 to 3.4 Mbit/s.

**Cause.** By reading: a vehicle's class has one window budget (`resumable/sessions.rs`). The stalled streams hold it, which leaves a new one 64 KiB in a round trip.

**Open.** `transfer_beside_stopped_reader` is expected to fail.
