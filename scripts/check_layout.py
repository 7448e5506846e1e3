#!/usr/bin/env python3
"""Checks the trust boundary in the dependency graph, and that no source files import each other."""

import graphlib
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

UNTRUSTED_CRATES = {"disk", "process", "protocol", "segment", "server", "storage", "transport"}
USE_DECLARATION = re.compile(r"^(?:pub(?:\(\w+\))? )?use ([^;]+);", re.MULTILINE)

ModulePath = tuple[str, ...]


def find_boundary_violations() -> Iterator[str]:
    command = "cargo tree --package sealdex-server --edges normal,build --prefix none"
    tree = subprocess.check_output(command.split(), text=True)
    for name in set(re.findall(r"^sealdex-(\S+)", tree, re.MULTILINE)) - UNTRUSTED_CRATES:
        yield f"sealdex-server depends on the trusted crate sealdex-{name}"


def expand_use_tree(tree: str) -> Iterator[list[str]]:
    prefixes: list[list[str]] = [[]]
    path: list[str] = []
    for token in re.findall(r"\w+|[{},]", re.sub(r" as \w+", "", tree) + ","):
        if token == "{":
            prefixes.append(prefixes[-1] + path)
        elif token in ",}" and path:
            yield prefixes[-1] + path
        if token == "}":
            prefixes.pop()
        path = [] if token in "{}," else [*path, token]


def build_import_graph(source_directory: Path) -> dict[Path, set[Path]]:
    """Maps each file to those that define what it imports. A re-export is followed, not counted."""
    files: dict[ModulePath, Path] = {}
    for file in sorted(source_directory.rglob("*.rs")):
        parts = file.relative_to(source_directory).with_suffix("").parts
        if not any(part.endswith("tests") for part in parts):
            files.setdefault(parts[:-1] if parts[-1] in ("mod", "lib", "main") else parts, file)
    texts = {
        module: re.sub(r"//.*|\(in [^)]*\)", "", re.split(r"mod tests \{", file.read_text())[0])
        for module, file in files.items()
    }
    imports = {
        module: [path for tree in USE_DECLARATION.findall(text) for path in expand_use_tree(tree)]
        for module, text in texts.items()
    }

    def resolve_path(module: ModulePath, path: list[str]) -> ModulePath | None:
        for index, name in enumerate(path):
            special_modules = {"crate": (), "super": module[:-1], "self": module}
            if (child := special_modules.get(name, (*module, name))) in files:
                module = child
            elif index == 0:
                return None
            else:
                sources = (other for other in imports[module] if other[-1] == name)
                return next((resolve_path(module, source) for source in sources), module)
        return module

    graph = {}
    for module, text in texts.items():
        body = USE_DECLARATION.sub("", text)
        names = {"self", *re.findall(r"\w+", body)}
        paths = [path for path in imports[module] if path[-1] in names]
        paths += [path.split("::") for path in re.findall(r"\b[a-z_]+(?:::\w+)+", body)]
        targets = {resolve_path(module, path) for path in paths} - {module}
        graph[files[module]] = {files[target] for target in targets if target is not None}
    return graph


def find_import_cycles(graph: dict[Path, set[Path]]) -> Iterator[str]:
    try:
        graphlib.TopologicalSorter(graph).prepare()
    except graphlib.CycleError as error:
        cycle = error.args[1][::-1]
        yield "import cycle: " + " -> ".join(map(str, cycle))
        graph[cycle[-2]].remove(cycle[-1])
        yield from find_import_cycles(graph)


if __name__ == "__main__":
    problems = list(find_boundary_violations())
    for directory in sorted(Path("crates").glob("*/src")):
        problems += find_import_cycles(build_import_graph(directory))
    sys.exit("\n".join(problems) or 0)
