"""Published batches and their slice tables (spec section 4)."""

import struct
from dataclasses import dataclass
from typing import NamedTuple, Self

from .errors import require
from .headers import SignedHeader
from .wire import ZEROS, Reader, digest

_ROW = struct.Struct(">32s32s32sQ32s")


class TableRow(NamedTuple):
    open: bytes
    blind: bytes
    hash: bytes
    entries: int
    totals: bytes

    def delta_digest(self, is_open: bool) -> bytes:
        return self.open if is_open else self.blind


@dataclass(frozen=True, slots=True)
class PublishedBatch:
    encoded: bytes
    header: SignedHeader
    rows: tuple[TableRow, ...]

    @classmethod
    def read(cls, reader: Reader) -> Self:
        start = reader.offset
        header = SignedHeader.read(reader)
        table_start = reader.offset
        reader.preamble("S")
        rows = _ROW.iter_unpack(reader.take(_ROW.size * header.slice_count))
        require(digest(reader.since(table_start)) == header.table, "the table is not the header's")
        return cls(reader.since(start), header, tuple(map(TableRow._make, rows)))

    def is_coherent(self) -> bool:
        if any((row.hash == ZEROS) != (row.entries == 0) for row in self.rows):
            return False
        level = [(row.hash, row.entries) for row in self.rows]
        while len(level) > 1:
            level = list(map(_join, level[::2], level[1::2]))
        return level[0][0] == self.header.post_root


def _join(left: tuple[bytes, int], right: tuple[bytes, int]) -> tuple[bytes, int]:
    (left_hash, left_count), (right_hash, right_count) = left, right
    if left_count + right_count <= 1:
        return left if left_count else right
    return digest(b"\x01" + left_hash + right_hash), left_count + right_count
