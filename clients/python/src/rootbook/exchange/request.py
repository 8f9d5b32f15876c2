"""The bytes of one attempt (docs/ledger-api.md, "The request")."""

import struct
import time
import zlib
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta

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
    closed_ms: int

    @classmethod
    def of(cls, rows: Rows, id: int, after: int | None, closed_ms: int) -> "Request":
        after = None if after is None else check_id(after)
        return cls(check_id(id), after, len(rows), *rows.encode(), closed_ms)

    def headers(self) -> dict[str, str]:
        return {"Content-Type": "application/octet-stream", "rootbook-time": str(self.closed_ms)}

    def encode(self, ticket: int, term: int) -> bytes:
        after = (False, 0, 0) if self.after is None else (True, self.after, ticket)
        front = _FRONT.pack(b"RBRQ", 1, self.id, ticket, term, *after, digest(self.table))
        return b"".join((front, zlib.crc32(front).to_bytes(4), self.table, self.chunks))


def unix_ms(closed_at: datetime | None) -> int:
    if closed_at is None:
        return time.time_ns() // 1_000_000
    if not isinstance(closed_at, datetime) or closed_at.utcoffset() is None:
        raise ValueError("closed_at is a datetime with a time zone")
    return max(0, (closed_at - datetime.fromtimestamp(0, UTC)) // timedelta(milliseconds=1))


def check_id(id: int) -> int:
    if type(id) is not int or not 0 <= id < 1 << 64:
        raise ValueError("a batch's id is an int from 0 to 2^64 - 1")
    return id
