"""Signed headers (spec section 3)."""

import struct
from dataclasses import dataclass
from typing import Self

from .errors import require
from .signatures import key_id
from .wire import Reader, digest

_FIELDS = struct.Struct(">32sQQQ32s32s32sB32sI32s32s8s32s64s")
_HEADER_LENGTH = 297


@dataclass(frozen=True, slots=True)
class SignedHeader:
    encoded: bytes
    ledger: bytes
    batch: int
    id: int
    time_ms: int
    previous: bytes
    pre_root: bytes
    post_root: bytes
    slice_bits: int
    table: bytes
    asset_count: int
    assets: bytes
    rows_mark: bytes
    key_id: bytes
    next_key: bytes
    signature: bytes

    @classmethod
    def read(cls, reader: Reader) -> Self:
        start = reader.offset
        reader.preamble("H")
        values = _FIELDS.unpack(reader.take(_FIELDS.size))
        header = cls(reader.since(start), *values)
        require(header.slice_bits <= 8, "slice_bits is above 8")
        return header

    @property
    def message(self) -> bytes:
        return self.encoded[:_HEADER_LENGTH]

    @property
    def hash(self) -> bytes:
        return digest(self.message)

    @property
    def slice_count(self) -> int:
        return 1 << self.slice_bits

    @property
    def is_handover(self) -> bool:
        return key_id(self.next_key) != self.key_id

    def follows(self, earlier: "SignedHeader") -> bool:
        return (
            self.ledger == earlier.ledger
            and self.batch == earlier.batch + 1
            and self.previous == earlier.hash
            and self.pre_root == earlier.post_root
            and self.key_id == key_id(earlier.next_key)
            and self.slice_bits == earlier.slice_bits
            and self.id > earlier.id
            and self.time_ms >= earlier.time_ms
            and (
                self.asset_count > earlier.asset_count
                or (self.asset_count, self.assets) == (earlier.asset_count, earlier.assets)
            )
        )
