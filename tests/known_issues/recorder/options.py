"""The parameters of a run."""

from dataclasses import dataclass

from recorder.record import Route

FAULT_GROUPS = ("link", "outage", "gateway", "connector", "agent", "site", "service")
PROCESS_FAULTS = ("kill", "stop", "pause", "signal", "cut", "power", "replace")


@dataclass(frozen=True)
class Options:
    """`gap_s` is the mean time between two faults of a group."""

    seed: int = 1
    duration_s: float = 120
    vehicle_count: int = 4
    gateway_count: int = 4
    connector_count: int = 2
    routes: tuple[Route, ...] = tuple(Route)
    fault_groups: tuple[str, ...] = FAULT_GROUPS
    process_faults: tuple[str, ...] = PROCESS_FAULTS
    gap_s: float = 10
    max_fault_s: float = 16
    # An agent counts a message 315 s after a node that has lost its state.
    settle_timeout_s: float = 330
    # The overloaded gateway's share of the CPU time that it has used, or 0 for no overload.
    overload_factor: float = 0
    renew_certificates: bool = False
    previous_executable: str = ""
