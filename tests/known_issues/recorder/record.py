"""The record. Its times are seconds since its creation, and `NEVER` marks what has not happened."""

import hashlib
import math
import random
import time
from collections import Counter
from dataclasses import dataclass, field
from enum import StrEnum
from typing import NamedTuple

NEVER = math.inf
BACKEND_NODE = "backend"
PROXY_PURPOSES = ("request", "alarm", "samples")
CONTENT_PERIOD = 1_000_003
CONTENT = random.Random(0).randbytes(CONTENT_PERIOD) * 2


def get_content(content_id: int, offset: int, length: int) -> bytes:
    """Each ID has its own bytes at `offset`. `length` is at most `CONTENT_PERIOD`."""
    start = (content_id * 104_729 + offset) % CONTENT_PERIOD
    return CONTENT[start : start + length]


def compute_hash(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()


def format_agent(vehicle: int) -> str:
    return f"agent-{vehicle}"


def format_link(vehicle: int, link_index: int) -> str:
    return f"{format_agent(vehicle)}/link-{link_index}"


class Route(StrEnum):
    CONNECTOR = "connector"
    DIRECT = "direct"
    TUNNEL = "tunnel"


class RecordedService(NamedTuple):
    """`purpose` selects the traffic: feed, request, bulk, message, alarm, video or samples."""

    purpose: str
    route: Route
    protocol: str
    class_name: str
    port: int

    @property
    def has_proxy_header(self) -> bool:
        return self.route != Route.TUNNEL and self.purpose in PROXY_PURPOSES

    def __str__(self) -> str:
        return f"{self.purpose}-{self.route}"


class Write(NamedTuple):
    """It is recorded before its system call, and every `Read` and `Arrival` after theirs."""

    time: float
    end_offset: int


class Read(NamedTuple):
    time: float
    length: int
    checksum: int


@dataclass
class Stream:
    """One direction of a TCP connection."""

    content_id: int
    writes: list[Write] = field(default_factory=list)
    reads: list[Read] = field(default_factory=list)
    # A slow reader reads nothing before this time.
    reader_start_time: float = 0
    shutdown_time: float = NEVER
    eof_time: float = NEVER
    # Linux reports a reset to one call only, so the same socket's reader then gets an end of file.
    has_writer_taken_reset: bool = False

    def count_written_bytes(self) -> int:
        return self.writes[-1].end_offset if self.writes else 0


class Outcome(StrEnum):
    OPEN = "open"
    CLOSE = "close"
    ABORT = "abort"
    ERROR = "error"


class End(NamedTuple):
    outcome: Outcome = Outcome.OPEN
    time: float = NEVER


class Accept(NamedTuple):
    """The service of `node` has read the connection's ID."""

    time: float
    node: str


@dataclass
class Flow:
    id: int
    vehicle: int
    start_time: float


@dataclass
class ServiceFlow(Flow):
    """`vehicle_names` are those that the service got in PROXY headers."""

    service: RecordedService
    vehicle_names: set[str] = field(default_factory=set, kw_only=True)


@dataclass
class Connection(ServiceFlow):
    """The client of a message closes after its last write, and reads nothing. `accept_time` is that of the service's system call."""

    is_message: bool
    up: Stream
    down: Stream
    connect_time: float = NEVER
    accepts: list[Accept] = field(default_factory=list)
    client_end: End = field(default_factory=End)
    server_end: End = field(default_factory=End)
    accept_time: float = NEVER


class Departure(NamedTuple):
    """`source` is the node and the flow's address at its service. It is empty on the uplink, where the receiver learns it."""

    time: float
    length: int
    source: str


class Arrival(NamedTuple):
    """`receiver_id` is the flow whose socket got a reply, and the datagram's own flow on the uplink."""

    time: float
    sequence: int
    length: int
    checksum: int
    source: str
    receiver_id: int


@dataclass
class Datagrams:
    """One direction of a UDP flow. A datagram's sequence number is its index in `departures`, and its content's offset."""

    content_id: int
    departures: list[Departure] = field(default_factory=list)
    arrivals: list[Arrival] = field(default_factory=list)


@dataclass
class UdpFlow(ServiceFlow):
    up: Datagrams
    down: Datagrams


@dataclass
class Upload(Flow):
    """`receipt_hash` is that of the store's file at `end_time`. `error` is the output of a failed `trenza send`."""

    length: int
    content_hash: str
    end_time: float = NEVER
    error: str | None = None
    receipt_hash: str | None = None


@dataclass
class Fault:
    """`targets` do not work from just before the fault is applied until it is repaired.

    A target is a daemon, `AGENT/link-N`, `GATEWAY/vehicles`, `GATEWAY/NODE` for a cut, or `NODE/SERVICE` for a refusal.
    A fault that must interrupt nothing, such as a reload or a rebinding, has no duration.
    """

    kind: str
    targets: list[str]
    start_time: float
    end_time: float = NEVER
    # By then, the process that the fault ends has exited.
    exit_time: float = NEVER
    exit_code: int | None = None


@dataclass
class Overload:
    """`throttled_s` is the sum of the periods in which `gateway` used up its quota, and `packet_count` its own counter's rise."""

    gateway: str
    core_limit: float
    start_time: float
    end_time: float = NEVER
    throttled_s: float = 0
    packet_count: int = 0


class FinalState(NamedTuple):
    has_status: bool
    panic_count: int
    has_valid_certificate: bool = True
    is_upgraded: bool = True


@dataclass
class Record:
    link_rtts_ms: list[list[int]]
    gateways: list[str]
    connectors: list[str]
    connections: list[Connection] = field(default_factory=list)
    udp_flows: list[UdpFlow] = field(default_factory=list)
    uploads: list[Upload] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    # What a service or a client has received that belongs to no flow.
    unknown_inputs: list[bytes] = field(default_factory=list)
    # The intervals in which the recorder itself did not run.
    lags: list[tuple[float, float]] = field(default_factory=list)
    # The agents' final `dropped_message_count`, by vehicle and port.
    dropped_counts: dict[tuple[int, int], int] = field(default_factory=dict)
    # The sum of that count just before each end of an agent's process.
    earlier_dropped_counts: Counter[tuple[int, int]] = field(default_factory=Counter)
    # The final content of the store, by vehicle and file name.
    stored_hashes: dict[tuple[int, str], str] = field(default_factory=dict)
    final_states: dict[str, FinalState] = field(default_factory=dict)
    overload: Overload | None = None
    # When the certificates with which the daemons started expire.
    expiry_time: float = NEVER
    end_time: float = NEVER
    origin: float = field(default_factory=time.monotonic)

    def get_time(self) -> float:
        return time.monotonic() - self.origin


def list_file_names(upload: Upload) -> list[str]:
    """The name in the spool, and the one that the store may use after the loss of the agent's state."""
    return [f"file-{upload.id}.bin", f"file-{upload.id}.bin.possibly-truncated"]
