"""A slice's sum for each asset (spec section 4)."""

from collections.abc import Iterable, Mapping

from .errors import require
from .slices import AMOUNT, ASSET_INDEX
from .wire import Reader, digest, preamble


def read_totals(reader: Reader) -> dict[int, int]:
    reader.preamble("N")
    totals: dict[int, int] = {}
    last_index = -1
    for _ in range(reader.uint(4)):
        index, total = reader.uint(2), reader.uint(32)
        require(index > last_index and total > 0, "the totals are malformed")
        totals[index], last_index = total, index
    return totals


def encode_totals(totals: Mapping[int, int]) -> bytes:
    body = b"".join(index.to_bytes(2) + totals[index].to_bytes(32) for index in sorted(totals))
    return preamble("N") + len(totals).to_bytes(4) + body


def totals_match(commitment: bytes, blinder: bytes, totals: Mapping[int, int]) -> bool:
    # Totals out of range have no encoding. They arise only from ones that were already wrong.
    return (
        all(0 < total < 1 << 256 for total in totals.values())
        and digest(b"\x04" + blinder + digest(encode_totals(totals))) == commitment
    )


def adjust_totals(
    totals: Mapping[int, int], added: Iterable[bytes], removed: Iterable[bytes]
) -> dict[int, int]:
    """The totals after some open records come and others go."""
    adjusted = dict(totals)
    for sign, records in ((1, added), (-1, removed)):
        for record in records:
            index = int.from_bytes(record[ASSET_INDEX])
            adjusted[index] = adjusted.get(index, 0) + sign * int.from_bytes(record[AMOUNT])
    return {index: total for index, total in adjusted.items() if total}
