"""Submitting with safe retries. The steps are those of docs/ledger-api.md."""

import asyncio
import json
import os
import time
from collections.abc import Callable, Coroutine
from contextlib import suppress
from dataclasses import dataclass
from datetime import datetime
from typing import Self

from ..errors import Refused
from ..headers import SignedHeader
from ..strict_json import hex_bytes
from ..wire import decode
from .folder import Folder
from .nodes import JSON, Nodes, Ticket, Undecided, pauses
from .outcomes import Outcome, Rejected, Saved, Unknown
from .request import Request, check_id, unix_ms
from .rows import Balances, Changes

PATIENCE_SECONDS = 30.0

_TOO_LARGE, _DISK_FULL = 413, 507
_STOPPED_BY_ANY_FENCE = 0

_Answer = SignedHeader | Rejected


@dataclass(frozen=True, slots=True)
class _Start:
    """What tells whether `outcome` may have ended a submit since it began."""

    time: float
    was_restored: Callable[[], bool]


@dataclass(eq=False, slots=True)
class _Place:
    """A submit, as the one behind it in the queue sees it."""

    id: int
    ending: type[Outcome] = Unknown
    """`Saved` only if this one and all before it were."""


class AsyncExchange:
    """A connection to the ledger of a cluster folder, for one event loop."""

    def __init__(self, cluster: str | os.PathLike[str]) -> None:
        self._nodes = Nodes(Folder(cluster))
        self._turn = asyncio.Lock()
        self._under_way: list[_Place] = []

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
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
        began = _Start(time.monotonic(), self._nodes.watch_for_restore())
        closed_ms = unix_ms(closed_at)

        async def submitting() -> Outcome:
            request = Request.of(rows, id, after, closed_ms)
            before = next((one for one in reversed(self._under_way) if one.id == after), None)
            self._under_way.append(place := _Place(id))
            try:
                return await self._settle(self._in_turn(request, began, before, place), timeout)
            finally:
                self._under_way.remove(place)

        return submitting()

    async def outcome(self, id: int, *, timeout: float = PATIENCE_SECONDS) -> Outcome:
        """Says that the id is saved, with whatever rows, or else ends every submit of it."""
        return await self._settle(self._outcome(check_id(id)), timeout)

    async def _settle(
        self, asking: Coroutine[object, object, _Answer | Unknown], timeout: float
    ) -> Outcome:
        try:
            async with asyncio.timeout(timeout):
                answer = await asking
        except TimeoutError:
            return Unknown(self._nodes.troubles())
        if isinstance(answer, Unknown):
            return answer
        if isinstance(answer, Rejected):
            await self._nodes.answered(None)
            return answer
        await self._nodes.answered(answer)
        return Saved(answer.batch, answer.post_root)

    async def _in_turn(
        self, request: Request, began: _Start, before: _Place | None, place: _Place
    ) -> _Answer | Unknown:
        async with self._turn:
            earlier = Saved if before is None else before.ending
            if earlier is Unknown:
                return Unknown("an earlier batch in the queue has no outcome")
            # A saved id can only be a repeat, and its rows are still to be compared.
            if earlier is Rejected and isinstance(await self._outcome(request.id), Rejected):
                answer: _Answer | Unknown = Rejected("after_rejected", {"after": request.after})
            else:
                answer = await self._submit(request, began)
            place.ending = earlier if isinstance(answer, SignedHeader) else type(answer)
            return answer

    async def _submit(self, request: Request, began: _Start) -> _Answer | Unknown:
        ticket = await self._nodes.find_leader(request.id)
        if _fenced_since(ticket, began):
            ticket = await self._nodes.find_leader(request.id)
        # Every attempt carries this one number, so that a fence on one stops them all.
        number = _STOPPED_BY_ANY_FENCE if _fenced_since(ticket, began) else ticket.number
        waits = pauses()
        while not began.was_restored():
            with suppress(Undecided):
                return await self._attempt(request, number, ticket)
            await asyncio.sleep(next(waits))
            ticket = await self._nodes.find_leader(request.id)
        return Unknown("the exchange's key was replaced meanwhile, as by a restore")

    async def _attempt(self, request: Request, number: int, ticket: Ticket) -> _Answer:
        # A refusal speaks only of this attempt: an earlier one may have saved the id, or may yet.
        try:
            if request.row_count > ticket.max_rows:
                raise Undecided("too many rows", _TOO_LARGE)
            body, headers = request.encode(number, ticket.term), request.headers()
            return _read(
                await self._nodes.call_leader(ticket, request.id, "/v1/submit", body, headers)
            )
        except Undecided as undecided:
            if undecided.status == _TOO_LARGE:
                if isinstance(earlier := await self._outcome(request.id), SignedHeader):
                    return Rejected("saved_with_other_rows", {"batch": earlier.batch})
                return Rejected("too_many_rows", {"limit": ticket.max_rows})
            if undecided.status == _DISK_FULL and isinstance(
                await self._outcome(request.id), Rejected
            ):
                return Rejected("disk_full")
            raise

    async def _outcome(self, id: int) -> _Answer:
        began, waits = time.monotonic(), pauses()
        body = json.dumps({"id": id}).encode()
        while True:
            ticket = await self._nodes.find_leader(id)
            with suppress(Undecided):
                answer = _read(await self._nodes.call_leader(ticket, id, "/v1/outcome", body, JSON))
                break
            await asyncio.sleep(next(waits))
        if isinstance(answer, Rejected):
            # Otherwise a submit that follows at once may take itself for one that this ended.
            await asyncio.sleep(min(max(time.monotonic() - began, 0.005), 0.25))
        return answer


def _fenced_since(ticket: Ticket, began: _Start) -> bool:
    ago = ticket.fenced_ms_ago
    return ago is not None and ago < 1000 * (time.monotonic() - began.time)


def _read(answer: dict[str, object]) -> _Answer:
    match answer:
        case {"outcome": "saved", "header": str(header)}:
            with suppress(Refused):
                return decode(SignedHeader.read, hex_bytes(header))
        case {"outcome": "rejected", "reason": {"code": str(code), **details}}:
            return Rejected(code, {str(name): value for name, value in details.items()})
    raise Undecided("the answer is neither saved nor rejected")
