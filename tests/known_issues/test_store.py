"""Open bugs and regression checks of the store."""

import pytest
from entries import NEEDS_LOOP_DEVICE, create_check, create_regression, run_entry

# fmt: off
ENTRIES = [
    create_regression("uploads.check_wrong_bind_mount_on_one_node"),
    create_check("uploads.check_exit_with_frozen_store", "a blocked thread outlives SIGKILL", strict=True, marks=[NEEDS_LOOP_DEVICE]),
    create_regression("uploads.check_store_filled_by_one_file"),
    create_check("uploads.check_upload_rate_on_long_link", "an upload has at most 2 MiB in flight", strict=True),
]
# fmt: on


@pytest.mark.parametrize("command", ENTRIES)
def test_store(command):
    run_entry(command)
