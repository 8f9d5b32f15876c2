"""PyPI's sparse-merkle-tree reproduces the golden roots, with no code from this package."""

import pytest
from smt.tree import SparseMerkleTree
from vectors import Case, case_name, load_cases

OPEN_CHAINS = [
    case for case in load_cases("golden-chains") if case["steps"][0]["request"]["form"] == "open"
]
RECORDS_START = 4 + 8 + 1 + 8 + 32


def asset_names(encoded: bytes) -> list[bytes]:
    names, rest = [], encoded[8:]
    while rest:
        names.append(rest[1 : 1 + rest[0]])
        rest = rest[1 + rest[0] :]
    return names


@pytest.mark.parametrize("case", OPEN_CHAINS, ids=case_name)
def test_it_reproduces_every_root(case: Case) -> None:
    tree, roots = SparseMerkleTree(), set()
    for step in case["steps"]:
        request = step["request"]
        if request["op"] == "header":
            continue
        assets = asset_names(bytes.fromhex(request["assets"]))
        for data in map(bytes.fromhex, request.get("pieces") or request["slices"]):
            for start in range(RECORDS_START, len(data), 50):
                record = data[start : start + 50]
                tag, asset, amount = record[:32], assets[int.from_bytes(record[32:34])], record[34:]
                if any(amount):
                    tree.update(tag, tag[:16] + amount + asset)
                else:
                    tree.delete(tag)
        assert tree.root_as_bytes().hex() == step["expect"]["ok"]["root"]
        roots.add(tree.root_as_bytes())
    assert len(roots) >= min(4, len(case["steps"]))
