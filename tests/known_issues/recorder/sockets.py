"""Clients and services that record each operation on their sockets."""

import asyncio
import contextlib
import itertools
import os
import socket
import struct
import zlib
from collections.abc import Coroutine, Iterator
from typing import Any, NamedTuple

from checks.tunnel_testbed import BACKEND_HOST, enter_namespace, get_vehicle_host

from recorder.cluster import Cluster
from recorder.record import (
    Accept,
    Arrival,
    Connection,
    Datagrams,
    Departure,
    End,
    Outcome,
    Read,
    Record,
    RecordedService,
    Route,
    Stream,
    UdpFlow,
    Write,
    get_content,
)

# A connection begins with its flow's ID, and a datagram with that and its sequence number.
CONNECTION_HEADER, DATAGRAM_HEADER = struct.Struct("!Q"), struct.Struct("!II")
MAX_WRITE_LENGTH, MAX_READ_LENGTH = 32_768, 65_536
SO_RCVBUFFORCE = 33
PROXY_PREFIX_LENGTH, PP2_TYPE_SSL, PP2_SUBTYPE_SSL_CN = 16, 0x20, 0x22
PROXY_ADDRESS_LENGTHS = {1: 12, 2: 36}
Address = tuple[str, int]


class Plan(NamedTuple):
    """What one end of a connection does. Without `write_count`, it writes until the load stops."""

    write_length: int = 0
    write_count: int | None = 1
    interval_s: float = 0
    waits_for_eof: bool = False
    read_delay_s: float = 0
    abort_delay_s: float | None = None


class Sender(NamedTuple):
    """The socket and destination for one direction of a UDP flow."""

    udp_socket: socket.socket
    address: Address
    source: str


class Programs:
    """All clients and services, on one event loop, so that the record has the order of their system calls."""

    def __init__(self, cluster: Cluster, record: Record) -> None:
        self.cluster, self.record = cluster, record
        self.loop, self.stop_event = asyncio.get_running_loop(), asyncio.Event()
        self.flow_ids = itertools.count(1)
        self.tasks: set[asyncio.Task[None]] = set()
        self.errors: list[BaseException] = []
        self.server_plans: dict[int, tuple[Connection, Plan]] = {}
        self.udp_flows: dict[int, UdpFlow] = {}
        self.reply_senders: dict[int, Sender] = {}
        for service in cluster.recorded_services:
            for node, host in cluster.get_service_hosts(service).items():
                self.start_service(service, node, (host, service.port))

    def spawn_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        def finish_task(task: asyncio.Task[None]) -> None:
            self.tasks.remove(task)
            if not task.cancelled() and (error := task.exception()):
                self.errors.append(error)

        task = self.loop.create_task(coroutine)
        self.tasks.add(task)
        task.add_done_callback(finish_task)

    async def sleep_unless_stopped(self, duration_s: float) -> bool:
        """Returns whether the load continues."""
        if duration_s < 1:
            # A waiter leaves an event in linear time, and most sleeps are short.
            await asyncio.sleep(duration_s)
        else:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(duration_s):
                    await self.stop_event.wait()
        return not self.stop_event.is_set()

    def start_service(
        self, service: RecordedService, node: str, address: Address
    ) -> None:
        listener = create_socket(service)
        listener.bind(address)
        if service.protocol == "tcp":
            listener.listen(4096)
            self.loop.add_reader(
                listener, self.accept_connections, listener, service, node
            )
        else:
            self.loop.add_reader(
                listener, self.receive_requests, listener, service, node
            )

    def create_client(
        self, vehicle: int, service: RecordedService
    ) -> tuple[socket.socket, Address]:
        """Returns a socket on `vehicle`, and its destination for `service`."""
        agent = self.cluster.agents[vehicle]
        with enter_namespace(agent):
            client = create_socket(service)
        if service.route != Route.TUNNEL:
            return client, (f"127.3.0.{vehicle + 1}", service.port)
        client.bind((get_vehicle_host(agent), 0))
        return client, (BACKEND_HOST, service.port)

    async def write_content(
        self, tcp_socket: socket.socket, stream: Stream, length: int
    ) -> None:
        offset = stream.count_written_bytes()
        for start in range(offset, offset + length, MAX_WRITE_LENGTH):
            end = min(start + MAX_WRITE_LENGTH, offset + length)
            stream.writes.append(Write(self.record.get_time(), end))
            try:
                content = get_content(stream.content_id, start, end - start)
                await self.loop.sock_sendall(tcp_socket, content)
            except OSError as error:
                # After a FIN, the error of a reset is EPIPE.
                stream.has_writer_taken_reset = not isinstance(error, BrokenPipeError)
                raise

    async def write_stream(
        self, tcp_socket: socket.socket, stream: Stream, plan: Plan
    ) -> None:
        for index in itertools.count(1):
            await self.write_content(tcp_socket, stream, plan.write_length)
            if index == plan.write_count or not await self.sleep_unless_stopped(
                plan.interval_s
            ):
                break
        tcp_socket.shutdown(socket.SHUT_WR)
        stream.shutdown_time = self.record.get_time()

    async def read_stream(
        self, tcp_socket: socket.socket, stream: Stream, delay_s: float
    ) -> None:
        if delay_s:
            stream.reader_start_time = self.record.get_time() + delay_s
            await asyncio.sleep(delay_s)
        end = self.loop.create_future()

        def read_chunk() -> None:
            if end.done():
                return
            try:
                chunk = tcp_socket.recv(MAX_READ_LENGTH)
            except BlockingIOError:
                return
            except OSError as error:
                end.set_exception(error)
                return
            time = self.record.get_time()
            if chunk:
                stream.reads.append(Read(time, len(chunk), zlib.crc32(chunk)))
            else:
                stream.eof_time = time
                end.set_result(None)

        # Unlike `sock_recv`, this registers the socket once, which saves three system calls for each read.
        self.loop.add_reader(tcp_socket.fileno(), read_chunk)
        try:
            await end
        finally:
            self.loop.remove_reader(tcp_socket.fileno())

    async def run_plan(
        self,
        tcp_socket: socket.socket,
        output: Stream,
        input_stream: Stream,
        plan: Plan,
    ) -> End:
        outcome = Outcome.CLOSE
        timeout = asyncio.timeout(plan.abort_delay_s)
        try:
            async with timeout, asyncio.TaskGroup() as group:
                reader = group.create_task(
                    self.read_stream(tcp_socket, input_stream, plan.read_delay_s)
                )
                if plan.waits_for_eof:
                    await reader
                await self.write_stream(tcp_socket, output, plan)
        except* OSError:
            outcome = Outcome.ABORT if timeout.expired() else Outcome.ERROR
        return self.close_socket(tcp_socket, outcome)

    def close_socket(self, tcp_socket: socket.socket, outcome: Outcome) -> End:
        if outcome != Outcome.CLOSE:
            tcp_socket.setsockopt(
                socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)
            )
        tcp_socket.close()
        return End(outcome, self.record.get_time())

    def accept_connections(
        self, listener: socket.socket, service: RecordedService, node: str
    ) -> None:
        with contextlib.suppress(BlockingIOError):
            while True:
                server, time = listener.accept()[0], self.record.get_time()
                self.spawn_task(self.serve_connection(server, service, node, time))

    async def read_exactly(self, tcp_socket: socket.socket, length: int) -> bytes:
        """Returns fewer than `length` bytes only at the end of file."""
        data = b""
        while len(data) < length and (
            chunk := await self.loop.sock_recv(tcp_socket, length - len(data))
        ):
            data += chunk
        return data

    async def serve_connection(
        self,
        server: socket.socket,
        service: RecordedService,
        node: str,
        accept_time: float,
    ) -> None:
        server.setblocking(False)
        proxy_header = b""
        try:
            if service.has_proxy_header:
                proxy_header = await self.read_exactly(server, PROXY_PREFIX_LENGTH)
                length = get_proxy_header_length(proxy_header) - len(proxy_header)
                proxy_header += await self.read_exactly(server, length)
            header = await self.read_exactly(server, CONNECTION_HEADER.size)
        except OSError:
            header = b""
        flow_id = int.from_bytes(header) if len(header) == CONNECTION_HEADER.size else 0
        if flow_id not in self.server_plans:
            # A service must tolerate an empty connection.
            self.record.unknown_inputs += [header] if header else []
            server.close()
            return
        connection, plan = self.server_plans[flow_id]
        connection.accept_time = accept_time
        connection.accepts.append(Accept(self.record.get_time(), node))
        if service.has_proxy_header:
            connection.vehicle_names.add(parse_vehicle_name(proxy_header))
        connection.server_end = await self.run_plan(
            server, connection.down, connection.up, plan
        )

    async def run_connection(
        self,
        vehicle: int,
        service: RecordedService,
        plan: Plan,
        server_plan: Plan,
        is_message: bool = False,
    ) -> None:
        flow_id, (client, address) = (
            next(self.flow_ids),
            self.create_client(vehicle, service),
        )
        up, down = Stream(2 * flow_id), Stream(2 * flow_id + 1)
        connection = Connection(
            flow_id, vehicle, self.record.get_time(), service, is_message, up, down
        )
        self.record.connections.append(connection)
        self.server_plans[flow_id] = connection, server_plan
        try:
            await self.loop.sock_connect(client, address)
            connection.connect_time = self.record.get_time()
            client.send(CONNECTION_HEADER.pack(flow_id))
            if is_message:
                await self.write_content(client, up, plan.write_length)
                if number := client.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
                    raise OSError(number, os.strerror(number))
        except OSError:
            connection.client_end = self.close_socket(client, Outcome.ERROR)
            return
        if is_message:
            connection.client_end = self.close_socket(client, Outcome.CLOSE)
            up.shutdown_time = connection.client_end.time
        else:
            connection.client_end = await self.run_plan(client, up, down, plan)

    def receive_datagrams(
        self, receiver: socket.socket, has_proxy_header: bool = False
    ) -> Iterator[tuple[UdpFlow, Arrival, Address]]:
        with contextlib.suppress(BlockingIOError):
            while True:
                datagram, address = receiver.recvfrom(65_536)
                start = get_proxy_header_length(datagram) if has_proxy_header else 0
                proxy_header, datagram = datagram[:start], datagram[start:]
                header, content = (
                    datagram[: DATAGRAM_HEADER.size],
                    datagram[DATAGRAM_HEADER.size :],
                )
                is_whole = len(header) == DATAGRAM_HEADER.size
                flow_id, sequence = (
                    DATAGRAM_HEADER.unpack(header) if is_whole else (0, 0)
                )
                if flow_id not in self.udp_flows:
                    self.record.unknown_inputs.append(header)
                    continue
                if has_proxy_header:
                    name = parse_vehicle_name(proxy_header)
                    self.udp_flows[flow_id].vehicle_names.add(name)
                time, checksum = self.record.get_time(), zlib.crc32(content)
                yield (
                    self.udp_flows[flow_id],
                    Arrival(time, sequence, len(content), checksum, "", flow_id),
                    address,
                )

    def receive_requests(
        self, server: socket.socket, service: RecordedService, node: str
    ) -> None:
        for flow, arrival, address in self.receive_datagrams(
            server, service.has_proxy_header
        ):
            source = f"{node} {address[0]}:{address[1]}"
            flow.up.arrivals.append(arrival._replace(source=source))
            self.reply_senders[flow.id] = Sender(server, address, source)

    def receive_replies(self, client: socket.socket, flow_id: int) -> None:
        for flow, arrival, _ in self.receive_datagrams(client):
            flow.down.arrivals.append(arrival._replace(receiver_id=flow_id))

    def send_datagram(
        self, flow: UdpFlow, datagrams: Datagrams, sender: Sender, lengths: list[int]
    ) -> None:
        sequence = len(datagrams.departures)
        length = lengths[sequence % len(lengths)]
        datagrams.departures.append(
            Departure(self.record.get_time(), length, sender.source)
        )
        content = get_content(datagrams.content_id, sequence, length)
        # The tunnel has no route while its agent restarts.
        with contextlib.suppress(OSError):
            sender.udp_socket.sendto(
                DATAGRAM_HEADER.pack(flow.id, sequence) + content, sender.address
            )

    async def run_udp_flow(
        self,
        vehicle: int,
        service: RecordedService,
        interval_s: float,
        lengths: list[int],
    ) -> None:
        """The service sends as often as the client, to the flow's latest source."""
        flow_id, (client, address) = (
            next(self.flow_ids),
            self.create_client(vehicle, service),
        )
        up, down = Datagrams(2 * flow_id), Datagrams(2 * flow_id + 1)
        flow = self.udp_flows[flow_id] = UdpFlow(
            flow_id, vehicle, self.record.get_time(), service, up, down
        )
        self.record.udp_flows.append(flow)
        self.loop.add_reader(client, self.receive_replies, client, flow_id)
        while await self.sleep_unless_stopped(interval_s):
            self.send_datagram(flow, up, Sender(client, address, ""), lengths)
            if sender := self.reply_senders.get(flow_id):
                self.send_datagram(flow, down, sender, lengths)


def get_proxy_header_length(data: bytes) -> int:
    return PROXY_PREFIX_LENGTH + int.from_bytes(data[14:PROXY_PREFIX_LENGTH])


def parse_vehicle_name(proxy_header: bytes) -> str:
    """The common name in a PROXY protocol version 2 header, or an empty string."""
    family = int.from_bytes(proxy_header[13:14]) >> 4
    fields = proxy_header[PROXY_PREFIX_LENGTH + PROXY_ADDRESS_LENGTHS.get(family, 0) :]
    while fields:
        end = 3 + int.from_bytes(fields[1:3])
        if fields[0] == PP2_SUBTYPE_SSL_CN:
            return fields[3:end].decode(errors="replace")
        # The subtypes follow five bytes of flags.
        fields = fields[8:] if fields[0] == PP2_TYPE_SSL else fields[end:]
    return ""


def create_socket(service: RecordedService) -> socket.socket:
    """Accepted sockets inherit TCP_NODELAY."""
    if service.protocol == "tcp":
        new_socket = socket.socket()
        new_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    else:
        new_socket = socket.socket(type=socket.SOCK_DGRAM)
        new_socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 8 << 20)
    new_socket.setblocking(False)
    return new_socket
