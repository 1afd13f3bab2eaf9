"""Which routes worked at each time of a record."""

import bisect
import itertools
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from recorder.record import Fault, Record, RecordedService, format_agent, format_link
from recorder.violations import is_relevant


class Wait(NamedTuple):
    """`ratio` is `duration_s` over promise 3's bound."""

    ratio: float
    duration_s: float
    start_time: float


def is_reachable(
    record: Record, failed: set[str], node: str, service: RecordedService | None
) -> bool:
    """Whether a gateway that vehicles can reach leads to `node`, and that accepts `service` if given."""
    gateways = [node] if node in record.gateways else record.gateways
    return not failed & {node, f"{node}/{service}"} and any(
        not failed & {gateway, f"{gateway}/vehicles", f"{gateway}/{node}"}
        for gateway in gateways
    )


class Timeline:
    """One vehicle's view. Each start and end of a fault that concerns it begins an interval."""

    def __init__(self, record: Record, vehicle: int) -> None:
        self.record, self.vehicle, self.agent = record, vehicle, format_agent(vehicle)
        self.faults = [
            fault
            for fault in record.faults
            if is_relevant(fault.targets[0], self.agent)
        ]
        intervals = [(each.start_time, each.end_time) for each in self.faults]
        self.times = sorted({0.0, *itertools.chain(*intervals)})
        self.failed_targets = [
            {
                target
                for fault in self.faults
                if fault.start_time <= time < fault.end_time
                for target in fault.targets
            }
            for time in self.times
        ]

    def list_faults(
        self, targets: Sequence[str], start_time: float, end_time: float
    ) -> list[Fault]:
        return [
            fault
            for fault in self.faults
            if fault.start_time <= end_time and fault.end_time >= start_time
            if any(target in targets for target in fault.targets)
        ]

    def split_interval(
        self, start_time: float, end_time: float
    ) -> Iterator[tuple[float, float, set[str]]]:
        """Yields the start, end and failed targets of each part."""
        start_time = max(start_time, 0)
        index = bisect.bisect_right(self.times, start_time)
        while start_time < end_time:
            part_end_time = min([end_time, *self.times[index : index + 1]])
            yield start_time, part_end_time, self.failed_targets[index - 1]
            start_time, index = part_end_time, index + 1

    def compute_bound(
        self, failed: set[str], nodes: Sequence[str], service: RecordedService | None
    ) -> float | None:
        """1 s plus three round trips of the best working link, or None without a route to any of `nodes`."""
        rtts_ms = [
            rtt_ms
            for index, rtt_ms in enumerate(self.record.link_rtts_ms[self.vehicle])
            if format_link(self.vehicle, index) not in failed
        ]
        has_node = any(
            is_reachable(self.record, failed, node, service) for node in nodes
        )
        if rtts_ms and has_node and self.agent not in failed:
            return 1 + 3 * min(rtts_ms) / 1000
        return None

    def measure_outage(
        self, start_time: float, end_time: float, nodes: Sequence[str]
    ) -> float:
        """The time without a route to any of `nodes`."""
        return sum(
            end - start
            for start, end, failed in self.split_interval(start_time, end_time)
            if not self.compute_bound(failed, nodes, None)
        )

    def find_worst_wait(
        self,
        start_time: float,
        end_time: float,
        nodes: Sequence[str],
        service: RecordedService | None = None,
    ) -> Wait:
        """Considers each part that has a route, without the time in which the recorder did not run."""
        worst = Wait(0, 0, start_time)
        for start, end, failed in self.split_interval(start_time, end_time):
            if bound_s := self.compute_bound(failed, nodes, service):
                lag_s = sum(
                    max(0, min(end, lag_end) - max(start, lag_start))
                    for lag_start, lag_end in self.record.lags
                )
                duration_s = end - start - lag_s
                worst = max(worst, Wait(duration_s / bound_s, duration_s, start))
        return worst

    def find_recovery_time(self, start_time: float, duration_s: float) -> float:
        """The end of the first `duration_s` after `start_time` with a route and without a fault in the backend."""
        first_time = start_time
        for _, end, failed in self.split_interval(start_time, self.record.end_time):
            has_fault = any(not target.startswith(self.agent) for target in failed)
            if has_fault or not self.compute_bound(failed, self.record.gateways, None):
                first_time = end
            elif end >= first_time + duration_s:
                break
        return first_time + duration_s
