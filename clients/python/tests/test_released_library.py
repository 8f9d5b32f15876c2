"""0.3.0's own library, which was written from that release's documents, against today's ledger."""

import json
import os
import subprocess
import sys
from pathlib import Path

from books import Books

RELEASE = "6940935"
REPOSITORY = Path(__file__).parents[3]

PROGRAM = """
import json, sys
from rootbook.exchange import Balances, Changes, Exchange, Saved, request

cluster, account, id = sys.argv[1], sys.argv[2], int(sys.argv[3])
rows = Changes([(account, "BTC", 1)] * 1200)
with Exchange(cluster) as exchange:
    for outcome in (
        lambda: exchange.submit(Changes([(account, "BTC", -1)]), id=id, after=id - 1),
        lambda: exchange.outcome(id),
        lambda: exchange.submit(Changes([(account, "BTC", 1)] * 2001), id=id, after=id - 1),
        lambda: exchange.submit(rows, id=id, after=id - 1),
        lambda: input(),
        lambda: exchange.submit(rows, id=id, after=id - 1),
        lambda: exchange.submit(Changes(), id=id, after=id - 1),
        lambda: exchange.submit(Balances([(account, "BTC", 7)]), id=id + 1, after=id),
    ):
        told = outcome()
        code = getattr(told, "code", repr(told))
        print(json.dumps(told.batch if isinstance(told, Saved) else code))
"""


def test_it_submits_as_it_did_and_rides_through_losing_the_leader(
    books: Books, tmp_path: Path
) -> None:
    command = ["git", "-C", str(REPOSITORY), "archive", f"{RELEASE}:clients/python/src"]
    source = subprocess.run(command, capture_output=True, check=True).stdout
    subprocess.run(["tar", "-x", "-C", tmp_path], input=source, check=True)
    arguments = map(str, (books.cluster.folder, books.account, books.id))
    with subprocess.Popen(
        [sys.executable, "-u", "-c", PROGRAM, *arguments],
        env=os.environ | {"PYTHONPATH": str(tmp_path)},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    ) as program:
        assert program.stdout is not None
        before = [json.loads(program.stdout.readline()) for _ in range(4)]
        books.cluster.kill(next(n["name"] for n in books.cluster.status()["nodes"] if n["leader"]))
        _, *after = map(json.loads, program.communicate(b"\n")[0].splitlines())
    assert before == ["overdraft", "overdraft", "too_many_rows", books.batch]
    assert after == [books.batch, "saved_with_other_rows", books.batch + 1]
    books.cluster.revive()
    balances = [books.cluster.balance(books.account, "BTC", books.batch + n) for n in (0, 1)]
    assert balances == ["1200", "7"]
