# No alert fired when every gateway was down

**Found by** an independent check of the operator's tools, by a model.

**How it showed.** With both gateways killed and every feed interrupted, Prometheus had no alert after 100 s.

**Cause.** Every rule compared a value that only a running process exports.

**Fix.** `TrenzaNoGateway` fires on the absence of the main metric. `TrenzaProcessDown` fires for any target that was a gateway or a connector within a day, which also covers gateways without `peers`.
A plain `up == 0` would fire for parked vehicles and for other programs' targets.

**Cost.** The tests need `promtool`.

**Test.** `a_stopped_backend_process_alerts_and_a_stopped_agent_does_not`.
