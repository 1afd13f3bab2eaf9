"""What the checkers report."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from recorder.record import NEVER, Flow, Record, ServiceFlow, format_agent

CONTEXT_S = 10


class Violation(NamedTuple):
    """Of one rule's violations, those with the highest `severity` are printed."""

    rule: str
    flow: Flow | None
    time: float
    description: str
    severity: float = 0


def format_violation(record: Record, violation: Violation) -> str:
    """Describes `violation`, with the faults that may have caused it."""
    flow = violation.flow
    if flow is None:
        return f"  {violation.description}"
    agent = format_agent(flow.vehicle)
    service = flow.service if isinstance(flow, ServiceFlow) else "upload"
    faults = [
        f"{fault.start_time:.1f}-{fault.end_time:.1f} {fault.kind} {' '.join(fault.targets[:3])}"
        for fault in record.faults
        if fault.start_time <= violation.time + CONTEXT_S / 2
        and fault.end_time >= violation.time - CONTEXT_S
        and is_relevant(fault.targets[0], agent)
    ]
    return (
        f"  {violation.time:.1f} s, flow {flow.id} of {agent} ({service}, from {flow.start_time:.1f} s): "
        f"{violation.description}\n    faults: {'; '.join(faults)}"
    )


def is_relevant(target: str, agent: str) -> bool:
    """Whether `target` is in the backend, or in the vehicle of `agent`."""
    return not target.startswith("agent") or target.partition("/")[0] == agent


def describe_operations(record: Record) -> Iterator[str]:
    """The overload, the renewals and the upgrades that the run has had."""
    if overload := record.overload:
        yield (
            f"overload: {overload.gateway} had {overload.core_limit:.2f} cores from {overload.start_time:.0f} to {overload.end_time:.0f} s, "
            f"was throttled for {overload.throttled_s:.0f} s, and reported it in {overload.packet_count} packets"
        )
    states = record.final_states.values()
    if record.expiry_time != NEVER:
        count = sum(each.has_valid_certificate for each in states)
        yield f"renewal: {count} of {len(states)} daemons have replaced certificates that expired at {record.expiry_time:.0f} s"
    if any(fault.kind == "upgrade" for fault in record.faults):
        count = sum(each.is_upgraded for each in states)
        yield f"upgrade: {count} of {len(states)} daemons run the new program"


def format_report(
    record: Record, violations: Iterable[Violation], example_count: int = 3
) -> str:
    by_rule, lines = defaultdict(list), []
    for violation in violations:
        by_rule[violation.rule].append(violation)
    for rule, matching in sorted(by_rule.items()):
        matching.sort(key=lambda each: -each.severity)
        lines.append(f"{rule}: {len(matching)}")
        lines += [format_violation(record, each) for each in matching[:example_count]]
    return "\n".join(lines)
