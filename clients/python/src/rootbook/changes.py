"""The lines of an account's statement, of which there may be more than memory holds."""

import re
from hashlib import sha256
from typing import BinaryIO, NamedTuple, Self

from .amounts import parse_amount
from .entries import parse_asset
from .errors import require
from .headers import SignedHeader
from .strict_json import array, fields, parse, text, u64

_MAX_ASSETS = 65_536
_LINE_FIELDS = {"batch", "id", "time_ms", "asset", "balance"}
# Anywhere but at a statement's top level this is an unknown field, which is refused later.
_START_OF_LINES = re.compile(rb'"changes"[ \t\r\n]*:[ \t\r\n]*\[')
_PIECE_BYTES = 1 << 20
_MOST_HELD_BYTES = 256 << 20


class Stamp(NamedTuple):
    """When a batch was."""

    batch: int
    id: int
    time_ms: int

    @classmethod
    def of(cls, header: SignedHeader) -> Self:
        return cls(header.batch, header.id, header.time_ms)

    def precedes(self, later: "Stamp") -> bool:
        return self.batch < later.batch and self.id < later.id and self.time_ms <= later.time_ms


class ChangeList:
    """All that a check needs of the lines. Its size depends only on how many assets they name."""

    def __init__(self) -> None:
        self.count = 0
        # These two have the first line's and the last's.
        self.stamps: tuple[Stamp, Stamp] | None = None
        self.units: dict[bytes, tuple[int, int]] = {}
        self._last_asset = b""
        self._hash = sha256()

    def extend(self, lines: list[object]) -> None:
        for item in lines:
            line = fields(item, _LINE_FIELDS)
            stamp = Stamp(u64(line["batch"]), u64(line["id"]), u64(line["time_ms"]))
            self._push(stamp, parse_asset(text(line["asset"])), parse_amount(text(line["balance"])))

    def digest(self) -> bytes:
        return self._hash.digest()

    def _push(self, stamp: Stamp, asset: bytes, units: int) -> None:
        first = stamp
        if self.stamps is not None:
            first, last = self.stamps
            is_in_order = last.precedes(stamp) or (last == stamp and self._last_asset < asset)
            require(is_in_order, f"the line for batch {stamp.batch} is out of order")
        first_units, last_units = self.units.get(asset, (units, None))
        require(units != last_units, "a line leaves its balance as it was")
        self.units[asset] = (first_units, units)
        require(len(self.units) <= _MAX_ASSETS, "the lines name more assets than a ledger can have")
        self.stamps = (first, stamp)
        self._last_asset = asset
        self.count += 1
        self._hash.update(b"".join(number.to_bytes(8) for number in stamp))
        self._hash.update(bytes([len(asset)]) + asset + units.to_bytes(16))


def read_without_changes(file: BinaryIO) -> tuple[object, ChangeList]:
    """Parses a JSON file. Any `changes` go through the list instead, and are left empty."""
    changes = ChangeList()
    held = b""
    while (start := _START_OF_LINES.search(held)) is None:
        more = _more(file, held)
        if not more:
            return parse(held), changes
        held += more
    before = held[: start.end()]
    held = held[start.end() :]
    # No sound line has a bracket or a brace in a string, so a cut at one spoils none.
    while (end := held.find(b"]")) < 0:
        cut = held.rfind(b"}") + 1
        _take_lines(held[:cut], changes)
        held = held[cut:]
        more = _more(file, held)
        require(more, "the file ends among the changes")
        held += more
    _take_lines(held[:end], changes)
    held = before + held[end:]
    while more := _more(file, held):
        held += more
    return parse(held), changes


def _more(file: BinaryIO, held: bytes) -> bytes:
    require(len(held) <= _MOST_HELD_BYTES, "the file is too large")
    return file.read(max(_PIECE_BYTES, len(held) // 4))


def _take_lines(lines: bytes, changes: ChangeList) -> None:
    # The zero stands for the lines so far, so that the comma after them is checked too.
    so_far = b"0 " if changes.count else b""
    changes.extend(array(parse(b"[" + so_far + lines + b"]"))[bool(so_far) :])
