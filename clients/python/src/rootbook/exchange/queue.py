"""The order in which one connection's batches are closed."""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

from ..headers import SignedHeader
from . import attempts
from .attempts import Answer
from .nodes import Nodes
from .outcomes import Outcome, Rejected, Saved, Unknown
from .upload import Upload

_MOST_SENT_EARLY = 4
"""Each holds one of the leader's 16 places, and the batch whose turn it is must find one free."""


@dataclass(eq=False, slots=True)
class Place:
    """A submit, as the one behind it in the queue sees it."""

    upload: Upload
    before: "Place | None"
    has_queued: asyncio.Event = field(default_factory=asyncio.Event)
    """Set once it waits for its turn, or never will."""
    ending: type[Outcome] = Unknown
    """`Saved` only if this one and all before it were."""


class Queue:
    """Lets one batch at a time close, so that none is saved behind one that was not."""

    def __init__(self, nodes: Nodes) -> None:
        self._nodes = nodes
        self._turn = asyncio.Lock()
        self._early = asyncio.Semaphore(_MOST_SENT_EARLY)
        self._under_way: list[Place] = []

    def enter(self, upload: Upload) -> Place:
        self._under_way.append(place := Place(upload, self._newest(upload.after)))
        return place

    def leave(self, place: Place) -> None:
        self._under_way.remove(place)
        place.before = None
        place.has_queued.set()

    async def send_early(
        self, upload: Upload, send: Callable[[], Awaitable[Answer | Unknown]]
    ) -> Answer | Unknown:
        """Sends an open batch once few others are being sent, or else in its turn."""
        room, turn = map(asyncio.create_task, (self._early.acquire(), upload.closed.wait()))
        try:
            await asyncio.wait((room, turn), return_when=asyncio.FIRST_COMPLETED)
            room.cancel()
            return await send()
        finally:
            turn.cancel()
            if not room.cancel() and not room.cancelled():
                self._early.release()

    async def close_in_turn(
        self, place: Place, send: Callable[[], Awaitable[Answer | Unknown]]
    ) -> Answer | Unknown:
        upload, before = place.upload, place.before
        # The batch that an open one follows may have been submitted again since it was opened.
        newest = self._newest(upload.after)
        if newest and newest.has_queued.is_set() and _stands_in_for(newest, before):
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
                upload.follows_saved |= before is not None and earlier is Saved
                upload.closed.set()
                answer = await send()
            if isinstance(answer, SignedHeader):
                answer = await self._nodes.keep(answer)
            place.ending = earlier if isinstance(answer, SignedHeader) else type(answer)
            return answer

    def _newest(self, id: int | None) -> Place | None:
        return next((one for one in reversed(self._under_way) if one.upload.id == id), None)


def _stands_in_for(resent: Place, first: Place | None) -> bool:
    """Only the same rows do, and only while nobody knows what became of the first."""
    if first is None or first is resent:
        return True
    is_unknown = first.has_queued.is_set() and first.ending is Unknown
    return is_unknown and first.upload.has_rows_of(resent.upload)
