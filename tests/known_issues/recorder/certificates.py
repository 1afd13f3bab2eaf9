"""The authority, and certificates that expire during the run unless they are renewed."""

import asyncio
import subprocess
import time

from recorder.options import Options
from recorder.record import Record

SERVER_ADDRESS, SERVER_NAME = "127.6.0.1:8443", "certificate-server"
DAY_S = 86_400
# Shares of `duration_s`. A vehicle is overdue from its start, and retries at intervals that shrink towards the expiry.
SERVER_START, SERVER_CRASH, SERVER_RESTART = 0.1, 0.15, 0.2
BACKEND_RENEWAL, EXPIRY = 0.4, 0.75
SETUP_S, SETUP_PER_VEHICLE_S = 10, 0.3


class Authority:
    """`executable` issues the first certificates and runs the server. `expiry_time` is on the monotonic clock."""

    def __init__(self, executable: str, options: Options) -> None:
        self.executable, self.options = executable, options
        self.backend_certificates: list[tuple[str, str]] = []
        setup_s = SETUP_S + SETUP_PER_VEHICLE_S * options.vehicle_count
        self.expiry_time = time.monotonic() + setup_s + EXPIRY * options.duration_s
        self.run_command(["init"], -3 * DAY_S if options.renew_certificates else 0)

    def run_command(self, arguments: list[str], clock_offset_s: float = 0) -> None:
        prefix = ["faketime", "-f", f"{clock_offset_s:+.0f}"] if clock_offset_s else []
        subprocess.run(
            [*prefix, self.executable, "cert", *arguments, "--directory", "pki"],
            check=True,
            capture_output=True,
        )

    def issue_certificate(self, role: str, name: str, *arguments: str) -> None:
        command = ["issue", "--role", role, "--name", name, *arguments]
        if role != "vehicle":
            self.backend_certificates.append((role, name))
        if self.options.renew_certificates:
            offset_s = self.expiry_time - time.monotonic() - DAY_S
            self.run_command([*command, "--validity-days", "1"], offset_s)
        else:
            self.run_command(command)

    def start_server(self) -> subprocess.Popen[bytes]:
        command = ["cert", "serve", "--directory", "pki", "--listen", SERVER_ADDRESS]
        with open(f"{SERVER_NAME}.log", "a") as log:
            return subprocess.Popen([self.executable, *command], stdout=log, stderr=log)

    async def renew_certificates(self, record: Record) -> None:
        """Runs the server for the vehicles, with one crash, and renews the backend's certificates by hand."""
        start_time = record.get_time()

        async def wait_for_share(share: float) -> None:
            due_time = start_time + share * self.options.duration_s
            await asyncio.sleep(due_time - record.get_time())

        await wait_for_share(SERVER_START)
        server = self.start_server()
        await wait_for_share(SERVER_CRASH)
        server.kill()
        await wait_for_share(SERVER_RESTART)
        self.start_server()
        await wait_for_share(BACKEND_RENEWAL)
        for role, name in self.backend_certificates:
            command = ["issue", "--role", role, "--name", name, "--renew"]
            await asyncio.to_thread(self.run_command, command)
        await asyncio.sleep(record.expiry_time - record.get_time())
