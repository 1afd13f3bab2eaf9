"""The rules that hold however slow the host is: they use the order of events, and no duration."""

import bisect
import zlib
from collections import Counter, defaultdict
from collections.abc import Iterator

from recorder.record import (
    NEVER,
    Connection,
    Datagrams,
    Fault,
    Outcome,
    Record,
    Route,
    Stream,
    UdpFlow,
    Upload,
    format_agent,
    get_content,
    list_file_names,
)
from recorder.violations import Violation

# Vehicles leave an overloaded gateway until the rest fit.
MIN_THROTTLED_SHARE = 0.25


def list_exits(record: Record, name: str) -> list[Fault]:
    return [
        fault
        for fault in record.faults
        if fault.exit_time != NEVER and name in fault.targets
    ]


def find_exit_time(record: Record, connection: Connection) -> float:
    """The time by which a process that has carried `connection` has exited. The tunnel's connections survive that."""
    if connection.service.route == Route.TUNNEL:
        return NEVER
    users = [(connection.connect_time, format_agent(connection.vehicle))]
    return min(
        (
            fault.exit_time
            for use_time, name in [*users, *connection.accepts]
            for fault in list_exits(record, name)
            if fault.start_time > use_time
        ),
        default=NEVER,
    )


def check_stream(
    connection: Connection, stream: Stream, reverse: Stream, exit_time: float
) -> Iterator[Violation]:
    direction = "up" if stream is connection.up else "down"
    offset, written_length = 0, stream.count_written_bytes()
    for read in stream.reads:
        expected = get_content(stream.content_id, offset, read.length)
        description = f"{direction} at offset {offset}"
        offset += read.length
        if read.checksum != zlib.crc32(expected) or offset > written_length:
            yield Violation("wrong bytes", connection, read.time, description)
            return
        index = bisect.bisect_left(
            stream.writes, offset, key=lambda write: write.end_offset
        )
        if stream.writes[index].time > exit_time:
            yield Violation("resumed after an exit", connection, read.time, description)
            return
    is_complete = stream.shutdown_time != NEVER and offset == written_length
    if not (stream.eof_time == NEVER or is_complete or reverse.has_writer_taken_reset):
        description = f"{direction} after {offset} of {written_length} bytes"
        yield Violation("false end of file", connection, stream.eof_time, description)


def check_connection(record: Record, connection: Connection) -> Iterator[Violation]:
    if len(connection.accepts) > 1:
        repeat_time, description = connection.accepts[1].time, str(connection.accepts)
        yield Violation("repeated connection", connection, repeat_time, description)
        return
    exit_time = find_exit_time(record, connection)
    yield from check_stream(connection, connection.up, connection.down, exit_time)
    yield from check_stream(connection, connection.down, connection.up, exit_time)


def list_lost_messages(record: Record) -> list[Connection]:
    return [
        each
        for each in record.connections
        if each.is_message
        and each.client_end.outcome == Outcome.CLOSE
        and each.up.eof_time == NEVER
    ]


def check_dropped_counts(record: Record) -> Iterator[Violation]:
    """Covers the messages of each agent's last process. One that ends may not have accepted all of its own."""
    lost_messages = defaultdict(list)
    for message in list_lost_messages(record):
        exits = list_exits(record, format_agent(message.vehicle))
        if all(fault.exit_time < message.start_time for fault in exits):
            lost_messages[message.vehicle, message.service.port].append(message)
    for key, messages in lost_messages.items():
        if (count := record.dropped_counts.get(key, 0)) < len(messages):
            start_times = [round(each.start_time, 1) for each in messages[:20]]
            description = f"{len(messages)} lost, {count} counted: {start_times}"
            last = messages[-1]
            yield Violation("uncounted message", last, last.start_time, description)


def check_datagrams(flow: UdpFlow, datagrams: Datagrams) -> Iterator[Violation]:
    direction = "up" if datagrams is flow.up else "down"
    sequences: set[int] = set()
    last_sequences: dict[str, int] = {}
    for arrival in datagrams.arrivals:
        sequence, rule = arrival.sequence, None
        expected = get_content(datagrams.content_id, sequence, arrival.length)
        description = f"{direction} {sequence}"
        if (
            sequence >= len(datagrams.departures)
            or arrival.length != datagrams.departures[sequence].length
            or arrival.checksum != zlib.crc32(expected)
        ):
            yield Violation("wrong datagram", flow, arrival.time, description)
            continue
        # A flow that has moved has another source, and only each source has an order. IP has none.
        source = arrival.source or datagrams.departures[sequence].source
        is_ordered = flow.service.route != Route.TUNNEL
        if arrival.receiver_id != flow.id:
            rule = "reply to another flow"
        elif sequence in sequences:
            rule = "repeated datagram"
        elif is_ordered and sequence < last_sequences.get(source, 0):
            rule = "reordered datagram"
        if rule:
            yield Violation(rule, flow, arrival.time, f"{description} of {source}")
        sequences.add(sequence)
        last_sequences[source] = sequence


def check_upload(record: Record, upload: Upload) -> Iterator[Violation]:
    if upload.end_time == NEVER:
        yield Violation("unfinished upload", upload, upload.start_time, "no result")
    elif upload.error is None:
        names = list_file_names(upload)
        hashes = {record.stored_hashes.get((upload.vehicle, each)) for each in names}
        if upload.receipt_hash != upload.content_hash:
            description = f"the store had {upload.receipt_hash} at the receipt"
            yield Violation("false receipt", upload, upload.end_time, description)
        elif upload.content_hash not in hashes:
            description = f"the store has {hashes} at the end"
            yield Violation("lost saved file", upload, upload.end_time, description)


def check_store(record: Record) -> Iterator[Violation]:
    expected_hashes = {
        (upload.vehicle, name): upload.content_hash
        for upload in record.uploads
        for name in list_file_names(upload)
    }
    for key, stored_hash in record.stored_hashes.items():
        if stored_hash != expected_hashes.get(key):
            yield Violation("wrong stored file", None, record.end_time, str(key))


def check_processes(record: Record) -> Iterator[Violation]:
    for name, state in record.final_states.items():
        if state.panic_count or not state.has_status:
            yield Violation("failed process", None, record.end_time, f"{name}: {state}")
        if not state.has_valid_certificate:
            yield Violation("certificate not renewed", None, record.end_time, name)
        if not state.is_upgraded:
            yield Violation("program not upgraded", None, record.end_time, name)
    for fault in record.faults:
        if fault.exit_code not in (None, 0 if fault.kind == "stop" else -9):
            yield Violation("wrong exit code", None, fault.exit_time, str(fault))


def check_vehicle_names(record: Record) -> Iterator[Violation]:
    for flow in [*record.connections, *record.udp_flows]:
        if names := flow.vehicle_names - {format_agent(flow.vehicle)}:
            yield Violation("wrong vehicle name", flow, flow.start_time, str(names))


def check_service_after_expiry(record: Record) -> Iterator[Violation]:
    """Each vehicle completes an upload, and a connection on each route, that begin after its first certificate's expiry."""
    if record.expiry_time == NEVER:
        return
    served = {
        (each.vehicle, str(each.service.route))
        for each in record.connections
        if each.start_time > record.expiry_time and each.up.eof_time != NEVER
    } | {
        (each.vehicle, "upload")
        for each in record.uploads
        if each.start_time > record.expiry_time and each.receipt_hash
    }
    routes = {"upload", *(str(each.service.route) for each in record.connections)}
    for vehicle in range(len(record.link_rtts_ms)):
        if missing := sorted(each for each in routes if (vehicle, each) not in served):
            description = f"{format_agent(vehicle)}: {missing}"
            yield Violation(
                "no service after the expiry", None, record.end_time, description
            )


def check_overload(record: Record) -> Iterator[Violation]:
    """The gateway must have been short of CPU time, or the run has not checked an overload."""
    if overload := record.overload:
        duration_s = overload.end_time - overload.start_time
        if overload.throttled_s < MIN_THROTTLED_SHARE * duration_s:
            yield Violation("no overload", None, overload.end_time, str(overload))


def check_safety(record: Record) -> Iterator[Violation]:
    for connection in record.connections:
        yield from check_connection(record, connection)
    for flow in record.udp_flows:
        yield from check_datagrams(flow, flow.up)
        yield from check_datagrams(flow, flow.down)
    for upload in record.uploads:
        yield from check_upload(record, upload)
    for data in record.unknown_inputs:
        yield Violation("unknown input", None, record.end_time, repr(data))
    yield from check_dropped_counts(record)
    yield from check_vehicle_names(record)
    yield from check_service_after_expiry(record)
    yield from check_overload(record)
    yield from check_store(record)
    yield from check_processes(record)


def count_deliveries(record: Record) -> Counter[str]:
    """The streams with an end of file and the datagrams of each service, and the receipts."""
    counts = Counter[str]()
    for connection in record.connections:
        counts[str(connection.service)] += connection.up.eof_time != NEVER
    for flow in record.udp_flows:
        counts[str(flow.service)] += len(flow.up.arrivals) + len(flow.down.arrivals)
    counts["receipts"] = sum(each.receipt_hash is not None for each in record.uploads)
    return counts
