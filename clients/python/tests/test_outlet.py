import logging
import os

from rootbook.outlet import Outlet


def test_an_unread_log_holds_nobody_up_and_counts_what_it_drops() -> None:
    reading, writing = os.pipe()
    outlet, lines = Outlet(writing), 15_000
    for _ in range(lines):
        outlet.handle(logging.makeLogRecord({"msg": "x" * 99}))
    with os.fdopen(reading) as reader:
        read = [reader.readline() for _ in range(2_000)]
        outlet.handle(logging.makeLogRecord({"msg": "last"}))
        read += iter(reader.readline, "last\n")
    os.close(writing)
    counts = [int(line.split()[0]) for line in read if "dropped" in line]
    assert counts
    assert len(read) - len(counts) + sum(counts) == lines
