"""Auditors' cosignatures (spec section 5)."""

from dataclasses import dataclass
from typing import Self

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from .errors import require
from .headers import SignedHeader
from .signatures import signature_holds
from .wire import Reader, preamble


@dataclass(frozen=True, slots=True)
class Cosignature:
    batch: int
    header_hash: bytes
    is_open: bool
    slices: range
    since: int
    key: bytes
    message: bytes
    signature: bytes

    @classmethod
    def read(cls, reader: Reader) -> Self:
        start = reader.offset
        reader.preamble("C")
        batch, header_hash, is_open = reader.uint(8), reader.take(32), reader.flag()
        first, last, since, key = reader.uint(1), reader.uint(1), reader.uint(8), reader.take(32)
        require(first <= last and since <= batch, "the cosignature is malformed")
        slices, message = range(first, last + 1), reader.since(start)
        return cls(batch, header_hash, is_open, slices, since, key, message, reader.take(64))

    def check(self, header: SignedHeader) -> None:
        require(
            (self.batch, self.header_hash) == (header.batch, header.hash),
            "a cosignature is for another header",
        )
        require(self.slices.stop <= header.slice_count, "a cosigned slice does not exist")
        require(signature_holds(self.key, self.message, self.signature), "a cosignature is forged")


def cosign(
    key: Ed25519PrivateKey, header: SignedHeader, is_open: bool, slices: range, since: int
) -> bytes:
    message = (
        preamble("C")
        + header.batch.to_bytes(8)
        + header.hash
        + bytes([is_open, slices[0], slices[-1]])
        + since.to_bytes(8)
        + key.public_key().public_bytes_raw()
    )
    return message + key.sign(message)
