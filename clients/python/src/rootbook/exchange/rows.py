"""A batch's rows, checked and encoded as they are added."""

from collections.abc import Iterable
from decimal import Context, Decimal, Inexact, InvalidOperation
from functools import lru_cache
from typing import ClassVar

from ..amounts import format_amount, parse_amount
from ..entries import parse_account, parse_asset
from ..errors import Refused, require

Amount = Decimal | str | int
"""So much of an asset: `1`, `"1.0"` and `Decimal(1)` are each one whole coin."""

_NEGATIVE = 0x80
_MOST_FLOWS = 16_384
_UNIT = Decimal("1E-18")
# A u128 has 39 digits. The caller's own context would round to 28 in silence.
_EXACT = Context(prec=39, Emin=-99, Emax=99, clamp=0, traps=[Inexact, InvalidOperation])


class Rows:
    kind: ClassVar[int]

    def __init__(self) -> None:
        self._rows: list[bytes] = []
        self._flows: dict[bytes, int] = {}
        self._is_frozen = False

    def __len__(self) -> int:
        return len(self._rows)

    def encoded(self, start: int, stop: int) -> list[bytes]:
        return self._rows[start:stop]

    def add_flow(self, asset: str, flow: Amount) -> None:
        """States a deposit, or a withdrawal if `flow` is negative. It changes no balance."""
        if self._is_frozen:
            raise RuntimeError("the batch of these rows is closed")
        name = parse_asset(asset)
        units = self._flows.get(name, 0) + _units(flow)
        require(units.bit_length() <= 128, "the asset's flows add up to too much")
        require(name in self._flows or len(self._flows) < _MOST_FLOWS, "too many assets have flows")
        self._flows[name] = units

    def encoded_flows(self) -> bytes:
        return b",".join(
            b"%b=%b%b" % (name, b"-" * (units < 0), format_amount(abs(units)).encode())
            for name, units in self._flows.items()
        )

    def freeze(self) -> None:
        """A row that came after its batch's close would be lost in silence."""
        self._is_frozen = True

    def _append(self, account: str, asset: str, amount: Amount, sign: int | None) -> None:
        """With a `sign`, the amount may have none of its own."""
        if self._is_frozen:
            raise RuntimeError("the batch of these rows is closed")
        try:
            if not (isinstance(account, str) and isinstance(asset, str)):
                raise TypeError("an account and an asset are each a str")
            name, units = parse_account(account), _units(amount)
            if sign is not None:
                require(units >= 0, "the amount is negative")
                units *= sign
            length = (units.bit_length() + 7) // 8
            marked = length | _NEGATIVE if units < 0 else length
            size = abs(units).to_bytes(length)
            self._rows.append(b"%c%b%b%c%b" % (len(name), name, _asset(asset), marked, size))
        except Refused as refusal:
            raise Refused(f"row {len(self)}: {refusal}") from None
        except TypeError as error:
            raise TypeError(f"row {len(self)}: {error}") from None


class Changes(Rows):
    """Credits and debits. Only an entry's net change counts."""

    kind = 1

    def __init__(self, rows: Iterable[tuple[str, str, Amount]] = ()) -> None:
        super().__init__()
        for account, asset, change in rows:
            self._append(account, asset, change, None)

    def add(self, account: str, asset: str, change: Amount) -> None:
        """A credit, or a debit if `change` is negative."""
        self._append(account, asset, change, None)

    def credit(self, account: str, asset: str, amount: Amount) -> None:
        self._append(account, asset, amount, 1)

    def debit(self, account: str, asset: str, amount: Amount) -> None:
        self._append(account, asset, amount, -1)


class Balances(Rows):
    """New balances, each entry once. Zero deletes an entry."""

    kind = 2

    def __init__(self, rows: Iterable[tuple[str, str, Amount]] = ()) -> None:
        super().__init__()
        for account, asset, balance in rows:
            self.set(account, asset, balance)

    def set(self, account: str, asset: str, balance: Amount) -> None:
        self._append(account, asset, balance, 1)


@lru_cache(maxsize=4096)
def _asset(text: str) -> bytes:
    asset = parse_asset(text)
    return bytes([len(asset)]) + asset


def _units(amount: Amount) -> int:
    if isinstance(amount, str):
        return -parse_amount(amount[1:]) if amount.startswith("-") else parse_amount(amount)
    if isinstance(amount, Decimal):
        try:
            units = int(_EXACT.scaleb(_EXACT.quantize(amount, _UNIT), 18))
        except (ArithmeticError, ValueError):
            raise Refused("the amount is too large, not a number, or has over 18 places") from None
    elif type(amount) is int:
        units = amount * 10**18
    else:
        raise TypeError(f"an amount is a Decimal, a str or an int, not {type(amount).__name__}")
    require(units.bit_length() <= 128, "the amount is too large")
    return units
