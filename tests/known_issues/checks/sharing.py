"""Forwards of one class share a link equally, whatever their numbers of connections."""

import contextlib
import socket
import time

from flows import start_thread
from relay import Link
from testbed import Service, Testbed

BUSY, OTHER = Service(7000), Service(7001)
TRANSFER_LENGTH = 2_000_000
REQUEST_LENGTH = 200_000


def count_available_bytes(receiver: socket.socket) -> int:
    length = 0
    with contextlib.suppress(BlockingIOError):
        while chunk := receiver.recv(1 << 20, socket.MSG_DONTWAIT):
            length += len(chunk)
    return length


def check_request_beside_many_transfers(has_trigger: bool) -> None:
    """While a request is sent, another forward's 50 transfers together get at most four times its bytes."""
    testbed = Testbed([BUSY, OTHER])
    testbed.start_agent([Link(40, rate_kbit_s=4000)])
    transfers = [testbed.open_connection(BUSY) for _ in range(50 if has_trigger else 1)]
    client, server = testbed.open_connection(OTHER)
    for sender, _ in transfers:
        start_thread(sender.sendall, bytes(TRANSFER_LENGTH))

    def read_transfers() -> int:
        return sum(count_available_bytes(receiver) for _, receiver in transfers)

    time.sleep(1)
    read_transfers()
    start_thread(client.sendall, bytes(REQUEST_LENGTH))
    request_length, transfer_length = 0, 0
    while request_length < REQUEST_LENGTH:
        assert transfer_length <= 4 * REQUEST_LENGTH, (
            f"the request got {request_length} bytes, and the transfers {transfer_length}"
        )
        time.sleep(0.05)
        request_length += count_available_bytes(server)
        transfer_length += read_transfers()
