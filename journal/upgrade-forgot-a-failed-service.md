# An upgrade forgot a failed health check

**Found by** an independent check of connectors, by a model.

**How it showed.** After an upgrade in place, or a restart, 52 of 100 new feeds went to a hung local service.

**Cause.** A service counted as available until its first verdict, which for a hung one takes 5 s.

**Fix.** The snapshot passes on each verdict and each refusal. After a restart, a service with a `health_check` is announced only once that has passed. Waiting after an upgrade too would
move the sessions of healthy services to other connectors.

The test showed a second cause. Whenever any connector's service began to divert connections, the others counted as worse than it until their first probe, so their sessions moved to it
for up to 0.5 s. A session now leaves for that reason only after a failed probe.

**Cost.** An upgrade from 0.5 has no verdicts to pass on, and behaves as before.

**Tests.** `connector::upgrade::health`.
