"""Records what programs send and receive through Trenza under faults, and checks that against the promises."""
