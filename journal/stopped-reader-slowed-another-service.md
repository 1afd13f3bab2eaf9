# A stopped reader slowed the vehicle's other services

**Found by** an independent check of connectors, by a model.

**How it shows.** Beside 16 transfers to a service that had stopped reading, a transfer to another service of that connector and class fell from 38 to 3.4 Mbit/s.

**Cause.** A vehicle's class has one window budget (`resumable/sessions.rs`). The stalled streams hold it, which leaves a new one 64 KiB in a round trip.

The budget of unconfirmed bytes had the same fault for downloads, and nothing bounded the sum over all vehicles: 256 MiB of windows and 64 MiB unconfirmed for each.

**Fix.** Each session, which is one forward, may use an eighth of its class's budget whatever the others hold. Windows stop growing once a connector holds 768 MiB unread, and writers wait at 256 MiB unconfirmed, both beyond 64 KiB for each stream.
The other service now gets 37.6 Mbit/s.

**Failed attempt.** Charging windows when they are granted made the bound strict. An independent check of the change, by a model, showed its price: credit cannot be taken back, so 1,512 idle connections that had each sent 1.2 MB held the total for good,
and another vehicle got 6 of 40 Mbit/s. The total now counts bytes, so windows that were granted earlier can still fill on top of it.

The first 64 KiB of a stream are the protocol's initial credit. Refusing them would mean not reading an attachment, which blocks the gateway's connection for every vehicle. So the number of connections bounds them.

**Cost.** A session allocates a budget for each class that it uses. Once stopped services hold the total, a new forward gets 256 KiB in a round trip.

**Tests.** `transfer_beside_stopped_reader`, `writers_of_all_owners_wait_at_the_total_limit`, and those of `resumable/budget.rs`.
