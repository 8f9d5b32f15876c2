"""The bytes of one attempt (docs/ledger-api.md, "The request")."""

import struct
import zlib
from dataclasses import dataclass

from ..wire import digest
from .rows import Rows

_FRONT = struct.Struct(">4sBQQQ?QQ32s")


@dataclass(frozen=True, slots=True)
class Request:
    """A submit's batch, fixed when it began: every attempt must carry the same rows."""

    id: int
    after: int | None
    row_count: int
    table: bytes
    chunks: bytes

    @classmethod
    def of(cls, rows: Rows, id: int, after: int | None) -> "Request":
        return cls(
            check_id(id), None if after is None else check_id(after), len(rows), *rows.encode()
        )

    def encode(self, ticket: int, term: int) -> bytes:
        after = (False, 0, 0) if self.after is None else (True, self.after, ticket)
        front = _FRONT.pack(b"RBRQ", 1, self.id, ticket, term, *after, digest(self.table))
        return b"".join((front, zlib.crc32(front).to_bytes(4), self.table, self.chunks))


def check_id(id: int) -> int:
    if type(id) is not int or not 0 <= id < 1 << 64:
        raise ValueError("a batch's id is an int from 0 to 2^64 - 1")
    return id
