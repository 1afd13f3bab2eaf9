"""Defects that the checker must report, and a record without any in which to plant them."""

import zlib
from collections.abc import Callable
from typing import NamedTuple, TypeVar

from recorder.record import (
    BACKEND_NODE,
    NEVER,
    Accept,
    Arrival,
    Connection,
    Datagrams,
    Departure,
    End,
    Fault,
    FinalState,
    Outcome,
    Overload,
    Read,
    Record,
    RecordedService,
    Route,
    Stream,
    UdpFlow,
    Upload,
    Write,
    get_content,
    list_file_names,
)

START_TIME, INTERVAL_S, DELAY_S, LENGTH, WRITE_COUNT = 1, 0.1, 0.02, 200, 300
# Indexes into `Record.connections`, and into a flow's writes.
FEED, TUNNEL_FEED, REQUEST, MESSAGE = range(4)
MIDDLE = 100
MIDDLE_TIME = START_TIME + MIDDLE * INTERVAL_S
GATEWAY, CONNECTOR, AGENT = "gateway-0", "connector-0", "agent-0"
SOURCE = f"{CONNECTOR} 10.20.0.1:30000"
Delivery = TypeVar("Delivery", Read, Arrival)


def create_stream(content_id: int, write_count: int) -> Stream:
    stream = Stream(content_id)
    for index in range(write_count):
        time, offset = START_TIME + index * INTERVAL_S, index * LENGTH
        checksum = zlib.crc32(get_content(content_id, offset, LENGTH))
        stream.writes.append(Write(time, offset + LENGTH))
        stream.reads.append(Read(time + DELAY_S, LENGTH, checksum))
    stream.shutdown_time = START_TIME + write_count * INTERVAL_S
    stream.eof_time = stream.shutdown_time + DELAY_S
    return stream


def create_connection(
    flow_id: int, service: RecordedService, node: str, write_count: int
) -> Connection:
    is_message = service.purpose == "message"
    up = create_stream(2 * flow_id, write_count)
    down = Stream(0) if is_message else create_stream(2 * flow_id + 1, write_count)
    accepts, end = [Accept(START_TIME + DELAY_S, node)], End(Outcome.CLOSE, up.eof_time)
    return Connection(
        flow_id,
        0,
        START_TIME,
        service,
        is_message,
        up,
        down,
        START_TIME,
        accepts,
        end,
        end,
    )


def create_datagrams(flow_id: int, is_uplink: bool) -> Datagrams:
    datagrams = Datagrams(2 * flow_id + is_uplink)
    sources = ("", SOURCE) if is_uplink else (SOURCE, "")
    for index in range(WRITE_COUNT):
        time = START_TIME + index * INTERVAL_S
        checksum = zlib.crc32(get_content(datagrams.content_id, index, LENGTH))
        datagrams.departures.append(Departure(time, LENGTH, sources[0]))
        datagrams.arrivals.append(
            Arrival(time + DELAY_S, index, LENGTH, checksum, sources[1], flow_id)
        )
    return datagrams


def create_example_record() -> Record:
    """It is computed, so that the rules of timing hold on any host."""
    record = Record([[40, 100]], [GATEWAY], [CONNECTOR], end_time=60)
    for purpose, route, class_name, node, write_count in [
        ("feed", Route.CONNECTOR, "realtime", CONNECTOR, WRITE_COUNT),
        ("feed", Route.TUNNEL, "realtime", BACKEND_NODE, WRITE_COUNT),
        ("request", Route.DIRECT, "standard", GATEWAY, 2),
        ("message", Route.CONNECTOR, "standard", CONNECTOR, 1),
    ]:
        flow_id = len(record.connections)
        service = RecordedService(purpose, route, "tcp", class_name, 7000 + flow_id)
        record.connections.append(
            create_connection(flow_id, service, node, write_count)
        )
    service = RecordedService("samples", Route.CONNECTOR, "udp", "realtime", 7004)
    up, down = create_datagrams(4, True), create_datagrams(4, False)
    record.udp_flows.append(UdpFlow(4, 0, START_TIME, service, up, down))
    upload = Upload(5, 0, START_TIME, LENGTH, "hash", end_time=2, receipt_hash="hash")
    record.uploads.append(upload)
    record.stored_hashes[0, list_file_names(upload)[0]] = upload.content_hash
    record.final_states[GATEWAY] = FinalState(has_status=True, panic_count=0)
    return record


class Defect(NamedTuple):
    name: str
    rule: str
    plant: Callable[[Record], None]


DEFECTS: list[Defect] = []


def register_defect(
    rule: str,
) -> Callable[[Callable[[Record], None]], Callable[[Record], None]]:
    """The decorated function must make the checker report `rule`."""

    def register_function(plant: Callable[[Record], None]) -> Callable[[Record], None]:
        DEFECTS.append(Defect(plant.__name__, rule, plant))
        return plant

    return register_function


def add_crash(record: Record, name: str, time: float, exit_code: int = -9) -> None:
    record.faults.append(Fault("kill", [name], time, time + 1, time + 0.01, exit_code))


def delay_deliveries(
    deliveries: list[Delivery], start_time: float, delay_s: float
) -> None:
    for index, each in enumerate(deliveries):
        if start_time <= each.time < start_time + delay_s:
            deliveries[index] = each._replace(time=start_time + delay_s)


def reset_feed(record: Record, client_end: End, server_end: End) -> None:
    """Ends the feed at `MIDDLE_TIME`."""
    feed = record.connections[FEED]
    feed.client_end, feed.server_end = client_end, server_end
    for stream in feed.up, feed.down:
        del stream.writes[MIDDLE:], stream.reads[MIDDLE:]
        stream.shutdown_time = stream.eof_time = NEVER


@register_defect("wrong bytes")
def alter_byte(record: Record) -> None:
    reads = record.connections[FEED].down.reads
    reads[MIDDLE] = reads[MIDDLE]._replace(checksum=reads[MIDDLE].checksum ^ 1)


@register_defect("wrong bytes")
def omit_bytes(record: Record) -> None:
    del record.connections[FEED].up.reads[MIDDLE]


@register_defect("wrong bytes")
def omit_bytes_in_tunnel(record: Record) -> None:
    del record.connections[TUNNEL_FEED].up.reads[MIDDLE]


@register_defect("wrong bytes")
def repeat_bytes(record: Record) -> None:
    reads = record.connections[FEED].up.reads
    reads.insert(MIDDLE, reads[MIDDLE])


@register_defect("wrong bytes")
def reorder_bytes(record: Record) -> None:
    reads = record.connections[FEED].up.reads
    reads.insert(MIDDLE, reads.pop(MIDDLE + 1))


@register_defect("false end of file")
def truncate_request(record: Record) -> None:
    record.connections[REQUEST].up.reads.pop()


@register_defect("false end of file")
def end_stream_without_shutdown(record: Record) -> None:
    record.connections[REQUEST].down.shutdown_time = NEVER


@register_defect("resumed after an exit")
def resume_after_connector_crash(record: Record) -> None:
    add_crash(record, CONNECTOR, MIDDLE_TIME)


@register_defect("resumed after an exit")
def resume_after_agent_crash(record: Record) -> None:
    add_crash(record, AGENT, MIDDLE_TIME)


@register_defect("repeated connection")
def repeat_message(record: Record) -> None:
    record.connections[MESSAGE].accepts.append(Accept(MIDDLE_TIME, CONNECTOR))


@register_defect("message lost without an exit")
def lose_counted_message(record: Record) -> None:
    message = record.connections[MESSAGE]
    message.accepts, message.up.reads, message.up.eof_time = [], [], NEVER
    record.dropped_counts[message.vehicle, message.service.port] = 1


@register_defect("uncounted message")
def lose_uncounted_message_at_crash(record: Record) -> None:
    lose_counted_message(record)
    add_crash(record, CONNECTOR, START_TIME)
    record.dropped_counts.clear()


@register_defect("message with a route lost at the agent's exit")
def hold_message_until_agent_crash(record: Record) -> None:
    lose_counted_message(record)
    add_crash(record, AGENT, START_TIME + 4)


@register_defect("uncounted message at an exit")
def omit_count_of_held_message(record: Record) -> None:
    hold_message_until_agent_crash(record)
    record.dropped_counts.clear()


@register_defect("delivered message counted")
def count_delivered_message(record: Record) -> None:
    record.dropped_counts[0, record.connections[MESSAGE].service.port] = 1


@register_defect("wrong vehicle name")
def name_other_vehicle(record: Record) -> None:
    record.connections[REQUEST].vehicle_names.add("agent-1")


@register_defect("certificate not renewed")
def keep_expired_certificate(record: Record) -> None:
    record.final_states[AGENT] = FinalState(True, 0, has_valid_certificate=False)


@register_defect("no service after the expiry")
def refuse_vehicle_after_expiry(record: Record) -> None:
    record.expiry_time = MIDDLE_TIME


@register_defect("program not upgraded")
def keep_previous_program(record: Record) -> None:
    record.final_states[CONNECTOR] = FinalState(True, 0, is_upgraded=False)


@register_defect("no overload")
def apply_sufficient_quota(record: Record) -> None:
    record.overload = Overload(GATEWAY, 1, START_TIME, MIDDLE_TIME, throttled_s=1)


@register_defect("unknown input")
def alter_header(record: Record) -> None:
    record.unknown_inputs.append(b"header")


@register_defect("wrong datagram")
def alter_datagram(record: Record) -> None:
    arrivals = record.udp_flows[0].up.arrivals
    arrivals[MIDDLE] = arrivals[MIDDLE]._replace(checksum=arrivals[MIDDLE].checksum ^ 1)


@register_defect("repeated datagram")
def repeat_datagram(record: Record) -> None:
    arrivals = record.udp_flows[0].up.arrivals
    arrivals.insert(MIDDLE, arrivals[MIDDLE])


@register_defect("reordered datagram")
def reorder_datagrams(record: Record) -> None:
    arrivals = record.udp_flows[0].down.arrivals
    arrivals.insert(MIDDLE, arrivals.pop(MIDDLE + 1))


@register_defect("reply to another flow")
def misdeliver_reply(record: Record) -> None:
    arrivals = record.udp_flows[0].down.arrivals
    arrivals[MIDDLE] = arrivals[MIDDLE]._replace(receiver_id=99)


@register_defect("lost datagram, connector")
def lose_datagram(record: Record) -> None:
    del record.udp_flows[0].up.arrivals[MIDDLE]


@register_defect("expired datagram")
def deliver_expired_datagram(record: Record) -> None:
    delay_deliveries(record.udp_flows[0].up.arrivals, MIDDLE_TIME, 13)


@register_defect("changed source")
def change_source_port(record: Record) -> None:
    arrivals = record.udp_flows[0].up.arrivals
    arrivals[MIDDLE] = arrivals[MIDDLE]._replace(source=f"{SOURCE[:-1]}1")


@register_defect("false receipt")
def confirm_absent_file(record: Record) -> None:
    record.uploads[0].receipt_hash = None


@register_defect("lost saved file")
def delete_saved_file(record: Record) -> None:
    record.stored_hashes.clear()


@register_defect("wrong stored file")
def change_saved_file(record: Record) -> None:
    record.stored_hashes = dict.fromkeys(record.stored_hashes, "other")


@register_defect("unfinished upload")
def omit_receipt(record: Record) -> None:
    record.uploads[0].end_time = NEVER


@register_defect("failed send")
def fail_send(record: Record) -> None:
    record.uploads[0].error = "error"


@register_defect("slow upload")
def delay_receipt(record: Record) -> None:
    record.uploads[0].end_time = MIDDLE_TIME


@register_defect("failed process")
def add_panic(record: Record) -> None:
    record.final_states[GATEWAY] = FinalState(has_status=True, panic_count=1)


@register_defect("wrong exit code")
def add_failed_exit(record: Record) -> None:
    add_crash(record, GATEWAY, MIDDLE_TIME, exit_code=1)


@register_defect("reset without a cause, connector")
def reset_feed_without_fault(record: Record) -> None:
    end = End(Outcome.ERROR, MIDDLE_TIME)
    reset_feed(record, end, end)


@register_defect("late reset")
def delay_reset(record: Record) -> None:
    reset_feed(
        record, End(Outcome.ABORT, MIDDLE_TIME), End(Outcome.ERROR, MIDDLE_TIME + 5)
    )


@register_defect("data after a reset")
def deliver_bytes_after_abort(record: Record) -> None:
    reset_feed(
        record, End(Outcome.ABORT, MIDDLE_TIME), End(Outcome.ERROR, MIDDLE_TIME + 3)
    )
    delay_deliveries(record.connections[FEED].up.reads, MIDDLE_TIME - 0.2, 3)


@register_defect("connection without an end")
def omit_end(record: Record) -> None:
    record.connections[REQUEST].client_end = End()


@register_defect("wait past the bound, connector tcp realtime, open")
def stall_feed(record: Record) -> None:
    delay_deliveries(record.connections[FEED].up.reads, MIDDLE_TIME, 1.2)


@register_defect("wait past the bound, connector tcp realtime, open")
def stall_feed_at_link_failure(record: Record) -> None:
    record.faults.append(Fault("down", [f"{AGENT}/link-0"], MIDDLE_TIME, 50))
    delay_deliveries(record.connections[FEED].down.reads, MIDDLE_TIME, 1.4)


@register_defect("wait past the bound, tunnel tcp realtime, open")
def stall_tunnel_feed(record: Record) -> None:
    delay_deliveries(record.connections[TUNNEL_FEED].up.reads, MIDDLE_TIME, 2)


@register_defect("wait past the bound, direct tcp standard, new")
def delay_first_byte(record: Record) -> None:
    delay_deliveries(record.connections[REQUEST].up.reads, START_TIME, 2)


@register_defect("wait past the bound, connector tcp standard, message")
def delay_message(record: Record) -> None:
    delay_deliveries(record.connections[MESSAGE].up.reads, START_TIME, 2)


@register_defect("wait past the bound, connector udp realtime, open")
def stall_udp_flow(record: Record) -> None:
    delay_deliveries(record.udp_flows[0].up.arrivals, MIDDLE_TIME, 2)


@register_defect("wait past the bound, connector udp realtime, last")
def stop_udp_flow(record: Record) -> None:
    del record.udp_flows[0].down.arrivals[MIDDLE:]
