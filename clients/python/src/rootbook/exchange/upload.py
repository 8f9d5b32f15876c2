"""One submit's rows on their way to the ledger, over any number of attempts."""

import asyncio
import secrets
import sys
import time
from bisect import bisect_left
from collections.abc import AsyncIterator
from contextlib import suppress
from dataclasses import dataclass, replace
from datetime import UTC, datetime, timedelta
from typing import Self

from . import frames
from .nodes import Held
from .rows import Rows

_CHUNK_ROWS = 512
_GATHER_SECONDS = 0.005
_KEEP_ALIVE_SECONDS = 2
_MOST_CLOCK_LAG_MS = 5000
_LEAST_CLOCK_STEP_MS = 500
_STOPPED_BY_NO_FENCE = (1 << 64) - 1


@dataclass(frozen=True, slots=True)
class CloseTime:
    unix_ms: int
    steady_ms: int | None
    """The steady clock at that instant, unless the time was stated."""

    @classmethod
    def of(cls, closed_at: datetime | None) -> Self:
        if closed_at is None:
            # In this order, a pause between the two never passes for a correction.
            return cls(steady_ms=_steady_ms(), unix_ms=time.time_ns() // 1_000_000)
        if not isinstance(closed_at, datetime) or closed_at.utcoffset() is None:
            raise ValueError("closed_at is a datetime with a time zone")
        since_1970 = closed_at - datetime.fromtimestamp(0, UTC)
        return cls(max(0, since_1970 // timedelta(milliseconds=1)), steady_ms=None)

    def corrected(self, now_ms: int) -> Self:
        """Moved forward as far as the clock was since, so that a slow one leaves no mark."""
        if self.steady_ms is None:
            return self
        by_age_ms = now_ms - (_steady_ms() - self.steady_ms)
        is_plainly_later = by_age_ms - self.unix_ms > _LEAST_CLOCK_STEP_MS
        return replace(self, unix_ms=by_age_ms) if is_plainly_later else self


def _steady_ms() -> int:
    """Linux's monotonic clock stops in a suspension, which would pass for a correction."""
    if sys.platform == "linux":
        return time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1_000_000
    return time.monotonic_ns() // 1_000_000


class Upload:
    def __init__(self, rows: Rows, id: int, after: int | None) -> None:
        self.id = check_id(id)
        self.after = None if after is None else check_id(after)
        self.closed = asyncio.Event()
        self.follows_saved = False
        """Whether `after` is known to be saved, so that no rejection of that id concerns this."""
        self.close_time = CloseTime(0, None)
        self._ledger_clock: tuple[int, int] | None = None
        self._behind_ms = 0
        self.name = secrets.token_bytes(16)
        self._rows = rows
        self._chunks = frames.Chunks(rows.kind)
        self._last_count: int | None = None
        self._flows = b""

    def row_count(self) -> int:
        return len(self._rows) if self._last_count is None else self._last_count

    def has_rows_of(self, other: "Upload") -> bool:
        ours, theirs = (sorted(one._rows.encoded(0, one.row_count())) for one in (self, other))
        return self._rows.kind == other._rows.kind and ours == theirs

    def end_rows(self, close_time: CloseTime) -> None:
        """Fixes what the batch holds. Its close is sent only once `closed` is set too."""
        self._last_count = len(self._rows)
        self._flows = self._rows.encoded_flows()
        self.close_time = close_time
        self._compare_clocks()

    def note_ledger_time(self, now_ms: int) -> None:
        self._ledger_clock = now_ms, _steady_ms()
        self._compare_clocks()

    def _compare_clocks(self) -> None:
        """Our clock is read after the ledger's, so no delay can pass for a slow one."""
        if self._ledger_clock is not None:
            then_ms, steady_then_ms = self._ledger_clock
            ledger_ms = then_ms + _steady_ms() - steady_then_ms
            own_ms = time.time_ns() // 1_000_000
            self._behind_ms = ledger_ms - own_ms
            self.close_time = self.close_time.corrected(min(own_ms, ledger_ms))

    def early_ms(self) -> int:
        """How slow the clock was that dated it, if that is too slow for it to be sent."""
        is_observed = self.closed.is_set() and self.close_time.steady_ms is not None
        return self._behind_ms if is_observed and self._behind_ms > _MOST_CLOCK_LAG_MS else 0

    async def body(self, term: int, ticket: int, held: Held | None) -> AsyncIterator[bytes]:
        """One attempt: the rows that the leader lacks, then each as it comes, then the close."""
        chunks = self._chunks
        is_ours = held is not None and held.submit == self.name
        sent = bisect_left(chunks.first_rows, held.rows) if held and is_ours else 0
        yield frames.opening(self.id, term, self._rows.kind, self.name)
        spoke = time.monotonic()
        while True:
            if self.early_ms():
                return
            is_closed, count = self.closed.is_set(), self.row_count()
            while sent < len(chunks.frames) or chunks.rows < count:
                if sent == len(chunks.frames):
                    chunks.add(
                        self._rows.encoded(chunks.rows, min(count, chunks.rows + _CHUNK_ROWS))
                    )
                yield chunks.frames[sent]
                sent, spoke = sent + 1, time.monotonic()
            if is_closed:
                if self._flows:
                    yield frames.flows(self._flows)
                after_ticket = _STOPPED_BY_NO_FENCE if self.follows_saved else ticket
                yield chunks.closing(ticket, self.close_time.unix_ms, self.after, after_ticket)
                return
            if time.monotonic() - spoke > _KEEP_ALIVE_SECONDS:
                yield frames.KEEP_ALIVE
                spoke = time.monotonic()
            # Looking for rows costs less than being woken for each, perhaps by another thread.
            with suppress(TimeoutError):
                async with asyncio.timeout(_GATHER_SECONDS):
                    await self.closed.wait()


def check_id(id: int) -> int:
    if type(id) is not int or not 0 <= id < 1 << 64:
        raise ValueError("a batch's id is an int from 0 to 2^64 - 1")
    return id
