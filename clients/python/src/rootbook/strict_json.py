"""Typed access to JSON, refusing the leniencies of Python's own readers."""

import binascii
import json
import re
from collections.abc import Set

from .errors import Refused, require

_HALF_A_PAIR = re.compile("[\ud800-\udfff]")


def parse(document: str | bytes) -> object:
    try:
        # Given bytes, `json` would guess at UTF-16 and UTF-32.
        decoded = document if isinstance(document, str) else document.decode()
        return json.loads(
            decoded.removeprefix("\ufeff"),
            object_pairs_hook=_without_repeats,
            parse_int=_plain_digits,
        )
    except UnicodeDecodeError as error:
        raise Refused("the file is not UTF-8") from error
    except (ValueError, RecursionError) as error:
        raise Refused(f"not JSON: {error}") from error


def _plain_digits(number: str) -> int | float:
    """No number of the spec has a sign, and `-0` would otherwise pass for 0."""
    return float(number) if number == "-0" else int(number)


def _without_repeats(pairs: list[tuple[str, object]]) -> dict[str, object]:
    # Parsers disagree on which repeat wins, so a reader could be shown an unchecked value.
    members = dict(pairs)
    require(len(members) == len(pairs), "a JSON field is repeated")
    return members


def fields(
    value: object, required: Set[str], optional: Set[str] = frozenset()
) -> dict[str, object]:
    if not isinstance(value, dict):
        raise Refused("expected a JSON object")
    missing, unknown = required - value.keys(), value.keys() - required - optional
    require(not missing, f"missing fields: {sorted(missing)}")
    require(not unknown, f"unknown fields: {sorted(unknown)}")
    return value


def array(value: object) -> list[object]:
    if not isinstance(value, list):
        raise Refused("expected a JSON array")
    return value


def text(value: object) -> str:
    if not isinstance(value, str):
        raise Refused("expected a JSON string")
    require(value.isascii() or not _HALF_A_PAIR.search(value), "a JSON string is not Unicode")
    return value


def boolean(value: object) -> bool:
    if not isinstance(value, bool):
        raise Refused("expected a JSON boolean")
    return value


def u64(value: object) -> int:
    if type(value) is not int or not 0 <= value < 1 << 64:
        raise Refused("expected a whole number that fits a u64")
    return value


def hex_bytes(value: object, length: int | None = None) -> bytes:
    try:
        # Unlike bytes.fromhex, this does not skip white space.
        data = binascii.unhexlify(text(value))
    except ValueError as error:
        raise Refused("expected hex") from error
    require(length is None or len(data) == length, f"expected {length} bytes of hex")
    return data
