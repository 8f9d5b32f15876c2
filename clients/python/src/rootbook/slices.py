"""The open and blind encodings of a slice, for deltas and pieces (spec section 4)."""

from collections.abc import Sequence
from dataclasses import dataclass
from hashlib import sha256
from itertools import pairwise
from typing import Self

from . import tree
from .wire import ZEROS, Reader, preamble

OPEN_RECORD_LENGTH = 50
ASSET_INDEX = slice(32, 34)
AMOUNT = slice(34, 50)

_BLIND_RECORD_LENGTH = 64
_NO_AMOUNT = bytes(16)


def form_name(is_open: bool) -> str:
    return "open" if is_open else "blind"


@dataclass(frozen=True, slots=True)
class Slice:
    batch: int
    number: int
    blinder: bytes
    records: list[bytes]

    @classmethod
    def decode(cls, data: bytes, is_open: bool) -> Self:
        reader = Reader(data)
        reader.preamble("O" if is_open else "B")
        batch, number, count = reader.uint(8), reader.uint(1), reader.uint(8)
        blinder = reader.take(32) if is_open else b""
        records = read_records(
            reader, count, OPEN_RECORD_LENGTH if is_open else _BLIND_RECORD_LENGTH
        )
        reader.finish()
        return cls(batch, number, blinder, records)


def read_records(reader: Reader, count: int, length: int) -> list[bytes]:
    body = reader.take(count * length)
    return [body[start : start + length] for start in range(0, len(body), length)]


@dataclass(frozen=True, slots=True)
class Changes:
    """Records as the tree takes them: a path each, and a leaf that is EMPTY for a delete."""

    paths: list[bytes]
    leaves: list[bytes]

    @classmethod
    def from_blind(cls, records: Sequence[bytes]) -> Self:
        leaves = [
            tree.EMPTY if record.endswith(ZEROS) else tree.make_leaf(record[:32], record[32:])
            for record in records
        ]
        return cls([record[:32] for record in records], leaves)

    @classmethod
    def from_open(cls, records: Sequence[bytes], assets: Sequence[bytes]) -> Self | None:
        """None if a record names an asset that is not in the list."""
        paths, leaves = [], []
        for record in records:
            index, amount = int.from_bytes(record[ASSET_INDEX]), record[AMOUNT]
            if index >= len(assets):
                return None
            path = sha256(record[:32]).digest()
            paths.append(path)
            if amount == _NO_AMOUNT:
                leaves.append(tree.EMPTY)
            else:
                value_hash = sha256(record[:16] + amount + assets[index]).digest()
                leaves.append(tree.make_leaf(path, value_hash, record))
        return cls(paths, leaves)

    @classmethod
    def from_records(cls, records: Sequence[bytes], assets: Sequence[bytes] | None) -> Self | None:
        return cls.from_blind(records) if assets is None else cls.from_open(records, assets)

    def are_ordered_within(self, number: int, slice_bits: int) -> bool:
        ends = self.paths[:1] + self.paths[-1:]
        return all(path[0] >> (8 - slice_bits) == number for path in ends) and all(
            earlier < later for earlier, later in pairwise(self.paths)
        )

    def encode_blind(self, batch: int, number: int) -> bytes:
        body = b"".join(
            path + (leaf[tree.VALUE_HASH] or ZEROS)
            for path, leaf in zip(self.paths, self.leaves, strict=True)
        )
        count = len(self.paths).to_bytes(8)
        return preamble("B") + batch.to_bytes(8) + bytes([number]) + count + body
