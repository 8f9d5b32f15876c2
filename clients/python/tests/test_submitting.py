"""Submits to a real cluster."""

import asyncio
import json
import shutil
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from pathlib import Path
from types import SimpleNamespace

import pytest
from books import Books
from real_cluster import Call, Cluster, Reply, rootbook

from rootbook.exchange import (
    AsyncExchange,
    Balances,
    Changes,
    Exchange,
    Outcome,
    Rejected,
    Saved,
    Unknown,
)


def lose_the_answer(call: Call) -> Reply:
    call.deliver()
    return None


def test_a_resent_id_applies_once_and_only_with_the_same_rows(books: Books) -> None:
    saved = books.submit()
    assert books.submit() == saved == books.exchange.outcome(books.id)
    assert books.submit("2") == Rejected("saved_with_other_rows", {"batch": books.batch})
    books.assert_saved_once(saved)


def test_an_overdraft_changes_nothing_and_frees_its_id(books: Books) -> None:
    rows = Changes()
    rows.credit(books.account, "BTC", 7)
    rows.debit("1001", "BTC", "5.000000000000000001")
    outcome = books.exchange.submit(rows, id=books.id, after=books.after)
    assert outcome == Rejected("overdraft", {"row": 1})
    books.assert_saved_once(books.submit())


def test_after_keeps_a_batch_from_being_skipped(books: Books) -> None:
    outcome = books.exchange.submit(Changes(), id=books.id + 1, after=books.id)
    assert outcome == Rejected("not_after", {"after": books.id, "last_id": books.after})


def test_the_command_sees_the_same_rows(books: Books, tmp_path: Path) -> None:
    largest = "340282366920938463463.374607431768211455"
    rows = [(books.account, "btc", largest), *((f"é{n}", "X.1", f"{n}.5") for n in range(1200))]
    balances = Balances((account, asset, Decimal(amount)) for account, asset, amount in rows)
    saved = books.exchange.submit(balances, id=books.id, after=None)
    file = tmp_path / "batch.csv"
    file.write_text("account,asset,balance\n" + "\n".join(map(",".join, rows)), "utf-8")
    rootbook("submit", "-c", books.cluster.folder, file, "--id", books.id)
    books.assert_saved_once(saved, largest)


def test_a_lost_answer_is_asked_for_again_with_the_same_ticket(books: Books) -> None:
    books.between.faults = [
        lambda _: (429, b'{"error": "the queue is full"}'),
        lose_the_answer,
        lambda _: (200, b'{"outcome": "retry"}'),
        lambda _: (200, b'{"outcome": "rejec'),
        lambda _: (400, b'{"error": "a bad checksum"}'),
    ]
    books.assert_saved_once(books.submit())
    assert len(books.between.submits()) >= 6
    assert len({call.ticket() for call in books.between.submits()}) == 1


def test_a_request_that_never_reaches_the_leader_is_soon_sent_again(
    books: Books, monkeypatch: pytest.MonkeyPatch
) -> None:
    ended = threading.Event()

    def swallow(_: Call) -> Reply:
        ended.wait()
        return None

    monkeypatch.undo()
    books.between.faults = [swallow]
    outcome = books.submit(timeout=19)  # Too soon for the 20 s of silence to be what saves it.
    ended.set()
    books.assert_saved_once(outcome)


@pytest.mark.parametrize("is_arriving", [True, False], ids=["arriving", "lost"])
def test_a_slow_batch_is_sent_again_only_if_the_leader_is_not_reading_it(
    books: Books, monkeypatch: pytest.MonkeyPatch, is_arriving: bool
) -> None:
    name, resent = bytes(16), threading.Event()
    overtaken: list[bool] = []
    secrets = SimpleNamespace(token_bytes=lambda _: name)
    monkeypatch.setattr("rootbook.exchange.upload.secrets", secrets)

    def tell(call: Call) -> Reply:
        if (reply := call.deliver()) is None or reply[0] != 200:
            return reply
        ticket = json.loads(reply[1]) | {"reading": [name.hex()] if is_arriving else []}
        return 200, json.dumps(ticket).encode()

    def hold_up(call: Call) -> Reply:
        overtaken.append(resent.wait(5 if is_arriving else 25))
        return call.deliver()

    def note(call: Call) -> Reply:
        if call.term() == books.between.submits()[0].term() or not is_arriving:
            resent.set()
        return call.deliver()

    monkeypatch.setattr("rootbook.exchange.nodes._ANSWER_SECONDS", 2)
    books.between.ticket_faults, books.between.faults = [tell] * 10_000, [hold_up, note]
    books.assert_saved_once(books.submit())
    assert True not in overtaken if is_arriving else resent.is_set()


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("is_logged", [False, True], ids=["unsent", "logged"])
def test_it_rides_through_losing_the_leader(books: Books, fault: str, is_logged: bool) -> None:
    ended = threading.Event()

    def strike(call: Call) -> Reply:
        def stop() -> None:
            getattr(books.cluster, fault)(call.node.name)

        if is_logged:
            call.deliver(once_logged=stop)
        else:
            stop()
            call.deliver()  # A paused leader reads this when it wakes.
        if fault == "pause":
            ended.wait()
        return None

    books.between.faults = [strike]
    outcome = books.submit(timeout=19)  # Too soon for the 20 s of silence to be what saves it.
    ended.set()
    books.assert_saved_once(outcome)
    first, *_, last = books.between.submits()
    assert first.node != last.node
    assert first.ticket() == last.ticket()
    assert first.term() < last.term()


def test_without_a_majority_it_is_unknown_until_sent_again(books: Books) -> None:
    def pause_the_others(call: Call) -> Reply:
        for name in {"ledger-1", "ledger-2", "ledger-3"} - {call.node.name}:
            books.cluster.pause(name)
        return call.deliver()

    books.between.faults = [pause_the_others]
    assert isinstance(books.submit(timeout=2), Unknown)
    assert isinstance(books.exchange.outcome(books.id, timeout=1), Unknown)
    books.cluster.revive()
    # The abandoned `outcome` may land after all, and end the next submit.
    if (outcome := books.submit()) == Rejected("fenced"):
        outcome = books.submit()
    books.assert_saved_once(outcome)


def test_outcome_ends_a_submit_that_is_under_way(books: Books) -> None:
    answers: list[Outcome] = []

    def fence_then_break(_: Call) -> Reply:
        answers.append(books.exchange.outcome(books.id))
        return None

    books.between.faults = [fence_then_break]
    assert [books.submit("7"), *answers] == [Rejected("fenced")] * 2
    late = books.between.submits()[0].deliver()
    assert late is not None
    assert b"saved" not in late[1]
    books.assert_saved_once(books.submit())


def test_outcome_ends_a_submit_that_has_no_ticket_yet(books: Books, tmp_path: Path) -> None:
    roster = tmp_path / "exchange/roster.toml"
    reachable = roster.read_text()
    roster.write_text(reachable.replace('name = "ledger-', 'name = "moved-'))

    async def race() -> list[Outcome]:
        async with AsyncExchange(tmp_path) as cut_off, AsyncExchange(books.cluster.folder) as other:
            rows = Changes([(books.account, "BTC", 7)])
            submit = asyncio.create_task(cut_off.submit(rows, id=books.id, after=books.after))
            ended = await other.outcome(books.id)
            roster.write_text(reachable)
            return [ended, await submit]

    assert asyncio.run(race()) == [Rejected("fenced")] * 2
    assert books.between.submits()[0].ticket() == bytes(8)
    books.assert_saved_once(books.submit())


def test_outcome_ends_a_submit_that_waits_for_a_busy_loop(books: Books) -> None:
    async def race() -> list[Outcome]:
        async with AsyncExchange(books.cluster.folder) as busy:
            rows = Changes([(books.account, "BTC", 7)])
            submit = asyncio.create_task(busy.submit(rows, id=books.id, after=books.after))
            return [books.exchange.outcome(books.id), await submit]

    assert asyncio.run(race()) == [Rejected("fenced")] * 2
    books.assert_saved_once(books.submit())


def test_too_many_rows_never_hides_a_saved_id(books: Books) -> None:
    rows = Changes((str(n), "BTC", 1) for n in range(2001))
    outcome = books.exchange.submit(rows, id=books.id, after=books.after)
    assert outcome == Rejected("too_many_rows", {"limit": 2000})
    books.assert_saved_once(books.submit())
    outcome = books.exchange.submit(rows, id=books.id, after=books.after)
    assert outcome == Rejected("saved_with_other_rows", {"batch": books.batch})


def test_a_full_disk_never_hides_a_saved_id(books: Books) -> None:
    def full(_: Call) -> Reply:
        return 507, b'{"error": "the disk is full"}'

    books.between.faults = [full]
    assert books.submit() == Rejected("disk_full")
    books.between.faults = [lose_the_answer, full]
    books.assert_saved_once(books.submit())


def test_the_newest_header_is_kept_and_shown(books: Books, tmp_path: Path) -> None:
    books.assert_saved_once(books.submit())
    assert isinstance(books.exchange.outcome(books.after), Saved)
    receipt = rootbook("prove", "-c", books.cluster.folder, "--batch", books.batch, "1001", "BTC")
    header = json.loads(receipt)["header"]
    assert (tmp_path / "exchange/seen").read_text() == header + "\n"
    assert books.between.calls[-1].headers["rootbook-seen"] == header
    with Exchange(tmp_path) as restarted:
        restarted.outcome(books.id)
    assert books.between.calls[-1].headers["rootbook-seen"] == header


def test_a_header_that_cannot_be_kept_is_still_saved(books: Books, tmp_path: Path) -> None:
    shutil.rmtree(tmp_path / "exchange")
    books.assert_saved_once(books.submit())


def test_a_header_that_another_process_kept_is_shown(books: Books, tmp_path: Path) -> None:
    with Exchange(books.cluster.folder) as other:
        assert isinstance(other.submit(Changes(), id=books.id, after=books.after), Saved)
    header = (books.cluster.folder / "exchange/seen").read_text()
    (tmp_path / "exchange/seen").write_text(header)
    books.exchange.outcome(books.id)
    assert books.between.calls[-1].headers["rootbook-seen"] == header.strip()


def test_it_is_unknown_until_its_header_is_kept(books: Books, tmp_path: Path) -> None:
    seen = tmp_path / "exchange/seen"

    def damage_seen(call: Call) -> Reply:
        seen.write_text("damaged")
        return call.deliver()

    books.between.faults = [damage_seen]
    assert isinstance(books.submit(timeout=10), Unknown)
    seen.unlink()
    books.assert_saved_once(books.submit())


def test_a_submit_that_slept_through_outcome_is_not_saved(
    books: Books, monkeypatch: pytest.MonkeyPatch
) -> None:
    """After a suspension, only the wall clock shows that it began before the question."""

    async def sleep_and_submit() -> Outcome:
        async with AsyncExchange(books.cluster.folder) as exchange:
            submit, wall = exchange.submit(Changes(), id=books.id, after=books.after), time.time
            monkeypatch.setattr(time, "time", lambda: wall() + 3600)
            return await submit

    assert isinstance(books.exchange.outcome(books.id), Rejected)
    assert isinstance(asyncio.run(sleep_and_submit()), Unknown)
    monkeypatch.undo()
    books.assert_saved_once(books.submit())


def test_overlapping_submits_keep_their_order(books: Books) -> None:
    async def submit_all() -> list[Outcome]:
        async with AsyncExchange(books.cluster.folder) as exchange:
            rows, ids = Changes([(books.account, "BTC", 1)]), range(books.id, books.id + 5)
            return await asyncio.gather(*(exchange.submit(rows, id=n, after=n - 1) for n in ids))

    batches = [outcome.batch for outcome in asyncio.run(submit_all()) if isinstance(outcome, Saved)]
    assert batches == list(range(books.batch, books.batch + 5))
    assert books.cluster.balance(books.account, "BTC", batches[-1]) == "5"


@pytest.mark.parametrize("timeout", [30, 0], ids=["rejected", "unknown"])
def test_nothing_is_saved_behind_a_stop_and_a_repeat(books: Books, timeout: float) -> None:
    first, rows = books.id, Changes([(books.account, "BTC", 1)])
    for id in (first, first + 1):
        assert isinstance(books.exchange.submit(rows, id=id, after=id - 1), Saved)

    async def submit_all() -> tuple[Outcome, ...]:
        async with AsyncExchange(books.cluster.folder) as exchange:
            return await asyncio.gather(
                exchange.submit(Changes(), id=first, after=first - 1, timeout=timeout),
                exchange.submit(rows, id=first + 1, after=first),
                exchange.submit(rows, id=first + 2, after=first + 1),
            )

    outcomes = asyncio.run(submit_all())
    if timeout:
        assert outcomes[0] == Rejected("saved_with_other_rows", {"batch": books.batch})
        assert isinstance(outcomes[1], Saved)
        assert outcomes[2] == Rejected("after_rejected", {"after": first + 1})
    else:
        assert all(isinstance(outcome, Unknown) for outcome in outcomes)
    assert books.cluster.status()["id"] == first + 1


def test_threads_that_send_one_batch_get_one_answer(books: Books) -> None:
    with ThreadPoolExecutor(4) as pool:
        [outcome] = set(pool.map(books.submit, ["1"] * 4))
    books.assert_saved_once(outcome)
    books.exchange.close()
    with pytest.raises(RuntimeError, match="closed"):
        books.submit()


def test_it_takes_up_new_certificates(running: Cluster) -> None:
    running.revive()
    last = running.status()["id"]
    with Exchange(running.folder) as exchange:
        assert isinstance(exchange.submit(Changes(), id=last + 1, after=last), Saved)
        for step in (["add", "exchange"], ["use"], ["retire"]):
            rootbook("certificates", *step, "-c", running.folder)
            # A node that has just started is sure to have read the new roster.
            running.close()
            running.revive()
        assert isinstance(exchange.submit(Changes(), id=last + 2, after=last + 1), Saved)


def test_a_late_copy_of_a_question_ends_no_later_submit(books: Books) -> None:
    assert isinstance(books.exchange.outcome(books.id), Rejected)
    question = next(call for call in books.between.calls if call.path == "/v1/outcome")

    def ask_again_first(call: Call) -> Reply:
        question.deliver()
        return call.deliver()

    books.between.faults = [ask_again_first]
    books.assert_saved_once(books.submit())


def test_a_thread_can_submit_after_the_main_thread_has_returned(
    books: Books, tmp_path: Path
) -> None:
    roster = tmp_path / "exchange/roster.toml"
    roster.write_text(roster.read_text().replace("127.0.0.1", "localhost"))
    program = f"""
import threading
from rootbook.exchange import Changes, Exchange

def work():
    threading.main_thread().join()
    print(type(exchange.submit(Changes(), id={books.id}, after={books.after})).__name__)

exchange = Exchange({str(tmp_path)!r})
threading.Thread(target=work).start()
"""
    assert subprocess.check_output([sys.executable, "-c", program], text=True) == "Saved\n"
    assert (tmp_path / "exchange/seen").exists()


def test_a_ledger_whose_every_ticket_takes_over_two_seconds_is_reached(books: Books) -> None:
    def from_afar(call: Call) -> Reply:
        time.sleep(2.2)
        return call.deliver()

    books.between.ticket_faults = [from_afar] * 1000
    books.assert_saved_once(books.submit())
