"""The notation of the binary encodings (spec section 1)."""

from collections.abc import Callable
from hashlib import sha256
from typing import TypeVar

from .errors import require

ZEROS = bytes(32)

T = TypeVar("T")


def digest(data: bytes) -> bytes:
    return sha256(data).digest()


def preamble(kind: str) -> bytes:
    return b"RB" + kind.encode("ascii") + b"\x01"


def sized(data: bytes) -> bytes:
    return len(data).to_bytes(4) + data


class Reader:
    """A cursor that refuses to read past the end."""

    def __init__(self, data: bytes) -> None:
        self._data = data
        self.offset = 0

    def take(self, length: int) -> bytes:
        start, end = self.offset, self.offset + length
        require(end <= len(self._data), "bytes are missing")
        self.offset = end
        return self._data[start:end]

    def uint(self, length: int) -> int:
        return int.from_bytes(self.take(length))

    def flag(self) -> bool:
        value = self.uint(1)
        require(value <= 1, "a flag is above 1")
        return value == 1

    def sized(self) -> bytes:
        return self.take(self.uint(4))

    def preamble(self, kind: str) -> None:
        require(self.take(4) == preamble(kind), f"not version 1 of an encoding of kind {kind}")

    def since(self, start: int) -> bytes:
        return self._data[start : self.offset]

    def at_end(self) -> bool:
        return self.offset == len(self._data)

    def finish(self) -> None:
        require(self.at_end(), "there are bytes after the end")


def decode(read: Callable[[Reader], T], data: bytes) -> T:
    """Reads one value, which must fill `data`."""
    reader = Reader(data)
    value = read(reader)
    reader.finish()
    return value


def decode_joined(read: Callable[[Reader], T], data: bytes) -> list[T]:
    reader = Reader(data)
    values = []
    while not reader.at_end():
        values.append(read(reader))
    return values
