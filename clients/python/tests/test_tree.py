import random

import pytest
from model_ledger import subtree

from rootbook import tree, verify_proof
from rootbook.proofs import encode_partial_tree


@pytest.mark.parametrize("shared_bits", [0, 100, 250])
def test_updates_and_proofs_agree_with_the_definition(shared_bits: int) -> None:
    chance = random.Random(shared_bits)
    universe = sorted({chance.getrandbits(256 - shared_bits).to_bytes(32) for _ in range(30)})
    entries: dict[bytes, bytes] = {}
    top: tree.Node = tree.EMPTY
    for _ in range(60):
        paths = sorted(chance.sample(universe, chance.randrange(len(universe))))
        deletes = chance.random()
        written = {path: chance.randbytes(32) for path in paths if chance.random() > deletes}
        leaves = [tree.make_leaf(p, written[p]) if p in written else tree.EMPTY for p in paths]

        top, displaced = tree.update(top, 0, paths, leaves)

        assert [leaf[tree.VALUE_HASH] for leaf in displaced] == [entries.pop(p, b"") for p in paths]
        entries |= written
        root = subtree([path + value for path, value in entries.items()], 0)
        assert tree.hash_of(top) == root
        asked = chance.choices(universe, k=3)
        proof = encode_partial_tree(top, 0, asked)
        assert verify_proof(root, asked, proof) == [entries.get(path) for path in asked]
