"""A direct service's gateway with too little CPU time."""

import socket
import time

from checks.connector_load import limit_cpu_time
from flows import SEND_TIME, start_thread
from recorder.overload import read_cpu_time_s
from relay import Link
from testbed import Service, Testbed

RECORDS = Service(7001)


def check_direct_messages_on_gateway_without_cpu_time(has_trigger: bool) -> None:
    """Closed clients' messages keep the bound while their gateway gets a tenth of its CPU time, and another is idle."""
    testbed, link = Testbed([RECORDS], gateway_count=2), Link(60)
    testbed.start_agent([link])
    gateway = testbed.find_gateway(RECORDS)
    ages_s: dict[float, float | None] = {}

    def send_messages() -> None:
        while True:
            with socket.create_connection(("127.3.0.1", RECORDS.port)) as client:
                ages_s[send_time := time.monotonic()] = None
                client.sendall(SEND_TIME.pack(send_time).ljust(2000))
            time.sleep(0.02)

    def receive_messages() -> None:
        while True:
            with testbed.listeners[RECORDS].accept()[0] as server:
                (send_time,) = SEND_TIME.unpack_from(server.makefile("rb").read())
                ages_s[send_time] = time.monotonic() - send_time

    start_thread(receive_messages)
    start_thread(send_messages)
    time.sleep(2)
    start_cpu_time_s = read_cpu_time_s(gateway)
    time.sleep(5)
    core_count = (read_cpu_time_s(gateway) - start_cpu_time_s) / 5
    if has_trigger:
        start_thread(limit_cpu_time, gateway, core_count / 10)
    time.sleep(30)
    age_s = max(
        age_s or time.monotonic() - send_time
        for send_time, age_s in ages_s.copy().items()
    )
    assert age_s <= link.compute_bound(), f"a message was {age_s:.1f} s old"
