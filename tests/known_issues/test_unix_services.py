"""The limit of services on Unix sockets."""

import pytest
from entries import create_check, create_regression, run_entry

# fmt: off
ENTRIES = [
    create_regression("unix_services.check_unix_service_reads_an_abort_as_an_error"),
    create_check("unix_services.check_silent_unix_service_reads_an_abort_as_an_error", "a Unix socket has no reset", strict=True),
]
# fmt: on


@pytest.mark.parametrize("command", ENTRIES)
def test_unix_services(command: list[str]) -> None:
    run_entry(command)
