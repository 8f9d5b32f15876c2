"""The frames of `POST /v1/batches` (clients/README.md, "Open batches")."""

import struct
import zlib

from ..wire import digest

_PLAIN = 0


def _checked(layout: str, *fields: object) -> bytes:
    head = struct.pack(layout, *fields)
    return head + zlib.crc32(head).to_bytes(4)


KEEP_ALIVE = _checked("c", b"K")


def opening(id: int, term: int, kind: int, submit: bytes) -> bytes:
    return _checked(">cBQQB16s", b"O", 1, id, term, kind, submit)


def flows(text: bytes) -> bytes:
    return _checked(">cII", b"F", len(text), zlib.crc32(text)) + text


class Chunks:
    """A batch's frames of rows. Every attempt must cut the rows alike, so they are kept."""

    def __init__(self, kind: int) -> None:
        self.frames: list[bytes] = []
        self.first_rows: list[int] = []
        self.rows = 0
        self._kind = kind
        self._table = bytearray()

    def add(self, rows: list[bytes]) -> None:
        chunk = b"".join(rows)
        checksum = digest(chunk)
        head = _checked(">cIIBI32s", b"R", self.rows, len(rows), _PLAIN, len(chunk), checksum)
        self.frames.append(head + chunk)
        self.first_rows.append(self.rows)
        self.rows += len(rows)
        self._table += len(chunk).to_bytes(4) + checksum

    def closing(self, ticket: int, closed_ms: int, after: int | None, after_ticket: int) -> bytes:
        table = digest(bytes([self._kind]) + self.rows.to_bytes(4) + self._table)
        follows = (False, 0, 0) if after is None else (True, after, after_ticket)
        # The 33 zeros say that no batch before this one is still undecided.
        return _checked(
            ">cQI32s?Q?QQ33x", b"C", ticket, self.rows, table, True, closed_ms, *follows
        )
