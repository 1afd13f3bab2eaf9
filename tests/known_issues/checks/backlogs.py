"""The effect of a service that has stopped reading on other services."""

import contextlib
import time
from pathlib import Path

from checks.emulator import EmulatedLink, Emulator
from checks.measurements import (
    DatagramCounter,
    Transfer,
    measure_loss_percent,
    send_until_error,
)
from flows import Flow, bind_udp_socket, start_thread
from testbed import Service, Testbed


def check_video_beside_stopped_reader(has_trigger: bool) -> None:
    """A vehicle with 70 status connections loses no video while another's backlog fills `max_buffered_bytes`."""
    video = Service(7000, "video", protocol="udp")
    status, archive = Service(7001), Service(7002, "bulk")
    # The backlog must be in the gateway, and not in the kernel.
    for name in ("tcp_rmem", "tcp_wmem"):
        Path(f"/proc/sys/net/ipv4/{name}").write_text("4096 16384 32768")
    testbed = Testbed(
        [video, status, archive],
        relay_class=Emulator,
        limits={"max_buffered_bytes": 16 << 20},
    )
    testbed.create_agent(
        [EmulatedLink(rtt_ms, 50_000, loss_probability=0.02) for rtt_ms in (40, 60)]
    )
    testbed.create_agent()
    testbed.relay.start_processes(testbed.agents)
    for _ in range(70):
        Flow(*testbed.open_connection(status), interval_s=4)
    camera = bind_udp_socket(("127.0.0.1", 0))
    camera.connect(("127.3.0.1", video.port))
    counter = DatagramCounter(camera, testbed.listeners[video], 0.004, 1300)
    transfers = [testbed.open_connection(archive, 1) for _ in range(80)]
    for sender, _ in transfers if has_trigger else []:
        start_thread(send_until_error, sender)
    time.sleep(8)
    loss_percent = measure_loss_percent([counter], 20)
    assert loss_percent <= 5, f"{loss_percent:.0f}% of the video was lost"


def check_transfer_beside_stopped_reader(has_trigger: bool) -> None:
    """A transfer gets at least 5 of 40 Mbit/s beside 16 of the same vehicle to a service that has stopped reading."""
    stopped, other = (Service(port, has_connector=True) for port in (7000, 7001))
    testbed = Testbed([stopped, other], relay_class=Emulator)
    testbed.relay.start_processes([testbed.create_agent([EmulatedLink(150, 40_000)])])
    transfers = [testbed.open_connection(stopped) for _ in range(16 * has_trigger)]
    end_time = time.monotonic() + 40
    for sender, receiver in transfers:
        start_thread(send_until_error, sender)
        # The first 2 MiB open the stream's window.
        reader = receiver.makefile("rb")
        receiver.settimeout(max(end_time - time.monotonic(), 0.1))
        with contextlib.suppress(OSError):
            reader.read(2 << 20)
    time.sleep(12)
    transfer = Transfer(*testbed.open_connection(other))
    time.sleep(4)
    rate_mbit_s = transfer.measure_rate_mbit_s(5)
    assert rate_mbit_s >= 5, f"the transfer had {rate_mbit_s:.1f} Mbit/s"
