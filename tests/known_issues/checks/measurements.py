"""Rates, ages and losses of traffic."""

import contextlib
import socket
import time

from flows import Flow, start_thread


class Transfer:
    """Writes to `sender` without a pause, and counts the bytes that `receiver` reads."""

    def __init__(self, sender: socket.socket, receiver: socket.socket) -> None:
        self.byte_count = 0
        start_thread(send_until_error, sender)
        start_thread(self.count_bytes, receiver)

    def count_bytes(self, receiver: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while chunk := receiver.recv(1 << 20):
                self.byte_count += len(chunk)

    def measure_rate_mbit_s(self, duration_s: float) -> float:
        start_count = self.byte_count
        time.sleep(duration_s)
        return (self.byte_count - start_count) * 8e-6 / duration_s


def send_until_error(sender: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while True:
            sender.sendall(bytes(1 << 16))


def measure_ages(flow: Flow, duration_s: float) -> list[float]:
    """The ages of the messages of the next `duration_s`. One that has not arrived has its present age."""
    first_index = len(flow.send_times)
    time.sleep(duration_s)
    send_times, receive_times = list(flow.send_times), list(flow.receive_times)
    receive_times += [time.monotonic()] * len(send_times)
    ages_s = [end - start for start, end in zip(send_times, receive_times)]
    assert ages_s[first_index:], f"the flow sends nothing; error={flow.error}"
    return ages_s[first_index:]


class DatagramCounter:
    """Sends numbered datagrams at a steady rate, and records which arrive."""

    def __init__(
        self,
        sender: socket.socket,
        receiver: socket.socket,
        interval_s: float,
        datagram_length: int,
    ) -> None:
        self.sent_count = 0
        self.received_indexes: set[int] = set()
        start_thread(self.receive_datagrams, receiver)
        start_thread(self.send_datagrams, sender, interval_s, datagram_length)

    def send_datagrams(
        self, sender: socket.socket, interval_s: float, datagram_length: int
    ) -> None:
        while True:
            # An ICMP error for an earlier datagram fails the call, which counts as a loss.
            with contextlib.suppress(OSError):
                sender.send(str(self.sent_count).encode().ljust(datagram_length))
            self.sent_count += 1
            time.sleep(interval_s)

    def receive_datagrams(self, receiver: socket.socket) -> None:
        while True:
            with contextlib.suppress(OSError):
                self.received_indexes.add(int(receiver.recv(65_535)))

    def compute_loss_percent(self, indexes: range) -> float:
        lost_count = sum(index not in self.received_indexes for index in indexes)
        return 100 * lost_count / max(len(indexes), 1)


def measure_loss_percent(counters: list[DatagramCounter], duration_s: float) -> float:
    """The highest loss among the datagrams of the next `duration_s`, 6 s after the last one."""
    start_counts = [counter.sent_count for counter in counters]
    time.sleep(duration_s)
    ranges = [
        range(start, counter.sent_count)
        for start, counter in zip(start_counts, counters)
    ]
    time.sleep(6)
    return max(map(DatagramCounter.compute_loss_percent, counters, ranges))
