"""Submits say how far each ledger node is, which draws the lead near."""

import re
import time

from books import Books

from rootbook.exchange import Saved


def test_a_program_that_keeps_submitting_tells_its_round_trips(books: Books) -> None:
    deadline = time.monotonic() + 60
    told = ""
    while len(re.findall(r"ledger-\d=\d+(?:,|$)", told)) < 3:
        assert time.monotonic() < deadline, told
        assert isinstance(books.submit(), Saved)
        told = books.between.submits()[-1].headers.get("rootbook-round-trips", "")
        books.after = books.id
        books.id += 1
        time.sleep(0.2)
