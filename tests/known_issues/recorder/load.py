"""One vehicle's traffic. Each activity has its own generator, so a seed fixes its sequence."""

import asyncio
import random
import subprocess
from collections.abc import Callable, Coroutine
from functools import partial
from pathlib import Path
from typing import Any

from recorder.record import RecordedService, Upload, compute_hash, list_file_names
from recorder.sockets import Plan, Programs

Activity = Callable[[random.Random], Coroutine[Any, Any, None]]


def create_periodic_plan(write_length: int, interval_s: float) -> Plan:
    return Plan(write_length, None, interval_s)


SILENT = create_periodic_plan(0, 3600)
# The client's and the server's plan of each connection that stays open.
LASTING_PLANS = {
    "feed": [
        (create_periodic_plan(200, 0.05), create_periodic_plan(200, 0.05)),
        (SILENT, create_periodic_plan(100, 0.25)),
        (create_periodic_plan(50, 19), create_periodic_plan(50, 5)),
    ],
    "request": [
        (create_periodic_plan(300, 0.2), SILENT),
        (SILENT, create_periodic_plan(300, 0.2)),
        (create_periodic_plan(50, 23), create_periodic_plan(50, 7)),
    ],
}


def draw_length(generator: random.Random, max_length: int) -> int:
    return int(max_length ** generator.uniform(0, 1))


class VehicleLoad:
    """The load is uneven: vehicle N starts 1 / (N + 1) times as many connections and uploads as the first."""

    def __init__(self, programs: Programs, vehicle: int, seed: int) -> None:
        self.programs, self.vehicle, self.seed = programs, vehicle, seed
        self.agent, self.scale = programs.cluster.agents[vehicle], 2 / (1 + vehicle)

    def start_traffic(self) -> None:
        for service in self.programs.cluster.recorded_services:
            self.start_service_traffic(service)
        self.start_activity("spool", partial(self.upload_file, True), 8, is_serial=True)
        self.start_activity("send", partial(self.upload_file, False), 8, is_serial=True)

    def start_probes(self) -> None:
        """One more file, and one request on each route, however rare this vehicle's own are."""
        programs, generator = self.programs, random.Random(self.seed + self.vehicle)
        programs.spawn_task(self.upload_file(True, generator))
        for service in programs.cluster.recorded_services:
            if service.purpose == "request":
                programs.spawn_task(
                    programs.run_connection(self.vehicle, service, Plan(100), Plan(100))
                )

    def start_service_traffic(self, service: RecordedService) -> None:
        name, programs = str(service), self.programs
        for plans in LASTING_PLANS.get(service.purpose, []):
            programs.spawn_task(self.keep_connection(service, *plans))
        match service.purpose:
            case "feed" | "request":
                self.start_activity(name, partial(self.send_request, service), 1.4)
            case "message" | "alarm":
                self.start_activity(name, partial(self.send_message, service), 0.5)
            case "bulk":
                self.start_activity(
                    name, partial(self.transfer_bulk, service), 15, is_serial=True
                )
            case "video":
                lengths, interval_s = (
                    [1200, 1200, 0, 3000, 700],
                    min(0.2 / self.scale, 0.5),
                )
                programs.spawn_task(
                    programs.run_udp_flow(self.vehicle, service, interval_s, lengths)
                )
            case "samples":
                programs.spawn_task(
                    programs.run_udp_flow(self.vehicle, service, 0.1, [200])
                )

    def start_activity(
        self, name: str, activity: Activity, mean_gap_s: float, is_serial: bool = False
    ) -> None:
        async def repeat_activity() -> None:
            generator, gap_s = random.Random(f"{self.seed} {self.vehicle} {name}"), 0.0
            while await self.programs.sleep_unless_stopped(gap_s):
                gap_s = generator.expovariate(self.scale / mean_gap_s)
                coroutine = activity(random.Random(generator.random()))
                if is_serial:
                    await coroutine
                else:
                    self.programs.spawn_task(coroutine)

        self.programs.spawn_task(repeat_activity())

    async def keep_connection(
        self, service: RecordedService, plan: Plan, server_plan: Plan
    ) -> None:
        while await self.programs.sleep_unless_stopped(0.2):
            await self.programs.run_connection(self.vehicle, service, plan, server_plan)

    async def send_request(
        self, service: RecordedService, generator: random.Random
    ) -> None:
        max_length = 4096 if service.class_name == "realtime" else 65_536
        plans = [Plan(draw_length(generator, max_length)) for _ in range(2)]
        kind = generator.choice(["request"] * 3 + ["greeting", "abort", "slow_reader"])
        responder, side = int(kind != "greeting"), generator.randrange(2)
        plans[responder] = plans[responder]._replace(waits_for_eof=True)
        if kind == "abort":
            plans[side] = Plan(500, 30, 0.1, abort_delay_s=generator.uniform(0, 2))
        elif kind == "slow_reader":
            plans[side] = plans[side]._replace(read_delay_s=generator.uniform(1, 12))
        await self.programs.run_connection(self.vehicle, service, plans[0], plans[1])

    async def send_message(
        self, service: RecordedService, generator: random.Random
    ) -> None:
        max_length = 2048 if service.class_name == "realtime" else 32_768
        plan, server_plan = (
            Plan(draw_length(generator, max_length)),
            Plan(waits_for_eof=True),
        )
        await self.programs.run_connection(
            self.vehicle, service, plan, server_plan, is_message=True
        )

    async def transfer_bulk(
        self, service: RecordedService, generator: random.Random
    ) -> None:
        plans = [
            Plan(generator.randint(100_000, 1_500_000)),
            Plan(
                generator.choice([1, 1, 500_000]),
                read_delay_s=generator.choice([0, 0, 8]),
            ),
        ]
        generator.shuffle(plans)
        await self.programs.run_connection(self.vehicle, service, plans[0], plans[1])

    async def upload_file(self, uses_spool: bool, generator: random.Random) -> None:
        """Reads the store as soon as the spool or `trenza send` shows the receipt."""
        record = self.programs.record
        content = generator.randbytes(256 * draw_length(generator, 8192))
        upload_id = next(self.programs.flow_ids)
        upload = Upload(
            upload_id,
            self.vehicle,
            record.get_time(),
            len(content),
            compute_hash(content),
        )
        record.uploads.append(upload)
        names = list_file_names(upload)
        path = Path(
            self.agent.config["spool_directory"] if uses_spool else "", names[0]
        )
        await asyncio.to_thread(write_atomically, path, content)
        if not uses_spool:
            process = await asyncio.create_subprocess_exec(
                self.agent.executable,
                *["send", "--config", f"{self.agent.name}.toml", str(path)],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.PIPE,
            )
            output = (await process.communicate())[1]
            upload.error = output.decode()[-300:] if process.returncode else None
            path.unlink()
        while path.exists():
            await asyncio.sleep(0.05)
        for name in names:
            if (stored_path := Path("store", self.agent.name, name)).exists():
                upload.receipt_hash = compute_hash(stored_path.read_bytes())
        upload.end_time = record.get_time()


def write_atomically(path: Path, content: bytes) -> None:
    temporary_path = path.with_name(f".{path.name}")
    temporary_path.write_bytes(content)
    temporary_path.rename(path)
