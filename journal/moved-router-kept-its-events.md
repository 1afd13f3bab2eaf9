# A moved router gave its new ambulance the old one's history

**Found by** an independent check of identities, by a model. A trial of the manual, by a model, found that an agent listed its own events for any name.

**Cause.** An agent stored its events as `self`, and a gateway filed them under the connection's name.

**Fix.** Events are stored under the certificate's name, and only those of the present name are sent or listed. Each message names its vehicle, since an older connection may have the former certificate.
The rows of release 0.5 get the name that the agent has at its first start.

**Cost.** An agent that is rolled back to release 0.5 no longer lists those events itself. The gateways still do.

**Tests.** `a_router_with_a_new_name_has_none_of_its_former_events`, `unnamed_events_of_release_0_5_get_the_first_name`.
