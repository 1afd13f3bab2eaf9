"""Prints the totals of the record.pickle files that are its arguments, and groups their violations.

It also measures what no rule covers: the order of messages, shared source ports, and the duration of a stop.
"""

import itertools
import pickle
import sys
from collections import Counter, defaultdict
from pathlib import Path

from recorder.record import NEVER, Connection, Outcome, Record, Route, format_link
from recorder.safety import check_safety
from recorder.timeline import Timeline
from recorder.timing import check_timing

# A backend fault can delay a message that starts this long after its end.
RECOVERY_S = 2


def classify_rule(rule: str) -> str:
    """Groups the rules for waits by the flow's kind, and returns any other `rule` unchanged."""
    if not rule.startswith("wait"):
        return rule
    flow, phase = rule.split(", ")[1:3]
    route, protocol, *class_name = flow.split()
    if phase == "after an exit":
        return "wait: tunnel after an exit"
    if phase in ("new", "message"):
        return f"wait: first byte, {phase}"
    if phase != "open":
        return f"wait: udp, {phase}, {route}"
    if class_name == ["realtime"]:
        return f"wait: open realtime {protocol}, {route}"
    return f"wait: other open flow, {'tunnel' if route == Route.TUNNEL else 'forward'}"


def has_backend_fault(timeline: Timeline, start_time: float, end_time: float) -> bool:
    faults = [
        fault for fault in timeline.faults if not fault.targets[0].startswith("agent")
    ]
    return any(
        each
        and each.start_time <= end_time
        and each.end_time + RECOVERY_S >= start_time
        for each in [*faults, timeline.record.overload]
    )


class Summary:
    def __init__(self) -> None:
        self.counts = Counter[str]()
        self.samples = defaultdict[str, list[float]](list)

    def add_messages(self, timeline: Timeline, messages: list[Connection]) -> None:
        """`messages` are those of one forward, in the order of their starts."""
        record, key = timeline.record, (timeline.vehicle, messages[0].service.port)
        lost_count = sum(each.up.eof_time == NEVER for each in messages)
        count = record.dropped_counts.get(key, 0) + record.earlier_dropped_counts[key]
        self.counts["messages"] += len(messages)
        self.counts["messages lost"] += lost_count
        self.counts["messages counted"] += count
        self.counts["messages lost beyond the count"] += max(0, lost_count - count)
        rtt_s = max(record.link_rtts_ms[timeline.vehicle]) / 1000
        accepted = [each for each in messages if each.accepts]
        for index, message in enumerate(accepted):
            interval = message.start_time, message.accept_time
            has_fault = has_backend_fault(timeline, *interval)
            name = f"messages {'with' if has_fault else 'without'} a backend fault"
            self.counts[name] += 1
            self.counts[f"{name}, over 2 s old"] += interval[1] - interval[0] > 2
            self.counts[f"{name}, passed by a later one"] += any(
                message.client_end.time + rtt_s < later.start_time
                and later.accept_time < message.accept_time
                for later in accepted[index + 1 :]
            )

    def add_connections(self, record: Record, timelines: list[Timeline]) -> None:
        forwards = defaultdict(list)
        for each in record.connections:
            if not each.is_message:
                route = each.service.route
                self.counts[f"connections, {route}"] += 1
                outcomes = {each.client_end.outcome, each.server_end.outcome}
                if Outcome.ERROR in outcomes and Outcome.ABORT not in outcomes:
                    self.counts[f"connections reset, {route}"] += 1
            elif each.client_end.outcome == Outcome.CLOSE:
                forwards[each.vehicle, each.service.port].append(each)
            self.counts["connections with a name"] += bool(each.vehicle_names)
            for stream in each.up, each.down:
                self.counts["bytes"] += sum(read.length for read in stream.reads)
        for (vehicle, _), messages in forwards.items():
            self.add_messages(timelines[vehicle], messages)

    def add_datagrams(self, record: Record) -> None:
        owners = defaultdict(set)
        for flow in record.udp_flows:
            for each in flow.up, flow.down:
                self.counts["datagrams sent"] += len(each.departures)
                self.counts[f"datagrams, {flow.service.route}"] += len(each.arrivals)
                self.samples["datagram's age in s"] += [
                    arrival.time - each.departures[arrival.sequence].time
                    for arrival in each.arrivals
                ]
            for arrival in flow.up.arrivals:
                if flow.service.route != Route.TUNNEL:
                    owners[flow.service.port, arrival.source].add(flow.id)
        self.counts["source ports"] += len(owners)
        self.counts["source ports shared"] += sum(
            len(ids) > 1 for ids in owners.values()
        )

    def add_faults(self, record: Record, timelines: list[Timeline]) -> None:
        for fault in record.faults:
            target, kind = fault.targets[0], fault.kind.split()[0]
            role = "link" if "/link" in target else target.partition("-")[0]
            if kind == "stop":
                duration_s = fault.exit_time - fault.start_time
                self.samples[f"{role}'s stop in s"].append(duration_s)
            is_whole_site = kind in ("kill", "pause") and any(
                (other.kind, other.targets[0] in record.gateways) == (kind, True)
                and abs(other.start_time - fault.start_time) < 0.5
                for other in (record.faults if role == "connector" else [])
            )
            if is_whole_site or kind in ("isolate", "partition"):
                self.counts[f"faults, site, {kind}"] += 1
            elif fault.kind not in ("route", "cut"):
                name = "service" if kind == "refuse" else f"{role}, {kind}"
                self.counts[f"faults, {'link' if role == 'link' else name}"] += 1
        for each in timelines:
            link_count = len(record.link_rtts_ms[each.vehicle])
            links = {format_link(each.vehicle, index) for index in range(link_count)}
            states = [links <= failed for failed in each.failed_targets]
            self.counts["outages"] += list(itertools.pairwise(states)).count(
                (False, True)
            )

    def add_record(self, record: Record) -> None:
        timelines = [Timeline(record, each) for each in range(len(record.link_rtts_ms))]
        self.add_connections(record, timelines)
        self.add_datagrams(record)
        self.add_faults(record, timelines)
        self.counts["uploads"] += len(record.uploads)
        self.counts["receipts"] += sum(
            each.error is None and each.end_time != NEVER for each in record.uploads
        )
        self.samples["recorder's lag in s"] += [
            end - start for start, end in record.lags
        ]
        for violation in [*check_safety(record), *check_timing(record)]:
            name = classify_rule(violation.rule)
            self.samples[f"severity of {name}"].append(violation.severity)
            if name.startswith("wait"):
                duration_s = float(violation.description.split()[0])
                self.samples[f"duration in s of {name}"].append(duration_s)


def main() -> None:
    summary = Summary()
    for path in sys.argv[1:]:
        summary.add_record(pickle.loads(Path(path).read_bytes()))
    for name, count in sorted(summary.counts.items()):
        print(f"{name}: {count:,}")
    for name, samples in sorted(summary.samples.items()):
        print(f"{name}: {len(samples):,}, at most {max(samples, default=0):.2f}")


main()
