"""Records a mixed load through the programs under seeded faults, as root, and checks the record.

Exits with 0 if no rule is broken, 11 if one is, and another code if the set-up fails.
"""

import argparse
import dataclasses
import os
import pickle
import shutil
import sys
from pathlib import Path

from exit_codes import KNOWN_FAILURE_CODE
from isolation import INNER_VARIABLE, open_output_directory, run_isolated
from recorder.options import FAULT_GROUPS, PROCESS_FAULTS, Options
from recorder.record import Record, Route
from recorder.safety import check_safety, count_deliveries, list_lost_messages
from recorder.timing import check_timing
from recorder.violations import describe_operations, format_report

# The set-up, the repair of the last faults, and the check.
EXTRA_TIMEOUT_S = 300


def resolve_path(argument: str) -> str:
    """A relative `argument` begins in the directory in which the user has started the script."""
    return argument and str(Path(os.environ.get(INNER_VARIABLE, ""), argument))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    descriptions = {
        "seed": "fixes the links, and the sequences of requests and faults",
        "duration_s": "the time in which faults begin",
        "vehicle_count": "at most 250",
        "gateway_count": "they alternate between two sites",
        "connector_count": "likewise",
        "gap_s": "the mean time between two faults of a group",
        "max_fault_s": "the longest fault of a process; an outage of a vehicle can last twice as long",
        "settle_timeout_s": "the longest wait for uploads and messages after the load",
        "overload_factor": "if not 0, the busiest gateway gets this share of the CPU time that it has used, for a third of the duration",
    }
    types = {each.name: each.type for each in dataclasses.fields(Options)}
    for name, description in descriptions.items():
        option = "--" + name.replace("_", "-")
        parser.add_argument(
            option, type=types[name], default=getattr(Options, name), help=description
        )
    parser.add_argument(
        "--renew-certificates",
        action="store_true",
        help="all certificates expire during the run, and are renewed before that; needs faketime",
    )
    parser.add_argument(
        "--previous-executable",
        type=resolve_path,
        default="",
        help="all daemons start with this program, and are upgraded in turn",
    )
    routes = [route.value for route in Route]
    parser.add_argument("--routes", nargs="+", choices=routes, default=routes)
    parser.add_argument(
        "--fault-groups",
        nargs="*",
        choices=FAULT_GROUPS,
        default=FAULT_GROUPS,
        help="these overlap",
    )
    parser.add_argument(
        "--process-faults", nargs="+", choices=PROCESS_FAULTS, default=PROCESS_FAULTS
    )
    parser.add_argument(
        "--safety-only",
        action="store_true",
        help="omit the rules that depend on timing",
    )
    parser.add_argument(
        "--output-directory",
        type=open_output_directory,
        help="gets record.pickle, the logs and the configuration",
    )
    parser.add_argument(
        "--check",
        type=Path,
        metavar="RECORD",
        help="only check a record.pickle of your own",
    )
    return parser.parse_args()


def report_violations(record: Record, is_safety_only: bool) -> bool:
    """Returns whether there is any. A service without a delivery counts too, since its rules have checked nothing."""
    violations = [
        *check_safety(record),
        *([] if is_safety_only else check_timing(record)),
    ]
    counts = count_deliveries(record)
    unused_services = [name for name, count in counts.items() if count == 0]
    lag_s = max((end - start for start, end in record.lags), default=0)
    print(format_report(record, violations))
    for line in describe_operations(record):
        print(line)
    print(f"deliveries: {dict(counts)}; none for {unused_services}")
    print(
        f"{len(record.connections)} connections, {len(list_lost_messages(record))} lost messages, "
        f"{len(record.faults)} faults, a longest lag of {lag_s:.2f} s, {len(violations)} violations"
    )
    return bool(violations or unused_services)


def run_record(arguments: argparse.Namespace) -> None:
    from recorder.run import create_record

    arguments.routes = tuple(map(Route, arguments.routes))
    values = vars(arguments)
    options = Options(
        **{each.name: values[each.name] for each in dataclasses.fields(Options)}
    )
    record = create_record(options)
    if directory := arguments.output_directory:
        (directory / "record.pickle").write_bytes(pickle.dumps(record))
        for path in [*Path().glob("*.log"), *Path().glob("*.toml")]:
            shutil.copy(path, directory)
    assert not report_violations(record, arguments.safety_only), "the check has failed"


def main() -> None:
    arguments = parse_arguments()
    if arguments.check:
        record = pickle.loads(arguments.check.read_bytes())
        sys.exit(
            KNOWN_FAILURE_CODE
            if report_violations(record, arguments.safety_only)
            else 0
        )
    timeout_s = arguments.duration_s + arguments.settle_timeout_s + EXTRA_TIMEOUT_S
    run_isolated(lambda: run_record(arguments), timeout_s)


main()
