"""An authority that is restored from a backup."""

import contextlib
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path

from testbed import (
    TRENZA,
    SetupError,
    format_toml,
    require_condition,
    run_cert,
    run_shell,
)

SERVER_HOST, SERVER_PORT = "127.6.0.1", 8443
RESTORE_COMMAND = "rm -r pki; mv backup pki"


def is_listening() -> bool:
    with socket.socket() as probe:
        return probe.connect_ex((SERVER_HOST, SERVER_PORT)) == 0


@contextlib.contextmanager
def run_server() -> Iterator[None]:
    command = [TRENZA, "cert", "serve", "--listen", f"{SERVER_HOST}:{SERVER_PORT}"]
    with subprocess.Popen(command) as process:
        try:
            require_condition(is_listening, "certificate server")
            yield
        finally:
            process.kill()


def try_enrolment(name: str) -> bool:
    """Returns whether the file `token` gets a certificate for a new key."""
    Path(name).mkdir()
    tls = {"ca": "ca.pem", "certificate": "own.pem", "private_key": "own.key"}
    config = {
        "gateways": ["127.2.0.1:4433"],
        "server_name": "gateway.test",
        "state_directory": "state",
        "links": [{"name": "loopback", "address": "127.10.0.1"}],
        "tls": tls,
    }
    Path(name, "agent.toml").write_text(format_toml(config))
    arguments = f"enroll --config {name}/agent.toml --url https://{SERVER_HOST}:{SERVER_PORT} --token-file token"
    return subprocess.run([TRENZA, *arguments.split()], check=False).returncode == 0


def check_used_token_after_restore(has_trigger: bool) -> None:
    """A token that was used after the backup enrols no second key."""
    assert_token_refused("cp -a pki backup", has_trigger)


def check_used_token_after_snapshot(has_trigger: bool) -> None:
    """The same holds for a snapshot, which keeps birth times as hard links do."""
    assert_token_refused("cp -al pki backup", has_trigger)


def assert_token_refused(backup_command: str, has_trigger: bool) -> None:
    run_cert("init")
    run_shell(f"{TRENZA} cert token --name ambulance-1 > token; {backup_command}")
    with run_server():
        if not try_enrolment("first"):
            raise SetupError("the first enrolment has failed")
    if has_trigger:
        run_shell(RESTORE_COMMAND)
    with run_server():
        assert not try_enrolment("second"), "the token has enrolled a second key"


def check_assigned_network_after_restore(has_trigger: bool) -> None:
    """A network that was assigned after the backup is refused for another vehicle."""
    arguments = ["issue", "--role", "vehicle", "--network", "10.64.0.0/28", "--name"]
    run_cert("init")
    run_shell("cp -a pki backup")
    run_cert(*arguments, "ambulance-1")
    if has_trigger:
        run_shell(RESTORE_COMMAND)
    with contextlib.suppress(subprocess.CalledProcessError):
        run_cert(*arguments, "ambulance-2")
        raise AssertionError("two vehicles have the network")
