"""One submit, or one `outcome`, with safe retries. The steps are those of clients/README.md."""

import asyncio
import json
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, replace

from ..errors import Refused
from ..headers import SignedHeader
from ..strict_json import hex_bytes
from ..wire import decode
from .nodes import FRAMES, JSON, Nodes, Sent, Ticket, Undecided, pauses
from .outcomes import Rejected, Unknown
from .upload import Upload

_OK, _ROWS_MISSING, _TOO_LARGE, _DISK_FULL = 200, 409, 413, 507
_STOPPED_BY_ANY_FENCE = 0
_TRIES_TO_DATE_A_FENCE = 8
_LEAST_OUTCOME_WAIT_MS = 5
_FIRST_CHECK_SECONDS = 2.0

Answer = SignedHeader | Rejected


@dataclass(frozen=True, slots=True)
class Start:
    """What tells whether `outcome` may have ended a submit since it began."""

    time: float
    wall_time: float
    was_restored: Callable[[], bool]

    def slept(self) -> float:
        """The monotonic clock stands still while the machine is suspended."""
        return max(0, (time.time() - self.wall_time) - (time.monotonic() - self.time))


async def submit(nodes: Nodes, upload: Upload, began: Start) -> Answer | Unknown:
    taken = await _take_ticket(nodes, upload.id, began)
    if taken is None:
        return Unknown("it was not sent, since `outcome` may have been asked after it began")
    # Every attempt carries this one number, so that a fence on one stops them all.
    number, ticket = taken
    # A saved id keeps the time that it has.
    if ticket.now_ms is not None and upload.id > (ticket.last_id or 0):
        upload.note_ledger_time(ticket.now_ms)
    upload.follows_saved |= ticket.last_id is not None and ticket.last_id == upload.after
    waits, check_seconds = pauses(), _FIRST_CHECK_SECONDS
    while not began.was_restored():
        if behind_ms := upload.early_ms():
            return Unknown(
                f"it was not sent, since this machine's clock is {behind_ms // 1000} s behind the "
                "ledger's; set whichever is wrong, or state when the batch closed"
            )
        try:
            return await _attempt(nodes, upload, number, ticket, check_seconds)
        except Undecided as undecided:
            check_seconds *= 2  # A request that seemed lost may only have been slow.
            ticket = await nodes.find_leader_again(upload.id, ticket, next(waits))
            if undecided.status in (_OK, _ROWS_MISSING):
                ticket = replace(ticket, held=None)
    return Unknown("the exchange's key was replaced meanwhile, as by a restore")


async def _take_ticket(nodes: Nodes, id: int, began: Start) -> tuple[int, Ticket] | None:
    """The submit's number, and the leader. None if it may have begun before a fence, or after."""
    first = ticket = await nodes.find_leader(id)
    for _ in range(_TRIES_TO_DATE_A_FENCE):
        age = ticket.fenced_ms_ago
        if age is None or age >= 1000 * (ticket.answered - began.time + began.slept()):
            return first.number, ticket
        if age + 1 <= 1000 * (ticket.asked - began.time) + _LEAST_OUTCOME_WAIT_MS:
            if ticket.may_be_older:
                break
            return _STOPPED_BY_ANY_FENCE, ticket
        ticket = await nodes.find_leader(id)
    if ticket.fence and nodes.fences.was_noted_before(id, ticket.fence, began.time):
        return first.number, ticket
    return None


async def _attempt(
    nodes: Nodes, upload: Upload, number: int, ticket: Ticket, check_seconds: float
) -> Answer:
    # A refusal speaks only of this attempt: an earlier one may have saved the id, or may yet.
    try:
        if upload.row_count() > ticket.max_rows:
            raise Undecided("too many rows", _TOO_LARGE)
        body = upload.body(ticket.term, number, ticket.held)
        batch = Sent(upload.id, upload.name, upload.closed, check_seconds)
        return _read(await nodes.call_leader(ticket, "/v1/batches", body, FRAMES, batch))
    except Undecided as undecided:
        # `outcome` ends everybody's submits of the id, so a batch that may yet be aborted waits.
        if undecided.status == _TOO_LARGE:
            await upload.closed.wait()
            await _require_same_limit(nodes, ticket)
            if isinstance(earlier := await outcome(nodes, upload.id), SignedHeader):
                # Another writer may just have saved these very rows, under a higher limit.
                await _require_same_limit(nodes, ticket)
                return Rejected("saved_with_other_rows", {"batch": earlier.batch})
            return Rejected("too_many_rows", {"limit": ticket.max_rows})
        is_full = undecided.status == _DISK_FULL and upload.closed.is_set()
        if is_full and isinstance(await outcome(nodes, upload.id), Rejected):
            return Rejected("disk_full")
        raise


async def _require_same_limit(nodes: Nodes, ticket: Ticket) -> None:
    if (await nodes.find_leader(0)).max_rows > ticket.max_rows:
        raise Undecided("the ledger takes more rows now")


async def outcome(nodes: Nodes, id: int) -> Answer:
    began, waits = time.monotonic(), pauses()
    ticket = await nodes.find_leader(id)
    while True:
        body = json.dumps({"id": id, "ticket": ticket.number}).encode()
        with suppress(Undecided):
            answer = _read(await nodes.call_leader(ticket, "/v1/outcome", body, JSON))
            break
        ticket = await nodes.find_leader_again(id, ticket, next(waits))
    if isinstance(answer, Rejected):
        await _note_fence(nodes, id, time.monotonic() - began + 0.25)
        # Otherwise a submit that follows at once may take itself for one that this ended.
        await asyncio.sleep(min(max(time.monotonic() - began, _LEAST_OUTCOME_WAIT_MS / 1000), 0.25))
    return answer


async def _note_fence(nodes: Nodes, id: int, seconds: float) -> None:
    with suppress(TimeoutError):
        async with asyncio.timeout(seconds):
            if fence := (await nodes.find_leader(id)).fence:
                nodes.fences.note(id, fence)


def _read(answer: dict[str, object]) -> Answer:
    match answer:
        case {"outcome": "saved", "header": str(header)}:
            with suppress(Refused):
                return decode(SignedHeader.read, hex_bytes(header))
        case {"outcome": "rejected", "reason": reason, "breaches": [*breaches]}:
            return replace(_read_reason(reason), breaches=tuple(map(_read_reason, breaches)))
        case {"outcome": "rejected", "reason": reason}:
            return _read_reason(reason)
    raise Undecided("the answer is neither saved nor rejected", _OK)


def _read_reason(reason: object) -> Rejected:
    match reason:
        case {"code": str(code), **details}:
            return Rejected(code, {str(name): value for name, value in details.items()})
    raise Undecided("the rejection has no code", _OK)
