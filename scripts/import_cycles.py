"""Lists the files of a crate that import each other in a circle, and fails if there are any.

    python3 scripts/import_cycles.py CRATE...

It reads paths from the text and follows re-exports, so a parent that only declares and re-exports
its children is in no circle. Tests are left out. It cannot see a method that is called without
naming its type, or what a macro expands to.
"""

import re
import sys
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

# A module or an item, from the crate's root.
Name = tuple[str, ...]
# For each module, the modules that it uses, and which of their items.
Graph = dict[Name, dict[Name, set[str]]]

USE = re.compile(r"^\s*(?:pub(?:\([^)]*\))? )?use ([^;]+);", re.MULTILINE)
PATH = re.compile(r"(?<![\w:$])\w+(?:::\w+)+")
INLINE_TESTS = re.compile(r"#\[cfg\(test\)\]\s*mod \w+ \{")


@dataclass
class Module:
    file: Path
    text: str
    imported: dict[str, Name] = field(default_factory=dict)
    used: list[Name] = field(default_factory=list)


def flatten(tree: str) -> Iterator[str]:
    """`a::{b, c::{d, e}}` gives `a::b`, `a::c::d` and `a::c::e`."""
    prefixes = [""]
    for text, mark in re.findall(r"([^{},]*)([{},])", tree + ","):
        if mark == "{":
            prefixes.append(prefixes[-1] + text.strip())
        elif text.strip():
            yield prefixes[-1] + text.strip()
        if mark == "}":
            prefixes.pop()


class Crate:
    def __init__(self, source: Path) -> None:
        self.modules: dict[Name, Module] = {}
        for file in sorted(source.rglob("*.rs")):
            name = file.relative_to(source).with_suffix("").parts
            if any(part in ("tests", "bin") or part.endswith("_tests") for part in name):
                continue
            if name == ("main",) and (source / "lib.rs").exists():
                continue
            if name[-1] == "mod" or name in (("lib",), ("main",)):
                name = name[:-1]
            text = INLINE_TESTS.split(re.sub(r"//.*", "", file.read_text()))[0]
            self.modules[name] = Module(file, text)
        for name, module in self.modules.items():
            self.read_paths(name, module)

    def read_paths(self, name: Name, module: Module) -> None:
        body = re.sub(r"\bmod \w+;", "", USE.sub("", module.text))
        for line in (line for tree in USE.findall(module.text) for line in flatten(tree)):
            path, _, alias = line.partition(" as ")
            if item := self.absolute(name, path.removesuffix("::self")):
                alias = alias or item[-1]
                module.imported[alias] = item
                if alias in ("*", "_") or re.search(rf"\b{alias}\b", body):
                    module.used.append(item)
        module.used += filter(None, (self.absolute(name, path) for path in PATH.findall(body)))

    def absolute(self, module: Name, path: str) -> Name | None:
        """None for a path into another crate."""
        parts = tuple(path.split("::"))
        if parts[0] == "crate":
            return parts[1:]
        if parts[0] not in ("self", "super") and (*module, parts[0]) not in self.modules:
            return None
        outward = parts.count("super")
        return module[: len(module) - outward] + parts[outward + parts.count("self") :]

    def home(self, item: Name) -> Name:
        """The module that defines the item."""
        seen = set()
        while True:
            length = max(n for n in range(len(item) + 1) if item[:n] in self.modules)
            module, rest = item[:length], item[length:]
            imported = self.modules[module].imported
            if not rest or rest[0] == "*" or rest[0] not in imported or item in seen:
                return module
            seen.add(item)
            item = imported[rest[0]] + rest[1:]

    def graph(self) -> Graph:
        graph: Graph = {name: {} for name in self.modules}
        for name, module in self.modules.items():
            for item in module.used:
                if (home := self.home(item)) != name:
                    graph[name].setdefault(home, set()).add(item[-1])
        return graph


def reachable(graph: Graph, start: Name) -> set[Name]:
    found: set[Name] = set()
    pending = [start]
    while pending:
        new = graph[pending.pop()].keys() - found
        found |= new
        pending += new
    return found


def circles(graph: Graph) -> list[tuple[Name, ...]]:
    reach = {name: reachable(graph, name) for name in graph}
    groups = {tuple(sorted(other for other in reach[name] if name in reach[other])) for name in graph}
    return sorted(filter(None, groups))


def main() -> None:
    found = 0
    for folder in sys.argv[1:]:
        crate = Crate(Path(folder, "src"))
        graph = crate.graph()
        for circle in circles(graph):
            found += 1
            print(f"{len(circle)} files import each other in a circle:")
            for name in circle:
                for other in sorted(graph[name].keys() & circle):
                    items = ", ".join(sorted(graph[name][other]))
                    print(f"  {crate.modules[name].file} -> {crate.modules[other].file} ({items})")
    sys.exit(1 if found else 0)


if __name__ == "__main__":
    main()
