"""A proxy between nginx and the S3 servers, in which the store and the anchor fail to order."""

import asyncio
import random
import re
import threading
from contextlib import closing, suppress
from pathlib import Path
from typing import Literal

Part = Literal["store", "anchor"]
Trouble = Literal["refusing", "silent", "slow", "full", "flaky"]

SLOW_SECONDS = 1.0


class Gate:
    def __init__(self, folder: Path, port: int, servers: dict[Part, int]) -> None:
        self.folder = folder
        self.servers = servers
        self.troubles: dict[Part, Trouble] = {}
        # asyncio itself holds a task only weakly.
        self.tasks: set[object] = set()
        threading.Thread(target=asyncio.run, args=(self.serve(port),), daemon=True).start()

    def begin(self, part: Part, trouble: Trouble) -> None:
        self.troubles[part] = trouble
        (self.folder / f"{part}.trouble").touch()

    def end(self, part: Part) -> None:
        (self.folder / f"{part}.trouble").unlink()
        del self.troubles[part]

    async def serve(self, port: int) -> None:
        server = await asyncio.start_server(self.take, "127.0.0.1", port, backlog=4096)
        await server.serve_forever()

    async def take(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.tasks.add(asyncio.current_task())
        with closing(writer), suppress(OSError, EOFError):
            writer.write(await self.answer(await read_request(reader)))
        self.tasks.remove(asyncio.current_task())

    async def answer(self, request: bytes) -> bytes:
        method, path, _ = request.split(b" ", 2)
        part: Part = "anchor" if b"anchor" in path else "store"
        # What was held up lands late, though its sender has long given up.
        while self.troubles.get(part) == "silent":
            await asyncio.sleep(0.1)
        trouble = self.troubles.get(part)
        if trouble == "refusing":
            return refusal(503, "ServiceUnavailable")
        if trouble == "full" and method == b"PUT":
            return refusal(507, "XMinioStorageFull")
        if trouble == "slow":
            await asyncio.sleep(SLOW_SECONDS)
        reader, writer = await asyncio.open_connection("127.0.0.1", self.servers[part])
        with closing(writer):
            writer.write(request.replace(b"\r\n", b"\r\nconnection: close\r\n", 1))
            reply = await reader.read()
        if trouble == "flaky" and random.random() < 0.3:
            return refusal(500, "InternalError")
        return reply


async def read_request(reader: asyncio.StreamReader) -> bytes:
    head = await reader.readuntil(b"\r\n\r\n")
    length = re.search(rb"\r\ncontent-length: *(\d+)", head, re.IGNORECASE)
    return head + await reader.readexactly(int(length[1]) if length else 0)


def refusal(status: int, code: str) -> bytes:
    body = f"<Error><Code>{code}</Code></Error>"
    return f"HTTP/1.1 {status} {code}\r\ncontent-length: {len(body)}\r\n\r\n{body}".encode()
