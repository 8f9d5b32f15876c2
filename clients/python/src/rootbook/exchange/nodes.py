"""Calls to ledger nodes, and finding the one that leads."""

import asyncio
import json
import time
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass
from typing import Any, TypeVar

import aiohttp

from ..errors import Refused
from ..headers import SignedHeader
from ..roster import MAX_ROSTER_BYTES
from ..strict_json import hex_bytes, parse, u64
from .folder import Folder, Node
from .outcomes import Unknown
from .round_trips import RoundTrips
from .seen import later
from .server_keys import ServerKeys, UnlistedKey
from .threads import Resolver, in_thread

_TICKET_SECONDS = 2
_FAR_TICKET_SECONDS = 10  # A first call takes several round trips.
_ANSWER_SECONDS = 20
_HEAD_START_SECONDS = 0.05
_ROSTER_PAUSE_SECONDS = 1
_HELD_CALL_SECONDS = 12  # A node holds a call for a later term for 10.
_MAX_ERROR_BODY = 300
_ONCE = {"Connection": "close"}

JSON = {"Content-Type": "application/json"}
FRAMES = {"Content-Type": "application/octet-stream"}

T = TypeVar("T")
Body = bytes | AsyncIterator[bytes]


class Undecided(Exception):
    """A call settled nothing. `status` is HTTP's, if a node answered."""

    def __init__(self, why: str, status: int | None = None) -> None:
        super().__init__(why)
        self.status = status


@dataclass(frozen=True, slots=True)
class Held:
    """How many rows of which submit the leader has."""

    submit: bytes
    rows: int


@dataclass(frozen=True, slots=True)
class Ticket:
    leader: Node
    number: int
    term: int
    max_rows: int
    fenced_ms_ago: int | None
    may_be_older: bool
    fence: int | None
    now_ms: int | None
    last_id: int | None
    held: Held | None
    reading: frozenset[bytes]
    asked: float
    answered: float


@dataclass(frozen=True, slots=True)
class Sent:
    """A batch's request. Once it is closed, the leader is asked about it every so often."""

    id: int
    name: bytes
    closed: asyncio.Event
    check_seconds: float


class Nodes:
    def __init__(self, folder: Folder) -> None:
        self._folder = folder
        self.fences = folder.fences
        self._keys = ServerKeys(folder)
        self._nodes, self._tls, self._seen = folder.ledger_nodes(), self._keys.tls(), folder.seen()
        self._key = folder.own_key()
        self._session: aiohttp.ClientSession | None = None
        self._leader: Node | None = None
        self._troubles: dict[str, str] = {}
        self._searches: dict[int, asyncio.Task[Ticket]] = {}
        self._round_trips = RoundTrips()

    async def close(self) -> None:
        for search in self._searches.values():
            search.cancel()
        await asyncio.gather(*self._searches.values(), return_exceptions=True)
        await self._round_trips.close()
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

    def answered(self) -> None:
        self._troubles.clear()

    async def keep(self, header: SignedHeader) -> SignedHeader | Unknown:
        """Nobody hears that a batch is saved until its header is durable."""
        self._seen = newest = later(self._seen, header)
        try:
            await in_thread(lambda: self._folder.keep_seen(newest))
        except OSError as error:
            return Unknown(f"the ledger has it as batch {header.batch}, but {error}")
        return header

    async def find_leader(self, id: int, min_term: int | None = None) -> Ticket:
        """Asks until a node leads, for as long as it takes."""

        async def search(seconds: float) -> Ticket:
            while True:
                with suppress(TimeoutError):
                    async with asyncio.timeout(seconds):
                        return await _first(*(self._poll(n, id, min_term) for n in self._nodes))
                self._reload()

        async def afresh() -> Ticket:
            """A call that is lost must not hold us up for as long as a slow one may take."""
            await asyncio.sleep(_TICKET_SECONDS)
            self._reload()
            return await search(_TICKET_SECONDS)

        async def follow_roster() -> Ticket:
            """The leader may be a new node, or at a new address. It never ends."""
            while True:
                await asyncio.sleep(_ROSTER_PAUSE_SECONDS)
                await asyncio.gather(*map(self._ask_for_roster, self._nodes))

        if min_term:
            ticket = await search(_HELD_CALL_SECONDS)
        else:
            ticket = await _first(search(_FAR_TICKET_SECONDS), afresh(), follow_roster())
        self._leader = ticket.leader
        return ticket

    async def find_leader_again(self, id: int, last: Ticket, pause: float) -> Ticket:
        """After a call to `last` has failed. Only a new leader cuts the pause short."""

        async def ask_later() -> Ticket:
            await asyncio.sleep(pause)
            return await self.find_leader(id)

        return await _first(self._successor(last.term), ask_later())

    async def call_leader(
        self,
        ticket: Ticket,
        path: str,
        body: Body,
        headers: Mapping[str, str],
        batch: Sent | None = None,
    ) -> dict[str, Any]:
        """One attempt. A paused leader closes no connection, so a successor ends it too."""
        has_status = asyncio.Event()

        async def expect_header() -> dict[str, Any]:
            """Gets `seen` ready while the ledger works on the close. It never ends."""
            await has_status.wait()
            await in_thread(self._folder.prepare_seen)
            return await asyncio.Future[dict[str, Any]]()

        async def give_way() -> dict[str, Any]:
            await self._successor(ticket.term)
            raise Undecided("another node leads now")

        async def time_out(sent: Sent) -> dict[str, Any]:
            """Socket buffers hide whether the rows still move, so only the leader can say."""
            await sent.closed.wait()
            read_at = time.monotonic()
            while True:
                await asyncio.sleep(min(sent.check_seconds, _ANSWER_SECONDS))
                now = await self.find_leader(0)
                # A leader reads a request until its status line, and answers as it saves the id.
                is_newly_saved = (ticket.last_id or 0) < sent.id <= (now.last_id or 0)
                is_lost = not has_status.is_set() or is_newly_saved
                if sent.name in now.reading:
                    read_at = time.monotonic()
                elif is_lost or time.monotonic() - read_at >= _ANSWER_SECONDS:
                    self._troubles[ticket.leader.name] = why = "no answer in time"
                    raise Undecided(why)

        if batch is not None:
            headers = {**headers, **self._round_trips.header()}
            self._round_trips.measure_soon(self._nodes, self._tls)
        call = self._post(
            ticket.leader, path, body, headers, is_timed=batch is None, on_status=has_status.set
        )
        try:
            beside = [time_out(batch), expect_header()] if batch else []
            return await _first(call, give_way(), *beside)
        except Undecided:
            if self._leader == ticket.leader:
                self._leader = None
            raise

    async def _successor(self, term: int) -> Ticket:
        """The next leader's ticket, for no id in particular.

        One search serves all calls of a term, since ending one costs a connection to every node.
        """
        if term not in self._searches:
            self._searches[term] = asyncio.create_task(self.find_leader(0, min_term=term + 1))
            self._searches[term].add_done_callback(lambda _: self._searches.pop(term))
        return await asyncio.shield(self._searches[term])

    async def _poll(self, node: Node, id: int, min_term: int | None) -> Ticket:
        # Each node is asked at its own pace, so that a silent one holds up no other.
        pause = self._pause if min_term is None else asyncio.sleep
        if min_term is None and self._leader not in (None, node):
            await pause(_HEAD_START_SECONDS)
        headers = JSON if min_term is None else {**JSON, "rootbook-min-term": str(min_term)}
        waits = pauses()
        while True:
            body, asked = json.dumps({"id": id}).encode(), time.monotonic()
            with suppress(Undecided, Refused):
                answer = await self._post(node, "/v1/ticket", body, headers, min_term is None)
                if (ticket := _read_ticket(node, answer, asked)).term >= (min_term or 0):
                    return ticket
            await pause(next(waits))

    async def _pause(self, seconds: float) -> None:
        """News of a new leader cuts it short."""
        if searches := [search for search in self._searches.values() if not search.done()]:
            await asyncio.wait(searches, timeout=seconds, return_when=asyncio.FIRST_COMPLETED)
        else:
            await asyncio.sleep(seconds)

    async def _post(
        self,
        node: Node,
        path: str,
        body: Body,
        headers: Mapping[str, str],
        is_awaited: bool = True,
        is_timed: bool = True,
        on_status: Callable[[], None] = lambda: None,
    ) -> dict[str, Any]:
        session, status = self._open_session(), None
        try:
            # Another process may have kept a later header since the last call.
            if (kept := self._folder.seen()) is not None:
                self._seen = later(self._seen, kept)
            if self._seen is not None:
                headers = {**headers, "rootbook-seen": self._seen.encoded.hex()}
            async with session.post(
                f"https://{node.address}{path}",
                data=body,
                headers=headers,
                timeout=session.timeout if is_timed else aiohttp.ClientTimeout(),
                allow_redirects=False,
                ssl=self._tls,
                # By name, since other members on the same host have certificates for that too.
                server_hostname=node.name,
            ) as response:
                on_status()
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
            if isinstance(error.__cause__, UnlistedKey):
                await self._ask_for_roster(node)
        if is_awaited:
            self._troubles[node.name] = why
        raise Undecided(why, status)

    def _open_session(self) -> aiohttp.ClientSession:
        if self._session is None:
            self._session = aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(resolver=Resolver()),
                timeout=aiohttp.ClientTimeout(sock_read=_ANSWER_SECONDS),
            )
        return self._session

    async def _ask_for_roster(self, node: Node) -> None:
        """A roster is signed, so any server may hand it over."""
        url = f"https://{node.address}/v1/roster?after={self._keys.edition}"
        with suppress(aiohttp.ClientError, OSError, ValueError, EOFError):
            async with self._open_session().get(
                url,
                headers=_ONCE,
                timeout=aiohttp.ClientTimeout(_FAR_TICKET_SECONDS),
                allow_redirects=False,
                ssl=self._folder.tls(),
                server_hostname=node.name,
            ) as response:
                if 0 < (length := response.content_length or 0) <= MAX_ROSTER_BYTES:
                    self._keys.learn(await response.content.readexactly(length))
                    self._nodes = self._keys.ledger_nodes()

    def _reload(self) -> None:
        """Nodes move and certificates change, perhaps while the files are half copied."""
        try:
            self._nodes, self._tls = self._keys.ledger_nodes(), self._keys.tls()
            self._key = self._folder.own_key()
        except OSError as error:
            self._troubles["the folder"] = str(error)


def _read_ticket(node: Node, answer: dict[str, Any], asked: float) -> Ticket:
    number, term, max_rows = (u64(answer.get(name)) for name in ("ticket", "term", "max_rows"))
    fenced, reading, held = answer.get("fenced_ms_ago"), answer.get("reading"), None
    if isinstance(told := answer.get("held"), dict):
        held = Held(hex_bytes(told.get("submit")), u64(told.get("rows")))
    last_id, may_be_older = answer.get("last_id"), answer.get("fence_may_be_older") is True
    return Ticket(
        node,
        number,
        term,
        max_rows,
        _optional_u64(fenced),
        may_be_older,
        _optional_u64(answer.get("fence")),
        _optional_u64(answer.get("now_ms")),
        _optional_u64(last_id),
        held,
        frozenset(map(hex_bytes, reading if isinstance(reading, list) else ())),
        asked,
        time.monotonic(),
    )


def _optional_u64(value: object) -> int | None:
    return None if value is None else u64(value)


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
