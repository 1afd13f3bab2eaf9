"""No crate has a cycle between its top-level modules. Unit tests may use any module."""

import re
from collections.abc import Iterator
from graphlib import CycleError, TopologicalSorter
from pathlib import Path

import pytest

CRATES_DIRECTORY = Path(__file__).parents[2] / "crates"
UNIT_TESTS = re.compile(r"\n#\[cfg\((?:test|all\(test, .*\))\)\]\nmod tests \{")
COMMENT_OR_LITERAL = re.compile(
    r"""//[^\n]*|\bb?r(#*)".*?"\1|"(?:\\.|[^"\\])*"|'(?:\\.|[^'\\])'""", re.DOTALL
)
TOKEN = re.compile(r"\w+|::|[{},;*]")


def read_tokens(path: Path) -> list[str]:
    text = UNIT_TESTS.split(path.read_text())[0]
    return TOKEN.findall(COMMENT_OR_LITERAL.sub(" ", text))


def list_first_segments(tokens: list[str], start: int) -> Iterator[str]:
    """Yields `a` for the path `a::b` at `start`, and `a` and `c` for `{a::{b}, c}`."""
    if tokens[start] != "{":
        yield tokens[start]
    depth = 0
    for index in range(start, len(tokens)):
        depth += (tokens[index] == "{") - (tokens[index] == "}")
        if depth == 0:
            return
        if depth == 1 and tokens[index] in "{,":
            yield tokens[index + 1]


def list_root_names(tokens: list[str], file_depth: int) -> Iterator[str]:
    """Yields the names that a module `file_depth` levels below the crate root takes from it."""
    # For each open brace, whether it begins an inline module.
    braces: list[bool] = []
    for index, token in enumerate(tokens):
        if token == "{":
            braces.append(tokens[index - 2] == "mod")
        elif token == "}":
            braces.pop()
        elif token in ("crate", "super") and tokens[index - 1] != "::":
            depth = file_depth + sum(braces)
            prefix = ["crate", "::"] if token == "crate" else ["super", "::"] * depth
            if tokens[index : index + len(prefix)] == prefix:
                yield from list_first_segments(tokens, index + len(prefix))


def build_graph(source_directory: Path) -> dict[str, set[str]]:
    root = COMMENT_OR_LITERAL.sub(" ", (source_directory / "lib.rs").read_text())
    modules = re.findall(r"\bmod (\w+);", re.sub(r"#\[cfg\(test\)][^;]*", "", root))
    # A name that the root re-exports belongs to the module that defines it.
    owners = {
        name: module
        for module, tree in re.findall(
            r"\buse (?:self::|crate::)?(\w+)::([^;]+);", root
        )
        for name in re.findall(r"(\w+)\s*(?:[,}]|$)", tree)
        if module in modules
    } | {module: module for module in modules}
    graph: dict[str, set[str]] = {module: set() for module in modules}
    for path in source_directory.rglob("*.rs"):
        parts = path.relative_to(source_directory).with_suffix("").parts
        if parts[0] in graph and not any(part.endswith("tests") for part in parts):
            names = list_root_names(
                read_tokens(path), len(parts) - (parts[-1] == "mod")
            )
            graph[parts[0]] |= {owners[name] for name in names if name in owners}
            graph[parts[0]].discard(parts[0])
    return graph


def find_cycle(source_directory: Path) -> list[str]:
    """Returns modules of which each uses the next, or nothing."""
    try:
        TopologicalSorter(build_graph(source_directory)).prepare()
    except CycleError as error:
        return list(reversed(error.args[1]))
    return []


@pytest.mark.parametrize(
    "crate", sorted(path.parts[-3] for path in CRATES_DIRECTORY.glob("*/src/lib.rs"))
)
def test_crate_has_no_cycle(crate: str) -> None:
    cycle = find_cycle(CRATES_DIRECTORY / crate / "src")
    assert not cycle, " uses ".join(cycle)


@pytest.mark.parametrize(
    ("source", "has_cycle"),
    [
        ("use crate::second::Item;", True),
        ("use crate::{first::{A, B}, second};", True),
        ("fn f() { super::super::second::g() }", True),
        ("use crate::Alias;", True),
        ("mod nested { use super::super::second; }", False),
        ("use crate::{first::{second}};", False),
        ('/// [`crate::second`]\nconst TEXT: &str = "} crate::second";', False),
    ],
)
def test_each_form_of_path_is_recognized(
    tmp_path: Path, source: str, has_cycle: bool
) -> None:
    root = "mod first; mod second; pub use second::{Item as Alias};"
    (tmp_path / "lib.rs").write_text(root)
    (tmp_path / "second.rs").write_text("use super::first;")
    (tmp_path / "first").mkdir()
    (tmp_path / "first/inner.rs").write_text(source)
    assert bool(find_cycle(tmp_path)) == has_cycle
