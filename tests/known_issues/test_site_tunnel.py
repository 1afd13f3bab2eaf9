"""Open bugs of the tunnel at the faults of whole sites."""

import pytest
from entries import NEEDS_ROOT, create_entry, run_entry

# fmt: off
ENTRIES = [
    create_entry("tunnel_at_site_faults", "run_cargo.py run known_issue_tunnel_keeps_the_bound_through_site_faults FAIL promise recovery_violation_count", "a flow may stall when its vehicle returns to a restarted site", marks=[NEEDS_ROOT]),
]
# fmt: on


@pytest.mark.parametrize("command", ENTRIES)
def test_site_tunnel(command: list[str]) -> None:
    run_entry(command)
