"""Proofs (spec section 7) and witnesses (section 8), which share an encoding."""

from collections.abc import Sequence, Set

from . import tree
from .errors import Refused, require
from .tree import EMPTY, Node
from .wire import Reader, preamble

_EMPTY, _HIDDEN, _LEAF, _INNER = range(4)


def verify_proof(root: bytes, paths: Sequence[bytes], proof: bytes) -> list[bytes | None]:
    """Returns each path's value hash, or None where it is absent. Raises `Refused` otherwise."""
    require(paths, "a proof is for at least one path")
    require(all(len(path) == 32 for path in paths), "a path is 32 bytes")
    top = decode_partial_tree(proof, depth=0, prefix=0)
    require(tree.hash_of(top) == root, "the proof does not lead to the root")
    present: dict[bytes, bytes] = {}
    _walk(top, 0, paths, present)
    return [present.get(path) for path in paths]


def _walk(node: Node, depth: int, paths: Sequence[bytes], present: dict[bytes, bytes]) -> None:
    if not paths:
        require(node == EMPTY or tree.is_hidden(node), "the proof shows a node that no path enters")
    elif isinstance(node, tuple):
        left, right = _part(paths, depth)
        _walk(node[1], depth + 1, left, present)
        _walk(node[2], depth + 1, right, present)
    elif tree.is_leaf(node):
        present[node[tree.PATH]] = node[tree.VALUE_HASH]
    else:
        require(node == EMPTY, "a path enters a hidden node")


def _part(paths: Sequence[bytes], depth: int) -> tuple[list[bytes], list[bytes]]:
    sides: tuple[list[bytes], list[bytes]] = ([], [])
    for path in paths:
        sides[tree.bit_of(path, depth)].append(path)
    return sides


def decode_partial_tree(data: bytes, depth: int, prefix: int) -> Node:
    """Decodes the subtree that is reached by the `depth` turns in `prefix`."""
    reader = Reader(data)
    reader.preamble("P")
    top = _read_node(reader, depth, prefix)
    reader.finish()
    return top


def _read_node(reader: Reader, depth: int, prefix: int) -> Node:
    kind = reader.uint(1)
    if kind == _EMPTY:
        return EMPTY
    if kind == _HIDDEN:
        hidden = reader.take(32)
        require(hidden != EMPTY, "a hidden node's hash is zeros")
        return hidden
    if kind == _LEAF:
        path = reader.take(32)
        require(int.from_bytes(path) >> (256 - depth) == prefix, "a leaf is off its path")
        return tree.make_leaf(path, reader.take(32))
    if kind == _INNER:
        require(depth < 256, "an inner node is at depth 256")
        left = _read_node(reader, depth + 1, prefix << 1)
        right = _read_node(reader, depth + 1, prefix << 1 | 1)
        if EMPTY in (left, right):
            other = right if left == EMPTY else left
            require(other != EMPTY and not tree.is_leaf(other), "an inner node parts nothing")
        return tree.make_inner(left, right)
    raise Refused(f"unknown node kind {kind}")


def encode_partial_tree(
    top: Node, top_depth: int, paths: Sequence[bytes], deleted: Set[bytes] = frozenset()
) -> bytes:
    """Shows the walk of each path, and one level of each sibling along the deleted ones."""
    parts = [preamble("P")]

    def write(node: Node, depth: int, entering: Sequence[bytes], beside_delete: bool) -> None:
        if node == EMPTY:
            parts.append(bytes([_EMPTY]))
        elif not entering and not beside_delete:
            parts.append(bytes([_HIDDEN]) + tree.hash_of(node))
        elif isinstance(node, tuple):
            parts.append(bytes([_INNER]))
            left, right = _part(entering, depth)
            deletes_below = not deleted.isdisjoint(entering)
            write(node[1], depth + 1, left, deletes_below)
            write(node[2], depth + 1, right, deletes_below)
        else:
            parts.append(bytes([_LEAF]) + node[tree.PATH] + node[tree.VALUE_HASH])

    write(top, top_depth, paths, False)
    return b"".join(parts)
