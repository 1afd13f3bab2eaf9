"""Open bugs and regression checks of the spool."""

import pytest
from entries import NEEDS_LOOP_DEVICE, create_check, run_entry

# fmt: off
ENTRIES = [
    create_check("uploads.check_power_loss_after_reopening", "the file returns to its logged version", marks=[NEEDS_LOOP_DEVICE]),
    create_check("uploads.check_memory_with_large_backlog", "the program and its records of files have grown"),
]
# fmt: on


@pytest.mark.parametrize("command", ENTRIES)
def test_spool(command):
    run_entry(command)
