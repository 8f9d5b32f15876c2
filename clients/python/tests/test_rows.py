from decimal import Decimal, localcontext
from typing import Any

import pytest

from rootbook import Refused
from rootbook.exchange import Amount, Balances, Changes, Unknown
from rootbook.exchange.request import Request


def test_the_documented_request() -> None:
    rows = Changes()
    rows.debit("1001", "btc", "0.25")
    rows.credit("1002", "BTC", Decimal("25E-2"))
    assert Request.of(rows, 42, 41, 0).encode(977, 3) == bytes.fromhex("""
        52425251 01 000000000000002a 00000000000003d1 0000000000000003
        01 0000000000000029 00000000000003d1
        729ed970206e008a88314f75b88072bd83d653a86c63bf42e9d71a36137f0017 39e45811
        01 00000002 00000024 fc3ce291c11da7a8d35ee49607d845e51e450e1f10774277742f9389c053db07
        04 31303031 03 425443 88 03782dace9d90000
        04 31303032 03 425443 08 03782dace9d90000""")


@pytest.mark.parametrize(
    ("text", "same"),
    [
        ("-100", -100),
        ("100", Decimal("1E+2")),
        ("0", Decimal("-0")),
        ("0", "-0"),
        ("1.5", Decimal("1.5" + "0" * 100)),
        (
            "-12345678901234567890.123456789012345678",
            Decimal("-12345678901234567890.123456789012345678"),
        ),
    ],
)
def test_amounts_are_exact_in_any_decimal_context(text: str, same: Amount) -> None:
    with localcontext(prec=2):
        assert Changes([("a", "A", same)]).encode() == Changes([("a", "A", text)]).encode()


@pytest.mark.parametrize(
    "amount",
    [
        *map(Decimal, ["NaN", "sNaN", "Infinity", "1E-19", "1E+999999", "1E-999999"]),
        Decimal("340282366920938463463.374607431768211456"),
        *["", "--1", "1e3", "1,5", " 1", "0.0000000000000000001"],
        -(10**21),
    ],
)
def test_an_amount_that_does_not_fit_is_refused_with_its_row(amount: Amount) -> None:
    rows = Changes([("a", "A", 1)])
    with pytest.raises(Refused, match=r"^row 1: "):
        rows.add("a", "A", amount)
    assert len(rows) == 1


@pytest.mark.parametrize("amount", [0.1, 1.0, True, None])
def test_floats_are_not_amounts(amount: Any) -> None:
    with pytest.raises(TypeError):
        Changes().add("a", "A", amount)


def test_only_add_takes_a_sign() -> None:
    for method in (Changes().credit, Changes().debit, Balances().set):
        with pytest.raises(Refused, match="negative"):
            method("a", "A", -1)


def test_an_outcome_cannot_be_taken_for_a_boolean() -> None:
    with pytest.raises(TypeError):
        bool(Unknown("no answer"))
