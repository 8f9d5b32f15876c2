"""What a submit says besides its rows: when the batch closed, and which batch it follows."""

import asyncio
import os
import subprocess
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from real_cluster import ROOTBOOK, Cluster, rootbook

from rootbook.exchange import AsyncExchange, Changes, Exchange, Outcome, Rejected, Saved, Unknown

HEADER_TIME = slice(52, 60)
FAKETIME = list(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))


def newest_time_ms(cluster: Cluster) -> int:
    seen = bytes.fromhex((cluster.folder / "exchange" / "seen").read_text("ascii"))
    return int.from_bytes(seen[HEADER_TIME])


def test_a_batch_closed_when_it_was_given_unless_it_says_when(running: Cluster) -> None:
    running.revive()
    id = running.status()["id"] + 1

    async def give_and_send_later() -> int:
        async with AsyncExchange(running.folder) as exchange:
            submit = exchange.submit(Changes(), id=id, after=None)
            given_ms = time.time_ns() // 1_000_000
            await asyncio.sleep(0.05)
            assert isinstance(await submit, Saved)
            return given_ms

    given_ms = asyncio.run(give_and_send_later())
    assert newest_time_ms(running) <= given_ms

    closed_at = datetime.fromtimestamp(0, UTC) + timedelta(milliseconds=given_ms + 7)
    with Exchange(running.folder) as exchange:
        with pytest.raises(ValueError, match="time zone"):
            exchange.submit(Changes(), id=id + 1, after=id, closed_at=datetime(2027, 1, 1))
        assert isinstance(
            exchange.submit(Changes(), id=id + 1, after=id, closed_at=closed_at), Saved
        )
    assert newest_time_ms(running) == given_ms + 7


def test_a_queued_batch_does_not_follow_another_writers(running: Cluster) -> None:
    running.revive()
    id = running.status()["id"] + 1
    with Exchange(running.folder) as other:
        assert isinstance(other.submit(Changes([("other", "BTC", 1)]), id=id, after=None), Saved)

    async def both() -> tuple[Outcome, Outcome]:
        async with AsyncExchange(running.folder) as exchange:
            first = exchange.submit(Changes(), id=id, after=id - 1)
            return await asyncio.gather(first, exchange.submit(Changes(), id=id + 1, after=id))

    first, second = asyncio.run(both())
    assert isinstance(first, Rejected)
    assert first.code == "saved_with_other_rows"
    assert second == Rejected("after_rejected", {"after": id})


def test_a_slow_clock_dates_no_batch(running: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    running.revive()
    id = running.status()["id"] + 1
    true_ns = time.time_ns
    monkeypatch.setattr(time, "time_ns", lambda: true_ns() - 3600 * 10**9)
    with Exchange(running.folder) as exchange:
        whole = exchange.submit(Changes(), id=id, after=None)
        streamed = exchange.open_batch(Changes(), id=id, after=None).close()
        for refused in whole, streamed:
            assert isinstance(refused, Unknown)
            assert "behind the ledger's" in refused.why
        assert running.status()["id"] == id - 1
        saved = exchange.submit(Changes(), id=id, after=None, closed_at=datetime.now(UTC))
        assert isinstance(saved, Saved)
        assert exchange.submit(Changes(), id=id, after=None) == saved


def test_a_batch_that_waits_while_its_slow_clock_is_set_is_dated_truly(running: Cluster) -> None:
    running.revive()
    id = running.status()["id"] + 1
    true_ns = time.time_ns

    async def give_and_send_later() -> tuple[int, int]:
        async with AsyncExchange(running.folder) as exchange:
            assert isinstance(await exchange.submit(Changes(), id=id, after=None), Saved)
            await asyncio.sleep(6)  # An early batch gets the time of that one.
            with pytest.MonkeyPatch.context() as slow:
                slow.setattr(time, "time_ns", lambda: true_ns() - 3600 * 10**9)
                submit = exchange.submit(Changes(), id=id + 1, after=None)
            times_ms = newest_time_ms(running), true_ns() // 1_000_000
            assert isinstance(await submit, Saved)
            return times_ms

    previous_ms, given_ms = asyncio.run(give_and_send_later())
    assert previous_ms < newest_time_ms(running) <= given_ms + 2


@pytest.mark.skipif(not FAKETIME, reason="it needs libfaketime")
def test_the_command_too_dates_truly_what_waited_while_its_clock_was_set(
    running: Cluster, tmp_path: Path
) -> None:
    running.revive()
    id = running.status()["id"] + 1
    rows, clock, set_clock = tmp_path / "rows.csv", tmp_path / "clock", tmp_path / "set"
    rows.write_text("account,asset,change\n")
    clock.write_text("-3600\n")
    set_clock.write_text("+0\n")
    rootbook("submit", "-c", running.folder, rows, "--id", id)
    previous_ms = newest_time_ms(running)
    time.sleep(6)  # An early batch gets the time of that one.
    for number in 1, 2, 3:
        running.pause(f"ledger-{number}")
    under_that_clock = {
        "LD_PRELOAD": str(FAKETIME[0]),
        "FAKETIME_TIMESTAMP_FILE": str(clock),
        "FAKETIME_NO_CACHE": "1",
        "DONT_FAKE_MONOTONIC": "1",
        "NO_FAKE_STAT": "1",
    }
    command = [ROOTBOOK, "submit", "-c", running.folder, rows, "--id", id + 1, "--after", id]
    with subprocess.Popen([*map(str, command)], env=os.environ | under_that_clock) as submit:
        time.sleep(1.5)  # For it to read the file. If it has not yet, its clock is simply right.
        set_clock.rename(clock)
        running.revive()
    assert submit.returncode == 0
    assert newest_time_ms(running) > previous_ms


def test_a_clock_that_falls_back_while_a_batch_is_open_does_not_date_it(
    running: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    running.revive()
    id = running.status()["id"] + 1
    true_ns = time.time_ns
    with Exchange(running.folder) as exchange:
        assert isinstance(exchange.submit(Changes(), id=id, after=None), Saved)
        batch = exchange.open_batch(Changes(), id=id + 1, after=None)
        time.sleep(1)  # For its ticket. Without one yet, it is refused all the same.
        monkeypatch.setattr(time, "time_ns", lambda: true_ns() - 3600 * 10**9)
        refused = batch.close()
        assert isinstance(refused, Unknown)
        assert "behind the ledger's" in refused.why
    assert running.status()["id"] == id


@pytest.mark.parametrize("asker", ["library", "command"])
def test_a_submit_after_an_outcome_outlasts_a_restart(running: Cluster, asker: str) -> None:
    running.revive()
    id = running.status()["id"] + 1

    async def before_and_after() -> tuple[Outcome, Outcome]:
        async with AsyncExchange(running.folder) as exchange:
            ended = exchange.submit(Changes(), id=id, after=None)
            if asker == "library":
                assert isinstance(await exchange.outcome(id), Rejected)
            else:
                rootbook("outcome", "-c", running.folder, "--id", id, exit_code=1)
            for number in 1, 2, 3:
                running.kill(f"ledger-{number}")
            later = exchange.submit(Changes(), id=id, after=None)
            running.revive()
            return await ended, await later

    ended, later = asyncio.run(before_and_after())
    assert isinstance(ended, Unknown)
    assert isinstance(later, Saved)
