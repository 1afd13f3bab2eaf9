"""Runs one ignored Rust test whose result depends on timing, so that `#[should_panic]` would be unstable.

Usage: run_cargo.py TARGET NAME MESSAGE...

Exits with 0 if it passes, 11 if it fails with MESSAGE, and another code if it fails otherwise or does not run.
"""

import subprocess
import sys

from exit_codes import KNOWN_FAILURE_CODE

target, name, *message_words = sys.argv[1:]
# With the flags of scripts/test, nothing is built again.
command = f"cargo test --workspace --locked --features trenza-cli/xdp --test {target} -- --ignored --exact {name}"
output = subprocess.run(
    command.split(), stdout=subprocess.PIPE, text=True, check=False
).stdout
print(output)
if message_words and " 1 failed" in output and " ".join(message_words) in output:
    sys.exit(KNOWN_FAILURE_CODE)
sys.exit(" 1 passed" not in output)
