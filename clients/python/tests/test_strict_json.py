import pytest

from rootbook import Refused
from rootbook.strict_json import parse, text, u64


@pytest.mark.parametrize("number", ["2.0", "2e0", "-0", "true", "NaN"])
def test_a_number_that_is_not_plain_digits_is_no_integer(number: str) -> None:
    with pytest.raises(Refused, match="whole number"):
        u64(parse(number))


def test_half_of_a_surrogate_pair_is_no_text() -> None:
    assert text(parse(r'"\ud83d\ude00"')) == "\U0001f600"
    with pytest.raises(Refused, match="not Unicode"):
        text(parse(r'"\ud83d"'))


def test_a_file_is_utf_8_with_or_without_a_mark() -> None:
    assert parse("[1]".encode("utf-8-sig")) == parse("\ufeff[1]") == [1]
    for other in "[1]".encode("utf-16"), b'"\xff"':
        with pytest.raises(Refused, match="not UTF-8"):
            parse(other)
