"""A short record under every kind of fault, and the checker's reaction to planted defects."""

import os

import pytest
from entries import NEEDS_ROOT, run_entry
from recorder.defects import DEFECTS, Defect, create_example_record
from recorder.record import Record
from recorder.safety import check_safety
from recorder.timing import check_timing


def list_broken_rules(record: Record) -> set[str]:
    return {each.rule for each in [*check_safety(record), *check_timing(record)]}


@NEEDS_ROOT
@pytest.mark.skipif(not os.access("/dev/net/tun", os.W_OK), reason="needs /dev/net/tun")
def test_record_under_faults() -> None:
    # After `replace`, the count of a lost message can take 315 s.
    run_entry(
        [
            "run_record.py",
            "--safety-only",
            "--seed",
            "1",
            "--duration-s",
            "45",
            "--vehicle-count",
            "2",
            "--gap-s",
            "2",
            "--max-fault-s",
            "5",
            "--process-faults",
            "kill",
            "stop",
            "pause",
            "signal",
            "cut",
            "power",
        ]
    )


def test_example_record_breaks_no_rule() -> None:
    assert not list_broken_rules(create_example_record())


@pytest.mark.parametrize("defect", DEFECTS, ids=lambda defect: defect.name)
def test_planted_defect_is_reported(defect: Defect) -> None:
    record = create_example_record()
    defect.plant(record)
    assert defect.rule in list_broken_rules(record)
