"""Batches whose rows go to a real cluster before their close."""

import asyncio
import threading
import time
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from typing import Any

import pytest
from books import Books
from real_cluster import Call, Cluster, Reply, init, rootbook

from rootbook.exchange import AsyncExchange, Balances, Changes, Exchange, Outcome, Rejected, Saved
from rootbook.exchange.attempts import Answer, _attempt
from rootbook.exchange.folder import Folder
from rootbook.exchange.nodes import Held, Nodes, Ticket

STEP_ROWS = 256
SEEN_IN: dict[bytes, str] = {}
"""The test that each submit belongs to. One that an earlier test left may still be held."""


@pytest.fixture
def exchange(books: Books) -> Iterator[Exchange]:
    """With no go-between, which would hold the rows back."""
    with Exchange(books.cluster.folder) as direct:
        yield direct


def leader_once_it_holds(books: Books, rows: int) -> str:
    """It logs no fewer than a step of rows at a time, so up to that many may be waiting."""

    def is_held(held: Held | None) -> bool:
        return held is not None and held.rows > rows - STEP_ROWS and held.submit not in earlier

    async def ask() -> Ticket:
        nodes = Nodes(Folder(books.cluster.folder))
        try:
            async with asyncio.timeout(30):
                while not is_held((ticket := await nodes.find_leader(0)).held):
                    await asyncio.sleep(0.01)
            return ticket
        finally:
            await nodes.close()

    earlier = {name for name, account in SEEN_IN.items() if account != books.account}
    ticket = asyncio.run(ask())
    assert ticket.held is not None
    SEEN_IN[ticket.held.submit] = books.account
    return ticket.leader.name


def test_rows_go_ahead_and_only_their_net_result_counts(books: Books, exchange: Exchange) -> None:
    with exchange.open_batch(Changes(), id=books.id, after=books.after) as batch:
        for _ in range(300):
            batch.rows.debit(books.account, "BTC", 1)
        leader_once_it_holds(books, 300)
        assert books.cluster.status()["id"] == books.after
        batch.rows.credit(books.account, "BTC", 301)
        saved = batch.close()
    books.assert_saved_once(saved)
    assert exchange.submit(batch.rows, id=books.id, after=books.after) == saved
    with pytest.raises(RuntimeError, match="closed"):
        batch.rows.credit(books.account, "BTC", 1)
    with pytest.raises(RuntimeError, match="closed"):
        batch.close()


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_it_carries_on_under_a_new_leader(books: Books, exchange: Exchange, fault: str) -> None:
    rows = Changes([(books.account, "BTC", 1)] * 700)
    with exchange.open_batch(rows, id=books.id, after=books.after) as batch:
        first = leader_once_it_holds(books, 700)
        getattr(books.cluster, fault)(first)
        for _ in range(600):
            rows.credit(books.account, "BTC", 1)
        assert leader_once_it_holds(books, 1300) != first
        rows.credit(books.account, "BTC", 1)
        books.assert_saved_once(batch.close(), "1301")


@pytest.mark.parametrize("is_refused", [False, True], ids=["held", "missing"])
def test_only_rows_that_the_leader_lacks_are_sent_again(books: Books, is_refused: bool) -> None:
    def lose_the_close(call: Call) -> Reply:
        with call.without_its_close():
            leader_once_it_holds(books, 1500)
        return None

    books.between.faults = [lose_the_close, *[lambda _: (409, b'{"error": "a gap"}')] * is_refused]
    rows = Changes([(books.account, "BTC", 1)] * 1500)
    books.assert_saved_once(books.exchange.submit(rows, id=books.id, after=books.after), "1500")
    first, second, *others = books.between.submits()
    assert len(second.body) < 200 < len(first.body)
    assert [call.body for call in others] == [first.body] * is_refused


def test_a_batch_that_is_left_is_not_saved_and_holds_nobody_up(books: Books) -> None:
    with Exchange(books.cluster.folder) as exchange:
        rows = Balances([(books.account, "BTC", 7)] * 300)
        with exchange.open_batch(rows, id=books.id, after=books.after) as aborted:
            leader_once_it_holds(books, 300)
        forgotten = exchange.open_batch(Changes(), id=books.id, after=books.after)
        rows = Balances([(books.account, "BTC", 1)])
        saved = exchange.submit(rows, id=books.id, after=books.after, timeout=9)
    for batch in (aborted, forgotten):
        with pytest.raises(RuntimeError, match="closed"):
            batch.close()
    books.assert_saved_once(saved)


def test_outcome_ends_an_open_batch(books: Books, exchange: Exchange) -> None:
    rows = Changes([(books.account, "BTC", 7)] * 300)
    with exchange.open_batch(rows, id=books.id, after=books.after) as batch:
        leader_once_it_holds(books, 300)
        assert isinstance(exchange.outcome(books.id), Rejected)
        assert batch.close() == Rejected("fenced")
    books.assert_saved_once(books.submit())


def test_one_that_outgrows_the_limit_is_rejected(books: Books, exchange: Exchange) -> None:
    rows = Changes([(books.account, "BTC", 1)] * 1999)
    with exchange.open_batch(rows, id=books.id, after=books.after) as batch:
        leader_once_it_holds(books, 1999)
        rows.credit("a", "BTC", 1)
        rows.credit("b", "BTC", 1)
        assert batch.close() == Rejected("too_many_rows", {"limit": 2000})
    books.assert_saved_once(books.submit())


def test_one_that_was_opened_under_a_lower_limit_is_saved(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    has_ticket = threading.Event()

    async def attempt(*arguments: Any) -> Answer:
        has_ticket.set()
        return await _attempt(*arguments)

    monkeypatch.setattr("rootbook.exchange.attempts._attempt", attempt)
    folder = init(tmp_path, "--max-rows", 10)
    with closing(Cluster(folder)) as cluster, Exchange(folder) as exchange:
        cluster.revive()
        rows = Changes([("kim", "BTC", 1)] * 20)
        with exchange.open_batch(rows, id=1, after=0) as batch:
            assert has_ticket.wait(60)
            rootbook("max-rows", "-c", folder, 20, "--now")
            assert isinstance(batch.close(), Saved)
        assert cluster.balance("kim", "BTC", 1) == "20"
        rows = Changes([("kim", "BTC", 1)] * 21)
        assert exchange.submit(rows, id=2, after=1) == Rejected("too_many_rows", {"limit": 20})


@pytest.mark.parametrize("ending", ["saved", "overdrawn", "aborted"])
def test_a_batch_closed_early_waits_for_the_one_that_it_follows(books: Books, ending: str) -> None:
    async def story() -> Outcome:
        async with AsyncExchange(books.cluster.folder) as exchange:
            first = exchange.open_batch(Changes(), id=books.id, after=books.after)
            second = exchange.open_batch(Changes(), id=books.id + 1, after=books.id)
            closed = asyncio.create_task(second.close())
            await asyncio.sleep(0.05)
            first.rows.add(books.account, "BTC", -1 if ending == "overdrawn" else 1)
            if ending == "aborted":
                first.abort()
            else:
                assert isinstance(await first.close(), Saved) == (ending == "saved")
            return await closed

    outcome = asyncio.run(story())
    if ending == "saved":
        assert isinstance(outcome, Saved)
        assert outcome.batch == books.batch + 1
    else:
        assert outcome == Rejected("after_rejected", {"after": books.id})
        assert books.cluster.status()["id"] == books.after


def test_slow_tickets_never_end_a_submit_that_began_after_outcome(books: Books) -> None:
    asked = time.monotonic()
    assert isinstance(books.exchange.outcome(books.id), Rejected)
    most_fence_age = time.monotonic() - asked

    def answer_late(call: Call) -> Reply:
        """So late that the fence seems to be younger than the submit."""
        reply = call.deliver()
        if reply is not None and reply[0] == 200:
            late.append(call)
            time.sleep(most_fence_age + 0.3)
        if len(late) < 2:
            books.between.ticket_faults.append(answer_late)
        return reply

    late: list[Call] = []
    books.between.ticket_faults = [answer_late] * 3
    books.assert_saved_once(books.submit())
    assert len(late) >= 2


def test_other_rows_do_not_stand_in_for_an_aborted_batch(books: Books) -> None:
    async def story() -> list[Outcome]:
        async with AsyncExchange(books.cluster.folder) as exchange:
            rows = Changes([(books.account, "BTC", 1)])
            first = exchange.open_batch(rows, id=books.id, after=books.after)
            second = exchange.open_batch(Changes(), id=books.id + 1, after=books.id)
            first.abort()
            other = asyncio.create_task(exchange.submit(Changes(), id=books.id, after=books.after))
            await asyncio.sleep(0)
            return [await second.close(), await other]

    second, other = asyncio.run(story())
    assert second == Rejected("after_rejected", {"after": books.id})
    assert isinstance(other, Saved)


def test_an_open_batch_does_not_overtake_a_submit_whose_task_has_not_run(books: Books) -> None:
    async def story() -> list[Outcome]:
        async with AsyncExchange(books.cluster.folder) as exchange:
            first = asyncio.create_task(exchange.submit(Changes(), id=books.id, after=books.after))
            second = exchange.open_batch(Changes(), id=books.id + 1, after=books.id)
            return [await second.close(), await first]

    assert all(isinstance(outcome, Saved) for outcome in asyncio.run(story()))


def test_a_close_that_is_cancelled_before_it_runs_holds_nobody_up(books: Books) -> None:
    async def story() -> list[Outcome]:
        async with AsyncExchange(books.cluster.folder) as exchange:
            batch = exchange.open_batch(Changes(), id=books.id, after=books.after)
            closing = asyncio.create_task(batch.close())
            closing.cancel()
            await asyncio.wait([closing])
            ids = (books.id, books.id + 1)
            return [await exchange.submit(Changes(), id=id, after=id - 1) for id in ids]

    assert all(isinstance(outcome, Saved) for outcome in asyncio.run(story()))


def test_many_open_batches_leave_the_leader_room_for_the_oldest(books: Books) -> None:
    async def story() -> list[Outcome]:
        async with AsyncExchange(books.cluster.folder) as exchange:
            ids = range(books.id + 1, books.id + 25)
            later = [exchange.open_batch(Changes(), id=id, after=id - 1) for id in ids]
            await asyncio.sleep(1)
            oldest = exchange.open_batch(Changes(), id=books.id, after=books.after)
            return [await batch.close() for batch in (oldest, *later)]

    assert all(isinstance(outcome, Saved) for outcome in asyncio.run(story()))


def test_a_refused_resend_does_not_stop_the_next_batch(books: Books, exchange: Exchange) -> None:
    assert isinstance(books.submit(), Saved)
    rows = Changes([(books.account, "BTC", 1)] * 300)
    with exchange.open_batch(rows, id=books.id + 1, after=books.id) as batch:
        leader_once_it_holds(books, 300)
        assert books.submit("2") == Rejected("saved_with_other_rows", {"batch": books.batch})
        assert isinstance(batch.close(), Saved)


def test_a_rejection_lists_every_limit_that_an_approval_would_waive(tmp_path: Path) -> None:
    folder = init(tmp_path, "--ledgers", 1)
    (tmp_path / "limits.csv").write_text("asset,balanced\n*,yes\n")
    with closing(Cluster(folder)) as cluster, Exchange(folder) as exchange:
        cluster.revive()
        rootbook("limits", "-c", folder, "--set", tmp_path / "limits.csv")
        outcome = exchange.submit(Changes([("kim", "BTC", 1), ("kim", "ETH", 1)]), id=1, after=0)
        assert isinstance(outcome, Rejected)
        assert {breach.details["asset"] for breach in outcome.breaches} == {"BTC", "ETH"}


def test_flows_go_with_whole_and_open_batches(tmp_path: Path) -> None:
    folder = init(tmp_path)
    (tmp_path / "limits.csv").write_text("asset,balanced\n*,yes\n")
    with closing(Cluster(folder)) as cluster, Exchange(folder) as exchange:
        cluster.revive()
        rootbook("limits", "-c", folder, "--set", tmp_path / "limits.csv")
        rows = Changes([("kim", "NEW", "1.5")])
        unbalanced = Rejected("unbalanced", {"asset": "NEW", "change": "1.5", "flow": "0"})
        assert exchange.submit(rows, id=1, after=0) == unbalanced
        rows.add_flow("new", 2)
        rows.add_flow("NEW", "-0.5")
        assert isinstance(exchange.submit(rows, id=1, after=0), Saved)
        with exchange.open_batch(Changes(), id=2, after=1) as batch:
            batch.rows.debit("kim", "NEW", 1)
            batch.rows.add_flow("NEW", -1)
            assert isinstance(batch.close(), Saved)
