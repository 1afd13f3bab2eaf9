"""The rules that compare durations. A host that withholds CPU time breaks them too."""

import bisect
import itertools
from collections import defaultdict
from collections.abc import Iterator, Sequence

from recorder.record import (
    NEVER,
    Connection,
    Datagrams,
    Outcome,
    Record,
    RecordedService,
    Route,
    ServiceFlow,
    Stream,
    UdpFlow,
    Upload,
)
from recorder.safety import find_exit_time, list_exits, list_lost_messages
from recorder.timeline import Timeline, is_reachable
from recorder.violations import Violation

MIN_BOUND_S = 1
MAX_RESET_DELAY_S = 4
MAX_SAVE_DELAY_S = 2
MAX_DELIVERY_AFTER_ABORT_S = 2.5
# The default deadline is 3 s, and stalls extend it to 10 s.
MIN_EXPIRY_AGE_S, MAX_DATAGRAM_AGE_S = 2, 12
# A new connection is reset after 15 s without a gateway.
MIN_OUTAGE_FOR_RESET_S = 12
UPLOAD_DELAY_S, MIN_UPLOAD_RATE_BYTES_S = 8, 100_000


def list_nodes(record: Record, service: RecordedService) -> list[str]:
    return record.gateways if service.route == Route.DIRECT else record.connectors


def has_exit(
    timeline: Timeline, names: Sequence[str], start_time: float, end_time: float
) -> bool:
    faults = timeline.list_faults(names, start_time, end_time)
    return any(fault.exit_time != NEVER for fault in faults)


def check_wait(
    timeline: Timeline,
    flow: ServiceFlow,
    phase: str,
    interval: tuple[float, float],
    nodes: Sequence[str],
) -> Iterator[Violation]:
    """Promise 3. Only the phase `open` needs no node that accepts new flows."""
    start_time, end_time = interval
    if end_time - start_time <= MIN_BOUND_S:
        return
    service = flow.service
    wait = timeline.find_worst_wait(
        *interval, nodes, None if phase == "open" else service
    )
    if wait.ratio > 1:
        rule = f"wait past the bound, {service.route} {service.protocol} {service.class_name}, {phase}"
        holders = [timeline.agent, *nodes]
        # The tunnel's queues end with their process, so TCP's own backoff sets such a wait.
        if service.route == Route.TUNNEL and has_exit(
            timeline, holders, start_time - 3, end_time
        ):
            rule = f"wait past the bound, tunnel {service.protocol}, after an exit"
        overload = timeline.record.overload
        if (
            overload
            and overload.start_time < end_time
            and start_time < overload.end_time
        ):
            rule += ", in the overload"
        description = f"{wait.duration_s:.2f} s, {wait.ratio:.1f} times the bound, of a wait from {start_time:.1f} to {end_time:.1f} s"
        yield Violation(rule, flow, wait.start_time, description, wait.ratio)


class ConnectionChecker:
    """`queue_times` are the sorted times at which a service has read from any message of the connection's forward."""

    def __init__(
        self, timeline: Timeline, connection: Connection, queue_times: list[float]
    ) -> None:
        self.queue_times = queue_times
        self.timeline, self.connection, record = timeline, connection, timeline.record
        self.is_tunnel = connection.service.route == Route.TUNNEL
        self.candidates = list_nodes(record, connection.service)
        self.is_bound = bool(connection.accepts) and not self.is_tunnel
        self.nodes = [connection.accepts[0].node] if self.is_bound else self.candidates
        self.ends = {"client": connection.client_end, "server": connection.server_end}
        self.failure_time = min(
            record.end_time,
            find_exit_time(record, connection),
            *(end.time for end in self.ends.values() if end.outcome != Outcome.CLOSE),
        )
        # A slow client sees a reset only at its first read, so the reset's time is unknown.
        client_end = connection.client_end
        self.has_earlier_reset = (
            client_end.outcome == Outcome.ERROR
            and not connection.accepts
            and abs(client_end.time - connection.down.reader_start_time) < 0.5
            and connection.down.reader_start_time > 0
        )

    def check_waits(self, stream: Stream) -> Iterator[Violation]:
        connection, offset = self.connection, 0
        previous_time = stream.reader_start_time
        for read_time, length, _ in [*stream.reads, (NEVER, 0, 0)]:
            index = bisect.bisect_right(
                stream.writes, offset, key=lambda write: write.end_offset
            )
            if index == len(stream.writes):
                return
            start_time = max(stream.writes[index].time, previous_time)
            interval = start_time, min(read_time, self.failure_time)
            phase, nodes = "open", self.nodes
            if stream is connection.up and offset == 0:
                phase = "message" if connection.is_message else "new"
                # A connection may stay with a node that fails after its start, or up to 1 s before.
                first_time = connection.start_time - 1
                outage_s = self.timeline.measure_outage(first_time, interval[1], nodes)
                if outage_s > interval[1] - first_time - 0.5:
                    nodes = self.candidates
            # A message waits behind the earlier ones of its forward, so only a pause of all of them counts.
            first, last = (
                bisect.bisect_right(self.queue_times, each) for each in interval
            )
            times = [start_time, *self.queue_times[first:last], interval[1]]
            waits = [
                violation
                for part in itertools.pairwise(times)
                for violation in check_wait(
                    self.timeline, connection, phase, part, nodes
                )
            ]
            yield from sorted(waits, key=lambda each: each.severity)[-1:]
            offset, previous_time = offset + length, read_time

    def check_abort(self, stream: Stream, writer: str) -> Iterator[Violation]:
        """A client may repeat its request after a reset too. A stream whose writer has shut down may still arrive."""
        end = self.ends[writer]
        outcomes = [Outcome.ABORT, *([Outcome.ERROR] if writer == "client" else [])]
        if end.outcome in outcomes and stream.reads and stream.eof_time == NEVER:
            delay_s = stream.reads[-1].time - max(end.time, stream.reader_start_time)
            if delay_s > MAX_DELIVERY_AFTER_ABORT_S:
                description = f"{delay_s:.1f} s after the {writer}'s {end.outcome}"
                yield Violation(
                    "data after a reset",
                    self.connection,
                    end.time,
                    description,
                    delay_s,
                )

    def check_end(self, side: str) -> Iterator[Violation]:
        connection, end = self.connection, self.ends[side]
        streams, end_time = (
            (connection.up, connection.down),
            self.timeline.record.end_time,
        )
        if end.outcome == Outcome.OPEN:
            is_transferring = any(
                each.reads and each.reads[-1].time > end_time - 5 for each in streams
            )
            # TCP itself does not repeat a lost reset.
            may_miss_reset = self.is_tunnel and self.failure_time < end_time
            if not is_transferring and not may_miss_reset:
                time = self.failure_time
                yield Violation("connection without an end", connection, time, side)
        elif end.outcome == Outcome.ERROR and not self.is_tunnel:
            start_time = max(
                self.failure_time, *(each.reader_start_time for each in streams)
            )
            wait = self.timeline.find_worst_wait(start_time, end.time, self.nodes)
            if wait.duration_s > MAX_RESET_DELAY_S and wait.ratio > 2:
                description = f"at the {side} after {wait.duration_s:.1f} s"
                yield Violation(
                    "late reset", connection, wait.start_time, description, wait.ratio
                )

    def has_reset_cause(self, reset_time: float) -> bool:
        timeline, service = self.timeline, self.connection.service
        start_time = self.connection.start_time
        if self.is_tunnel and self.connection.connect_time != NEVER:
            return False
        if has_exit(timeline, [timeline.agent], start_time, reset_time):
            return True
        # A restarted agent refuses the tunnel's connections until it has reached a connector.
        for fault in timeline.list_faults([timeline.agent], 0, reset_time):
            if self.is_tunnel and fault.exit_time != NEVER:
                outage_s = timeline.measure_outage(
                    fault.end_time, reset_time, self.nodes
                )
                if reset_time - fault.end_time - outage_s < 3:
                    return True
        if not self.is_bound:
            # The agent may not yet know of an earlier fault. The tunnel refuses at once in a long outage.
            start_time -= 20 if self.is_tunnel else 3
            refusals = [f"{node}/{service}" for node in self.nodes]
            outage_s = timeline.measure_outage(start_time, reset_time, self.nodes)
            if outage_s >= MIN_OUTAGE_FOR_RESET_S or timeline.list_faults(
                refusals, start_time, reset_time
            ):
                return True
        # A connection leaves a node that has been silent for this long.
        is_urgent = service.route == Route.DIRECT or service.class_name == "realtime"
        window_s, silence_s = (6, 1.5) if is_urgent else (25, 15)
        parts = list(timeline.split_interval(reset_time - window_s, reset_time))
        return has_exit(timeline, self.nodes, start_time, reset_time) or any(
            sum(
                end - start
                for start, end, failed in parts
                if not is_reachable(timeline.record, failed, node, None)
            )
            >= silence_s
            for node in self.nodes
        )

    def check_connection(self) -> Iterator[Violation]:
        connection = self.connection
        if self.has_earlier_reset:
            return
        if self.is_tunnel:
            end_time = min(connection.connect_time, self.failure_time)
            interval = connection.start_time, end_time
            yield from check_wait(
                self.timeline, connection, "new", interval, self.nodes
            )
        if connection.is_message and connection.client_end.outcome == Outcome.CLOSE:
            if connection.accepts:
                yield from self.check_waits(connection.up)
            return
        for stream, writer in (connection.up, "client"), (connection.down, "server"):
            yield from self.check_waits(stream)
            if not self.is_tunnel:
                yield from self.check_abort(stream, writer)
            if writer == "client" or connection.accepts:
                yield from self.check_end(writer)
        ends = [end for end in self.ends.values() if end.outcome != Outcome.CLOSE]
        first = min(ends, key=lambda end: end.time, default=None)
        if (
            first
            and first.outcome == Outcome.ERROR
            and not self.has_reset_cause(first.time)
        ):
            rule = f"reset without a cause, {connection.service.route}"
            yield Violation(rule, connection, first.time, f"nodes {self.nodes}")


def check_lost_message(timeline: Timeline, message: Connection) -> Iterator[Violation]:
    """A message may be lost only with a process that can have had it."""
    start_time, nodes = message.start_time, list_nodes(timeline.record, message.service)
    end_time = timeline.find_recovery_time(start_time, 3)
    # A node can have the message only if the vehicle had a route to it shortly before its end.
    first_time = start_time - 1.5
    for fault in timeline.list_faults(nodes, first_time, end_time):
        last_time = max(min(fault.exit_time, end_time), start_time)
        outage_s = timeline.measure_outage(first_time, last_time, fault.targets)
        if fault.exit_time != NEVER and outage_s < last_time - first_time - 1e-9:
            return
    # A direct service's gateway that falls silent also ends the messages of which its service has a part.
    for time, node in message.accepts if message.service.route == Route.DIRECT else []:
        if timeline.list_faults(
            [node, f"{node}/vehicles"], time, max(time + 3, end_time)
        ):
            return
    rule = "message lost without an exit"
    for fault in timeline.list_faults([timeline.agent], start_time, end_time + 2):
        if start_time < fault.exit_time < NEVER:
            wait = timeline.find_worst_wait(
                start_time, fault.exit_time, nodes, message.service
            )
            if wait.ratio <= 1.5:
                return
            rule = "message with a route lost at the agent's exit"
            break
    yield Violation(rule, message, start_time, f"accepts: {message.accepts}")


def check_total_counts(timelines: list[Timeline]) -> Iterator[Violation]:
    """Compares the counts of all of an agent's processes with its lost messages, in both directions."""
    record = timelines[0].record
    lost_ids = {each.id for each in list_lost_messages(record)}
    forwards = defaultdict(list)
    for each in record.connections:
        if each.is_message:
            forwards[each.vehicle, each.service.port].append(each)
    for key, messages in forwards.items():
        timeline, last = timelines[key[0]], messages[-1]
        exits = list_exits(record, timeline.agent)
        count = record.dropped_counts.get(key, 0) + record.earlier_dropped_counts[key]
        # An ending process may not have accepted or saved its latest messages.
        certain = [
            each
            for each in messages
            if each.id in lost_ids
            and not has_exit(
                timeline,
                [timeline.agent],
                each.start_time,
                each.start_time + MAX_SAVE_DELAY_S,
            )
        ]
        if (
            exits
            and count < len(certain)
            and all(each.kind != "replace" for each in exits)
        ):
            start_times = [round(each.start_time, 1) for each in certain[:20]]
            description = f"{len(certain)} lost, {count} counted: {start_times}"
            yield Violation(
                "uncounted message at an exit",
                last,
                certain[-1].start_time,
                description,
            )
        # A delivered message is in doubt if a process ended before the confirmation had a route.
        possible_count = sum(
            each.up.eof_time == NEVER
            or has_exit(
                timeline,
                [timeline.agent, each.accepts[0].node],
                each.start_time,
                timeline.find_recovery_time(each.up.eof_time, 5),
            )
            for each in (messages if count > len(certain) else [])
        )
        if count > max(possible_count, len(certain)):
            description = f"{count} counted, {possible_count} lost or in doubt"
            yield Violation(
                "delivered message counted", last, last.start_time, description
            )


def check_datagrams(
    timeline: Timeline, flow: UdpFlow, datagrams: Datagrams
) -> Iterator[Violation]:
    record, departures = timeline.record, datagrams.departures
    direction = "up" if datagrams is flow.up else "down"
    candidates, is_tunnel = (
        list_nodes(record, flow.service),
        flow.service.route == Route.TUNNEL,
    )
    # The tunnel's queues end with these processes, and expire in their pauses.
    holders = [timeline.agent, *(candidates if is_tunnel else [])]
    arrivals = [each for each in datagrams.arrivals if each.sequence < len(departures)]
    sequences = {arrival.sequence for arrival in arrivals}
    previous_time, next_sequence, previous_source = 0.0, 0, ""
    for arrival in arrivals:
        time, sequence = arrival.time, arrival.sequence
        age_s = time - departures[sequence].time
        if age_s > MAX_DATAGRAM_AGE_S:
            description = f"{direction} {sequence} was {age_s:.1f} s old"
            yield Violation("expired datagram", flow, time, description, age_s)
        if sequence < next_sequence:
            continue
        source = arrival.source or departures[sequence].source
        node, is_moved = source.partition(" ")[0], source != previous_source
        interval = max(previous_time, departures[next_sequence].time), time
        nodes = candidates if is_moved or is_tunnel else [node]
        phase = "moved" if is_moved else "open"
        yield from check_wait(timeline, flow, phase, interval, nodes)
        lost = [
            each for each in range(next_sequence, sequence) if each not in sequences
        ]
        if (
            lost
            and not is_moved
            and time - departures[lost[-1]].time < MIN_EXPIRY_AGE_S
            and not timeline.list_faults(holders, departures[lost[0]].time - 2, time)
        ):
            description = f"{direction} {lost[0]} to {lost[-1]}"
            rule = f"lost datagram, {flow.service.route}"
            yield Violation(rule, flow, time, description, len(lost))
        if is_moved and previous_source and arrival.source and not is_tunnel:
            previous_node, first_time = (
                previous_source.partition(" ")[0],
                previous_time - 3,
            )
            # A direct flow may follow its vehicle to another gateway.
            must_stay = flow.service.route == Route.CONNECTOR or node == previous_node
            if must_stay and not timeline.measure_outage(
                first_time, time, [previous_node]
            ):
                description = f"from {previous_source} to {source}"
                yield Violation("changed source", flow, time, description)
        previous_time, next_sequence, previous_source = time, sequence + 1, source
    if next_sequence < len(departures):
        interval = max(previous_time, departures[next_sequence].time), record.end_time
        yield from check_wait(timeline, flow, "last", interval, candidates)


def check_upload(timeline: Timeline, upload: Upload) -> Iterator[Violation]:
    interval = upload.start_time, min(upload.end_time, timeline.record.end_time)
    if upload.error is not None and not timeline.list_faults(
        [timeline.agent], *interval
    ):
        yield Violation("failed send", upload, upload.end_time, upload.error)
    wait = timeline.find_worst_wait(*interval, timeline.record.gateways)
    if wait.duration_s > UPLOAD_DELAY_S + upload.length / MIN_UPLOAD_RATE_BYTES_S:
        description = f"{wait.duration_s:.1f} s for {upload.length} bytes"
        yield Violation(
            "slow upload", upload, wait.start_time, description, wait.duration_s
        )


def check_timing(record: Record) -> Iterator[Violation]:
    timelines = [Timeline(record, each) for each in range(len(record.link_rtts_ms))]
    queue_times = defaultdict[tuple[int, int], list[float]](list)
    for each in record.connections:
        if each.is_message:
            queue_times[each.vehicle, each.service.port] += [
                read.time for read in each.up.reads
            ]
    for times in queue_times.values():
        times.sort()
    reported_keys = set()
    for connection in record.connections:
        times = queue_times[connection.vehicle, connection.service.port]
        checker = ConnectionChecker(timelines[connection.vehicle], connection, times)
        for violation in checker.check_connection():
            # All messages of a backlog have the same pause.
            key = connection.vehicle, connection.service, violation.rule, violation.time
            if not connection.is_message or key not in reported_keys:
                reported_keys.add(key)
                yield violation
    for message in list_lost_messages(record):
        yield from check_lost_message(timelines[message.vehicle], message)
    yield from check_total_counts(timelines)
    for flow in record.udp_flows:
        yield from check_datagrams(timelines[flow.vehicle], flow, flow.up)
        yield from check_datagrams(timelines[flow.vehicle], flow, flow.down)
    for upload in record.uploads:
        yield from check_upload(timelines[upload.vehicle], upload)
