# A tunnel's connection was never retired

**Found by** an independent record of clients' requests, by a model.

**How it showed.** With a tunnel and fewer than four connectors, a drain lasted its whole `drain_timeout_s`, and the vehicle kept two gateways in use afterwards.

**Cause.** A gateway holds a session request for a connector that does not exist yet. It did not notice the request's reset, and retires a connection only once all its streams have ended.

**Fix.** A request that waits for a connector ends with its stream.

**Cost.** None.

**Test.** `an_abandoned_request_for_an_absent_connector_delays_no_retirement`.
