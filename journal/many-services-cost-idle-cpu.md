# 1,024 services cost an idle gateway 0.2 cores

**Found by** an independent check of limits, by a model.

**Cause.** Twice a second, the gateway cleared each service's probe result. Each change of a connector's state copies that state to detect it, with the names of all services.

**Fix.** A result is cleared once. The gateway takes 0.01 cores instead of 0.19.

**Test.** `a_gateway_gets_the_states_and_notices_of_only_its_vehicles` counts the calls.
