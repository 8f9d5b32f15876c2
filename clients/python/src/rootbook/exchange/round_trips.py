"""How far each ledger node is from here. Every submit says so, and the lead moves accordingly."""

import asyncio
import ssl
import time
from collections import deque
from collections.abc import Iterable

import aiohttp

from .folder import Node
from .threads import Resolver

_KEPT = 4  # A stall lengthens some, and the first includes dialling.
_BETWEEN_ROUNDS_SECONDS = 0.63
_ANSWER_SECONDS = 2


class RoundTrips:
    def __init__(self) -> None:
        self._times: dict[str, deque[float]] = {}
        self._session: aiohttp.ClientSession | None = None
        self._round: asyncio.Task[None] | None = None

    async def close(self) -> None:
        if self._round is not None:
            self._round.cancel()
            await asyncio.gather(self._round, return_exceptions=True)
        if self._session is not None:
            await self._session.close()

    def header(self) -> dict[str, str]:
        least = {name: min(times) for name, times in self._times.items() if len(times) == _KEPT}
        entries = (f"{name}={round(1e6 * seconds)}" for name, seconds in least.items())
        return {"rootbook-round-trips": ",".join(entries)} if least else {}

    def measure_soon(self, nodes: Iterable[Node], tls: ssl.SSLContext) -> None:
        async def after_a_pause() -> None:
            await asyncio.sleep(_BETWEEN_ROUNDS_SECONDS)
            await asyncio.gather(*(self._measure(node, tls) for node in nodes))

        if self._round is None or self._round.done():
            self._round = asyncio.create_task(after_a_pause())

    async def _measure(self, node: Node, tls: ssl.SSLContext) -> None:
        # A session of its own, so that no batch finds its warm connection taken.
        self._session = self._session or aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(resolver=Resolver()),
            timeout=aiohttp.ClientTimeout(total=_ANSWER_SECONDS),
            raise_for_status=True,
        )
        url = f"https://{node.address}/healthz"
        began = time.monotonic()
        try:
            async with self._session.get(
                url, allow_redirects=False, ssl=tls, server_hostname=node.name
            ) as response:
                await response.read()
        except (aiohttp.ClientError, OSError):
            self._times.pop(node.name, None)
        else:
            self._times.setdefault(node.name, deque(maxlen=_KEPT)).append(time.monotonic() - began)
