"""Blocking work, with no executor: Python shuts those down once the main thread has returned."""

import asyncio
import socket
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar

from aiohttp.abc import AbstractResolver, ResolveResult

T = TypeVar("T")


async def in_thread(work: Callable[[], T]) -> T:
    done: Future[T] = Future()

    def run() -> None:
        if done.set_running_or_notify_cancel():
            try:
                done.set_result(work())
            except Exception as error:
                done.set_exception(error)

    try:
        threading.Thread(target=run, name="rootbook-io", daemon=True).start()
    except RuntimeError:  # Some releases refuse new threads then too.
        run()
    return await asyncio.wrap_future(done)


class Resolver(AbstractResolver):
    async def resolve(
        self, host: str, port: int = 0, family: socket.AddressFamily = socket.AF_INET
    ) -> list[ResolveResult]:
        found = await in_thread(lambda: socket.getaddrinfo(host, port, family, socket.SOCK_STREAM))
        flags = socket.AI_NUMERICHOST | socket.AI_NUMERICSERV
        return [
            ResolveResult(
                hostname=host, host=str(address[0]), port=port, family=its, proto=proto, flags=flags
            )
            for its, _, proto, _, address in found
        ]

    async def close(self) -> None:
        pass
