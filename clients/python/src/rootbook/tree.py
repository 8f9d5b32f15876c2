"""An immutable sparse Merkle tree with batched updates (spec section 2).

Nodes are bare bytes and tuples, which are smaller and quicker to make than class instances. An
update shares every untouched node with the old tree, so a failed batch needs no undoing.

    empty   EMPTY
    hidden  its 32-byte hash (only in proofs and witnesses)
    leaf    hash ‖ path ‖ value_hash ‖ the open record, if it is known
    inner   (hash, left, right)
"""

import gc
from bisect import bisect_left
from collections.abc import Sequence
from hashlib import sha256
from typing import TypeAlias

from .errors import Refused
from .wire import ZEROS

Node: TypeAlias = "bytes | tuple[bytes, Node, Node]"

EMPTY = ZEROS
HASH = slice(0, 32)
PATH = slice(32, 64)
VALUE_HASH = slice(64, 96)
OPEN_RECORD = slice(96, None)


def relax_cycle_collector() -> None:
    """For a process that holds a large tree. It has no cycles, yet each pass stalls a batch."""
    gc.set_threshold(500_000)


def make_leaf(path: bytes, value_hash: bytes, open_record: bytes = b"") -> bytes:
    body = path + value_hash
    return sha256(b"\x00" + body).digest() + body + open_record


def make_inner(left: Node, right: Node) -> Node:
    return (sha256(b"\x01" + hash_of(left) + hash_of(right)).digest(), left, right)


def hash_of(node: Node) -> bytes:
    return node[0] if isinstance(node, tuple) else node[:32]


def is_leaf(node: Node) -> bool:
    return len(node) > 32


def is_hidden(node: Node) -> bool:
    return len(node) == 32 and node != EMPTY


def bit_of(path: bytes, depth: int) -> int:
    return path[depth >> 3] >> (7 - (depth & 7)) & 1


def build(leaves: Sequence[bytes], depth: int = 0) -> Node:
    """The subtree of leaves whose paths rise strictly and share their first `depth` bits."""
    if len(leaves) <= 1:
        return leaves[0] if leaves else EMPTY
    return _build(leaves, [int.from_bytes(leaf[PATH]) for leaf in leaves], depth, 0, len(leaves))


def _build(leaves: Sequence[bytes], keys: list[int], depth: int, low: int, high: int) -> Node:
    if high - low <= 1:
        return leaves[low] if high > low else EMPTY
    shift = 255 - depth
    middle = bisect_left(keys, (keys[low] >> shift | 1) << shift, low, high)
    return make_inner(
        _build(leaves, keys, depth + 1, low, middle), _build(leaves, keys, depth + 1, middle, high)
    )


def update(
    top: Node, top_depth: int, paths: Sequence[bytes], leaves: Sequence[bytes]
) -> tuple[Node, list[bytes]]:
    """Puts each leaf at its path, where EMPTY deletes. The paths must rise strictly.

    Returns the new tree, and the leaf (or EMPTY) that each path held before. Refuses if the
    result depends on a hidden node's insides.
    """
    keys = [int.from_bytes(path) for path in paths]
    displaced = [EMPTY] * len(paths)

    def rebuild(node: bytes, depth: int, low: int, high: int) -> Node:
        if is_hidden(node):
            raise Refused("a changed path enters a hidden node")
        kept = [leaf for leaf in leaves[low:high] if leaf != EMPTY]
        if node != EMPTY:
            path = node[PATH]
            place = bisect_left(paths, path, low, high)
            if place < high and paths[place] == path:
                displaced[place] = node
            else:
                kept.append(node)
                kept.sort(key=lambda leaf: leaf[PATH])
        return build(kept, depth)

    # This runs once for each rehashed node, so hash_of and make_inner are written out in it.
    def descend(node: Node, depth: int, low: int, high: int) -> Node:
        if not isinstance(node, tuple):
            if high - low == 1 and node[PATH] == paths[low]:
                displaced[low] = node
                return leaves[low]
            return rebuild(node, depth, low, high)
        _, left, right = node
        shift = 255 - depth
        prefix = keys[low] >> shift
        if prefix & 1:
            right = descend(right, depth + 1, low, high)
        elif high - low == 1 or keys[high - 1] >> shift == prefix:
            left = descend(left, depth + 1, low, high)
        else:
            middle = bisect_left(keys, (prefix | 1) << shift, low, high)
            left = descend(left, depth + 1, low, middle)
            right = descend(right, depth + 1, middle, high)
        if left == EMPTY:
            return _beside_empty(right, left, right)
        if right == EMPTY:
            return _beside_empty(left, left, right)
        left_hash = left[0] if isinstance(left, tuple) else left[:32]
        right_hash = right[0] if isinstance(right, tuple) else right[:32]
        return (sha256(b"\x01" + left_hash + right_hash).digest(), left, right)

    return (descend(top, top_depth, 0, len(paths)) if paths else top), displaced


def _beside_empty(survivor: Node, left: Node, right: Node) -> Node:
    if is_hidden(survivor):
        raise Refused("a hidden node is left beside an empty one, so it may or may not be lifted")
    return make_inner(left, right) if isinstance(survivor, tuple) else survivor
