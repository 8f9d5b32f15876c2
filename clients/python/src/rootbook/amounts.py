"""Amounts as text (spec section 2)."""

import re

from .errors import Refused, require

_DECIMALS = 18
_MAX_WHOLE_DIGITS = 60
_AMOUNT = re.compile(r"([0-9]+)(?:\.([0-9]{1,18}))?")


def parse_amount(text: str, bits: int = 128) -> int:
    """Returns the count of 10^-18 units."""
    match = _AMOUNT.fullmatch(text)
    if match is None:
        raise Refused("an amount is digits, then optionally a point and 1 to 18 more")
    whole, fraction = match[1].lstrip("0"), match[2] or ""
    # Checked first because int() raises on thousands of digits.
    require(len(whole) <= _MAX_WHOLE_DIGITS, "the amount is too large")
    units = int(whole + fraction.ljust(_DECIMALS, "0"))
    require(units.bit_length() <= bits, "the amount is too large")
    return units


def format_amount(units: int) -> str:
    whole, fraction = divmod(units, 10**_DECIMALS)
    return f"{whole}.{fraction:0{_DECIMALS}}".rstrip("0").removesuffix(".")
