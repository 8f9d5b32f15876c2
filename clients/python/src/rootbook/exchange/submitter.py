"""Whole and open batches, and the order in which they are closed."""

import asyncio
import os
import time
from collections.abc import Awaitable, Callable, Coroutine
from dataclasses import dataclass, field
from datetime import datetime
from typing import Generic, Self, TypeVar

from ..headers import SignedHeader
from . import attempts
from .attempts import Answer, Start
from .folder import Folder
from .nodes import Nodes
from .outcomes import Outcome, Rejected, Saved, Unknown
from .rows import Balances, Changes
from .upload import Upload, check_id, unix_ms

PATIENCE_SECONDS = 30.0

R = TypeVar("R", Changes, Balances)


@dataclass(eq=False, slots=True)
class _Place:
    """A submit, as the one behind it in the queue sees it."""

    upload: Upload
    before: "_Place | None"
    has_queued: asyncio.Event = field(default_factory=asyncio.Event)
    """Set once it waits for its turn, or never will."""
    ending: type[Outcome] = Unknown
    """`Saved` only if this one and all before it were."""


class _Queue:
    """Lets one batch at a time close, so that none is saved behind one that was not."""

    def __init__(self, nodes: Nodes) -> None:
        self._nodes = nodes
        self._turn = asyncio.Lock()
        self._under_way: list[_Place] = []

    def enter(self, upload: Upload) -> _Place:
        self._under_way.append(place := _Place(upload, self._newest(upload.after)))
        return place

    def leave(self, place: _Place) -> None:
        self._under_way.remove(place)
        place.before = None
        place.has_queued.set()

    async def close_in_turn(
        self, place: _Place, send: Callable[[], Awaitable[Answer | Unknown]]
    ) -> Answer | Unknown:
        upload, before = place.upload, place.before
        # The batch that an open one follows may have been submitted again since it was opened.
        if (newest := self._newest(upload.after)) and newest.has_queued.is_set():
            before = newest
        if before is not None:
            await before.has_queued.wait()
        place.has_queued.set()
        async with self._turn:
            earlier = Saved if before is None else before.ending
            if earlier is Unknown:
                return Unknown("an earlier batch in the queue has no outcome")
            # A saved id can only be a repeat, and its rows are still to be compared.
            if earlier is Rejected and isinstance(
                await attempts.outcome(self._nodes, upload.id), Rejected
            ):
                answer: Answer | Unknown = Rejected("after_rejected", {"after": upload.after})
            else:
                upload.closed.set()
                answer = await send()
            place.ending = earlier if isinstance(answer, SignedHeader) else type(answer)
            return answer

    def _newest(self, id: int | None) -> _Place | None:
        return next((one for one in reversed(self._under_way) if one.upload.id == id), None)


class AsyncExchange:
    """A connection to the ledger of a cluster folder, for one event loop."""

    def __init__(self, cluster: str | os.PathLike[str]) -> None:
        self._nodes = Nodes(Folder(cluster))
        self._queue = _Queue(self._nodes)
        self._sending: set[asyncio.Task[Answer | Unknown]] = set()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Batches that are still open are never saved."""
        for task in self._sending:
            task.cancel()
        await asyncio.gather(*self._sending, return_exceptions=True)
        await self._nodes.close()

    def submit(
        self,
        rows: Changes | Balances,
        *,
        id: int,
        after: int | None,
        closed_at: datetime | None = None,
        timeout: float = PATIENCE_SECONDS,
    ) -> Coroutine[object, object, Outcome]:
        """Saves the batch at most once, and only if `after` is the last saved id, or None.

        `closed_at` is when the exchange closed the batch, by default now. Submits that overlap go
        one at a time, in the order in which they began, and one that is `after` another is saved
        only if that one and all before it were. The outcome of one that is cancelled is unknown.
        """
        # Read here: on a busy loop, a whole `outcome` can pass before the coroutine first runs.
        began, closed_ms = self._start(), unix_ms(closed_at)

        async def submitting() -> Outcome:
            upload = Upload(rows, id, after)
            upload.end_rows(closed_ms)
            place = self._queue.enter(upload)
            try:
                closing = self._queue.close_in_turn(
                    place, lambda: attempts.submit(self._nodes, upload, began)
                )
                return await _settle(self._nodes, closing, timeout)
            finally:
                self._queue.leave(place)

        return submitting()

    def open_batch(self, rows: R, *, id: int, after: int | None) -> "AsyncOpenBatch[R]":
        """Begins a submit whose rows are still to come. What is added to `rows` is sent."""
        upload = Upload(rows, id, after)
        sending = asyncio.create_task(attempts.submit(self._nodes, upload, self._start()))
        self._sending.add(sending)
        sending.add_done_callback(self._sending.discard)
        return AsyncOpenBatch(rows, self._nodes, self._queue, self._queue.enter(upload), sending)

    async def outcome(self, id: int, *, timeout: float = PATIENCE_SECONDS) -> Outcome:
        """Says that the id is saved, with whatever rows, or else ends every submit of it."""
        return await _settle(self._nodes, attempts.outcome(self._nodes, check_id(id)), timeout)

    def _start(self) -> Start:
        return Start(time.monotonic(), self._nodes.watch_for_restore())


class AsyncOpenBatch(Generic[R]):
    """A batch that the ledger works on as its `rows` grow. Only `close` can save it."""

    def __init__(
        self,
        rows: R,
        nodes: Nodes,
        queue: _Queue,
        place: _Place,
        sending: asyncio.Task[Answer | Unknown],
    ) -> None:
        self.rows: R = rows
        self._nodes, self._queue, self._place, self._sending = nodes, queue, place, sending
        self._is_open = True

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.abort()

    def close(
        self, *, closed_at: datetime | None = None, timeout: float = PATIENCE_SECONDS
    ) -> Coroutine[object, object, Outcome]:
        """Ends the batch now, as `AsyncExchange.submit` would, and `rows` takes no more.

        After `Unknown`, give `rows` to `submit`. `timeout` counts from here.
        """
        closed_ms = unix_ms(closed_at)
        if not self._is_open or self._sending.cancelled():
            raise RuntimeError("this batch, or its Exchange, is closed or aborted")
        self._is_open = False
        self.rows.freeze()
        self._place.upload.end_rows(closed_ms)

        async def closing() -> Outcome:
            try:
                in_turn = self._queue.close_in_turn(self._place, lambda: self._sending)
                return await _settle(self._nodes, in_turn, timeout)
            finally:
                self._end()

        return closing()

    def abort(self) -> None:
        """Drops the batch, unless it has been closed. Nothing of it is ever saved."""
        if self._is_open:
            self._is_open, self._place.ending = False, Rejected
            self._end()

    def _end(self) -> None:
        self._sending.cancel()
        self._queue.leave(self._place)


async def _settle(nodes: Nodes, asking: Awaitable[Answer | Unknown], timeout: float) -> Outcome:
    try:
        async with asyncio.timeout(timeout):
            answer = await asking
    except TimeoutError:
        return Unknown(nodes.troubles())
    if isinstance(answer, Unknown):
        return answer
    if isinstance(answer, Rejected):
        await nodes.answered(None)
        return answer
    await nodes.answered(answer)
    return Saved(answer.batch, answer.post_root)
