"""Open bugs and regression checks of the spool."""

import pytest
from entries import create_check, create_regression, run_entry

# fmt: off
ENTRIES = [
    create_regression("spool.check_retained_file_in_immutable_directory"),
    create_regression("spool.check_retained_file_on_read_only_disk"),
    create_regression("spool.check_late_write_to_large_spool_file"),
    create_check("uploads.check_memory_with_large_backlog", "the program and its records of files have grown"),
    create_check("spool.check_write_after_spool_retention", "no lease shows the writer", strict=True),
]
# fmt: on


@pytest.mark.parametrize("command", ENTRIES)
def test_spool(command):
    run_entry(command)
