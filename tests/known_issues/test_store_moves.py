"""Open bugs and regression checks of stores that are moved or copied."""

import os

import pytest
from entries import create_check, create_regression, run_entry

NEEDS_FUSE = pytest.mark.skipif(
    not os.access("/dev/fuse", os.W_OK), reason="needs /dev/fuse"
)

# fmt: off
ENTRIES = [
    create_check("store_moves.check_receipt_of_isolated_gateway_after_store_move", "it looks like an outage of the peers", strict=True),
    create_regression("store_moves.check_receipt_from_unfinished_copy_on_fuse", marks=[NEEDS_FUSE]),
    create_regression("store_moves.check_receipt_from_copy_of_earlier_store_on_fuse", marks=[NEEDS_FUSE]),
    create_check("store_moves.check_receipt_from_copy_of_earlier_store_without_record", "only inode numbers are compared", strict=True, marks=[NEEDS_FUSE]),
    create_regression("store_moves.check_store_on_fuse_after_backup_and_remount", marks=[NEEDS_FUSE]),
]
# fmt: on


@pytest.mark.parametrize("command", ENTRIES)
def test_store_moves(command: list[str]) -> None:
    run_entry(command)
