"""Calls to ledger nodes, and finding the one that leads."""

import asyncio
import io
import json
from collections.abc import Callable, Coroutine, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass
from itertools import repeat
from typing import Any, TypeVar

import aiohttp

from ..errors import Refused
from ..headers import SignedHeader
from ..strict_json import parse, u64
from .folder import Folder, Node, later

_TICKET_SECONDS = 2
_ANSWER_SECONDS = 20
_HEAD_START_SECONDS = 0.05
_SUSPECT_SECONDS = 0.15
_MAX_ERROR_BODY = 300
_SMALL_BODY = 1 << 20  # aiohttp wants a larger one as a stream.

JSON = {"Content-Type": "application/json"}

T = TypeVar("T")


class Undecided(Exception):
    """A call settled nothing. `status` is HTTP's, if a node refused it."""

    def __init__(self, why: str, status: int | None = None) -> None:
        super().__init__(why)
        self.status = status


@dataclass(frozen=True, slots=True)
class Ticket:
    leader: Node
    number: int
    term: int
    max_rows: int
    fenced_ms_ago: int | None


class Nodes:
    def __init__(self, folder: Folder) -> None:
        self._folder = folder
        self._nodes, self._tls, self._seen = folder.ledger_nodes(), folder.tls(), folder.seen()
        self._key = folder.own_key()
        self._session: aiohttp.ClientSession | None = None
        self._leader: Node | None = None
        self._term: int | None = None
        self._troubles: dict[str, str] = {}

    async def close(self) -> None:
        if self._session is not None:
            await self._session.close()

    def troubles(self) -> str:
        """The last thing that went wrong with each node since the last answer."""
        found = (f"{name}: {why}" for name, why in sorted(self._troubles.items()))
        return "; ".join(found) or "no node answered in time"

    def watch_for_restore(self) -> Callable[[], bool]:
        """Tells whether a key has been taken up that the roster does not list now.

        Only a restore brings one with no notice, and it loses the fences.
        """
        key, roster = self._key, ""
        with suppress(OSError, ValueError):
            roster = self._folder.read("roster.toml")
        return lambda: self._key != key and self._key not in roster

    async def answered(self, header: SignedHeader | None) -> None:
        self._troubles.clear()
        if header is not None:
            self._seen = later(self._seen, header)
            await asyncio.to_thread(self._folder.keep_seen, header)

    async def find_leader(self, id: int, above_term: int = -1) -> Ticket:
        """Asks until a node leads in a term above that one, for as long as it takes."""
        while True:
            with suppress(TimeoutError):
                async with asyncio.timeout(_TICKET_SECONDS):
                    ticket = await _first(*(self._poll(n, id, above_term) for n in self._nodes))
                self._leader, self._term = ticket.leader, max(ticket.term, self._term or 0)
                return ticket
            self._reload()

    async def call_leader(
        self, ticket: Ticket, id: int, path: str, body: bytes, headers: Mapping[str, str]
    ) -> dict[str, Any]:
        """One attempt. A paused leader closes no connection, so this also looks for the next."""

        async def watch_for_successor() -> dict[str, Any]:
            await asyncio.sleep(_SUSPECT_SECONDS)
            await self.find_leader(id, above_term=ticket.term)
            raise Undecided("another node leads now")

        try:
            return await _first(
                self._post(ticket.leader, path, body, headers), watch_for_successor()
            )
        except Undecided:
            if self._leader == ticket.leader:
                self._leader = None
            raise

    async def _poll(self, node: Node, id: int, above_term: int) -> Ticket:
        # Each node is asked at its own pace, so that a silent one holds up no other.
        if self._leader not in (None, node):
            await asyncio.sleep(_HEAD_START_SECONDS)
        # While an attempt is out, the likeliest cause of the wait is a large batch.
        waits = pauses() if above_term < 0 else repeat(_SUSPECT_SECONDS)
        while True:
            body = json.dumps({"id": id, "term": self._term}).encode()
            with suppress(Undecided, Refused):
                answer = await self._post(node, "/v1/ticket", body, JSON)
                number, term, max_rows = (
                    u64(answer.get(n)) for n in ("ticket", "term", "max_rows")
                )
                fenced = answer.get("fenced_ms_ago")
                if term > above_term:
                    return Ticket(node, number, term, max_rows, fenced and u64(fenced))
            await asyncio.sleep(next(waits))

    async def _post(
        self, node: Node, path: str, body: bytes, headers: Mapping[str, str]
    ) -> dict[str, Any]:
        if self._session is None:
            self._session = aiohttp.ClientSession(
                timeout=aiohttp.ClientTimeout(sock_read=_ANSWER_SECONDS)
            )
        if self._seen is not None:
            headers = {**headers, "rootbook-seen": self._seen.encoded.hex()}
        status = None
        try:
            async with self._session.post(
                f"https://{node.address}{path}",
                data=io.BytesIO(body) if len(body) > _SMALL_BODY else body,
                headers=headers,
                allow_redirects=False,
                ssl=self._tls,
                # By name, since other members on the same host have certificates for that too.
                server_hostname=node.name,
            ) as response:
                content = await response.read()
            if response.status != 200:
                status = response.status
                why = f"{status} {content[:_MAX_ERROR_BODY].decode(errors='replace')}"
            elif isinstance(answer := parse(content), dict):
                return answer
            else:
                why = "the answer is not a JSON object"
        except (aiohttp.ClientError, OSError, Refused) as error:
            why = f"{type(error).__name__}: {error}"
        self._troubles[node.name] = why
        raise Undecided(why, status)

    def _reload(self) -> None:
        """Nodes move and certificates change, perhaps while the files are half copied."""
        try:
            self._nodes, self._tls = self._folder.ledger_nodes(), self._folder.tls()
            self._key = self._folder.own_key()
            if (kept := self._folder.seen()) is not None:
                self._seen = later(self._seen, kept)
        except OSError as error:
            self._troubles["the folder"] = str(error)


def pauses() -> Iterator[float]:
    seconds = 0.015
    while True:
        yield seconds
        seconds = min(2 * seconds, 0.25)


async def _first(*racers: Coroutine[object, object, T]) -> T:
    """What the first to end returns or raises. Of several at once, the earliest listed counts."""
    tasks = [asyncio.create_task(racer) for racer in racers]
    try:
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        return next(task for task in tasks if task.done()).result()
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
