from decimal import Decimal, localcontext
from pathlib import Path
from typing import Any

import pytest

from rootbook import Refused
from rootbook.exchange import Amount, Balances, Changes, Unknown
from rootbook.exchange.frames import Chunks, opening


def test_the_documented_frames() -> None:
    rows = Changes()
    rows.debit("1001", "btc", "0.25")
    rows.credit("1002", "BTC", Decimal("25E-2"))
    chunks = Chunks(rows.kind)
    chunks.add(rows.encoded(0, 2))
    sent = opening(42, 3, rows.kind, b"\x07" * 16), *chunks.frames, chunks.closing(977, 0, 41, 977)
    manual = (Path(__file__).parents[3] / "clients/README.md").read_text()
    assert b"".join(sent).hex() in "".join(manual.split())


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
        first, second = Changes([("a", "A", same), ("a", "A", text)]).encoded(0, 2)
    assert first == second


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


@pytest.mark.parametrize("row", [(1001, "A", 1), (b"a", "A", 1), ("a", None, 1), ("a", "A", 0.5)])
def test_a_value_of_the_wrong_type_is_named_with_its_row(row: Any) -> None:
    with pytest.raises(TypeError, match=r"^row 1: "):
        Changes([("a", "A", 1), row])


def test_only_add_takes_a_sign() -> None:
    for method in (Changes().credit, Changes().debit, Balances().set):
        with pytest.raises(Refused, match="negative"):
            method("a", "A", -1)


def test_an_outcome_cannot_be_taken_for_a_boolean() -> None:
    with pytest.raises(TypeError):
        bool(Unknown("no answer"))
