"""One run: the load, the faults, and the wait for what is still in transit."""

import asyncio
import filecmp
import gc
from pathlib import Path

from testbed import TRENZA

from recorder.cluster import Cluster
from recorder.faults import FaultInjector
from recorder.load import VehicleLoad
from recorder.options import Options
from recorder.overload import find_busiest_gateway
from recorder.record import NEVER, FinalState, Record, compute_hash
from recorder.safety import check_dropped_counts
from recorder.sockets import Programs

WARM_UP_S, RECOVERY_S, CLOSE_TIMEOUT_S = 3, 10, 30
LAG_INTERVAL_S, MIN_LAG_S = 0.02, 0.05


async def measure_lags(record: Record) -> None:
    while True:
        due_time = record.get_time() + LAG_INTERVAL_S
        await asyncio.sleep(LAG_INTERVAL_S)
        if (time := record.get_time()) > due_time + MIN_LAG_S:
            record.lags.append((due_time, time))


async def record_counters(cluster: Cluster, record: Record) -> None:
    for agent in cluster.agents:
        record.dropped_counts |= await asyncio.to_thread(
            cluster.get_dropped_counts, agent
        )


async def wait_for_results(programs: Programs, timeout_s: float) -> None:
    """Every upload must end, and every message arrive or be counted. A connection gets only `CLOSE_TIMEOUT_S`."""
    record = programs.record
    start_time = record.get_time()
    while (elapsed_s := record.get_time() - start_time) < timeout_s:
        await asyncio.sleep(2)
        await record_counters(programs.cluster, record)
        if not (
            (programs.tasks and elapsed_s < CLOSE_TIMEOUT_S)
            or any(upload.end_time == NEVER for upload in record.uploads)
            or any(check_dropped_counts(record))
        ):
            return


def record_final_state(cluster: Cluster, record: Record) -> None:
    record.end_time = record.get_time()
    for daemon in cluster.daemons:
        panic_count = Path(f"{daemon.name}.log").read_text().count("panicked")
        state = FinalState(False, panic_count)
        if status := daemon.get_status():
            has_valid_certificate = status["credentials"]["expires_in_s"] > 0
            is_upgraded = filecmp.cmp(f"/proc/{daemon.process.pid}/exe", TRENZA)
            state = FinalState(True, panic_count, has_valid_certificate, is_upgraded)
        record.final_states[daemon.name] = state
    for agent in cluster.agents:
        for path in Path("store", agent.name).glob("*"):
            record.stored_hashes[agent.index, path.name] = compute_hash(
                path.read_bytes()
            )


async def run_faults(cluster: Cluster, record: Record, options: Options) -> None:
    injector = FaultInjector(cluster, record, options)
    operations = [injector.run_loops()]
    if options.overload_factor:
        gateway, core_count = await find_busiest_gateway(cluster.gateways)
        operations.append(injector.overload_gateway(gateway, core_count))
    if options.renew_certificates:
        record.expiry_time = cluster.authority.expiry_time - record.origin
        operations.append(cluster.authority.renew_certificates(record))
    if options.previous_executable:
        operations.append(injector.upgrade_daemons())
    await asyncio.gather(*operations)


async def run_load(cluster: Cluster, record: Record, options: Options) -> None:
    programs = Programs(cluster, record)
    lag_task = asyncio.create_task(measure_lags(record))
    loads = [VehicleLoad(programs, each.index, options.seed) for each in cluster.agents]
    for load in loads:
        load.start_traffic()
    await asyncio.sleep(WARM_UP_S)
    await run_faults(cluster, record, options)
    await asyncio.sleep(RECOVERY_S)
    for load in loads if options.renew_certificates else []:
        load.start_probes()
    programs.stop_event.set()
    await wait_for_results(programs, options.settle_timeout_s)
    lag_task.cancel()
    if programs.errors:
        raise programs.errors[0]


def create_record(options: Options) -> Record:
    cluster = Cluster(options)
    cluster.start_daemons()
    record = Record(
        [[link.rtt_ms for link in links] for links in cluster.links],
        [gateway.name for gateway in cluster.gateways],
        [connector.name for connector in cluster.connectors],
    )
    # A collection over the whole record would stall the load for hundreds of milliseconds.
    gc.disable()
    # Unlike `asyncio.run`, this cancels no task, so the record keeps the connections that are still open.
    asyncio.new_event_loop().run_until_complete(run_load(cluster, record, options))
    record_final_state(cluster, record)
    return record
