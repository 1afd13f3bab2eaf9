"""Runs scripts/run_ignored_tests.py on a real libtest executable."""

import subprocess
from pathlib import Path

import pytest
from run_ignored_tests import Executable, run_lane

ATTRIBUTES = {
    "bare": "#[ignore]",
    "unknown_reason": '#[ignore = "needs a new tool ... ignored, or not"]',
    "met_limit": '#[ignore = "needs 8 file descriptors"]',
    "met_limit_unmet_disk": '#[ignore = "needs 8 file descriptors and 9,000,000 GB of disk"]',
    "long": '#[ignore = "takes 300 s"]',
    "measurement": '#[ignore = "a measurement, which takes minutes"]',
    "ordinary": "",
}


def build_executable(directory: Path, name: str, source: str) -> Executable:
    command = ["rustc", "--test", "-o", name, "-"]
    subprocess.run(command, input=source, text=True, cwd=directory, check=True)
    return Executable(str(directory / name), directory)


def format_test(name: str) -> str:
    body = f'std::fs::write("{name}.ran", "").unwrap()'
    return f"#[test] {ATTRIBUTES[name]} fn {name}() {{ {body} }}\n"


@pytest.mark.parametrize(
    ("lane", "expected"),
    [("regular", {"bare", "unknown_reason", "met_limit"}), ("slow", {"long"})],
)
def test_only_the_reason_selects_a_test(
    tmp_path: Path, lane: str, expected: set[str]
) -> None:
    source = "".join(map(format_test, ATTRIBUTES))
    source += "mod inner { #[test] #[ignore] #[should_panic] fn f() { panic!() } }"
    assert run_lane([build_executable(tmp_path, "tests", source)], lane)
    assert {path.stem for path in tmp_path.glob("*.ran")} == expected


def test_a_failure_fails_the_lane_and_skips_no_executable(tmp_path: Path) -> None:
    executables = [
        build_executable(tmp_path, "first", "#[test] #[ignore] fn f() { panic!() }"),
        build_executable(tmp_path, "second", format_test("bare")),
    ]
    assert not run_lane(executables, "regular")
    assert (tmp_path / "bare.ran").exists()
