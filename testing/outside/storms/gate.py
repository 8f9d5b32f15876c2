"""One S3 endpoint on loopback, in front of the store's server and the anchor's. Each part fails to order."""

import asyncio
import random
import re
import threading
from typing import Literal

Part = Literal["store", "anchor"]
Trouble = Literal["refusing", "silent", "slow", "full", "flaky"]
Stream = tuple[asyncio.StreamReader, asyncio.StreamWriter]

SLOW_SECONDS = 1.0


class Gate:
    def __init__(self, port: int, servers: dict[Part, int]) -> None:
        self.servers = servers
        self.troubles: dict[Part, Trouble] = {}
        threading.Thread(target=asyncio.run, args=(self.serve(port),), daemon=True).start()

    async def serve(self, port: int) -> None:
        server = await asyncio.start_server(self.converse, "127.0.0.1", port, backlog=4096)
        await server.serve_forever()

    async def converse(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        upstreams: dict[Part, Stream] = {}
        try:
            while True:
                writer.write(await self.answer(await read_message(reader), upstreams))
                await writer.drain()
        except (OSError, EOFError):
            writer.close()
            for _, upstream in upstreams.values():
                upstream.close()

    async def answer(self, request: bytes, upstreams: dict[Part, Stream]) -> bytes:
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
        if part not in upstreams:
            upstreams[part] = await asyncio.open_connection("127.0.0.1", self.servers[part])
        reader, writer = upstreams[part]
        writer.write(request)
        reply = await read_message(reader, has_body=method != b"HEAD")
        # MinIO hangs up after it refuses a write, without saying so.
        if method == b"PUT" and not reply.startswith(b"HTTP/1.1 200"):
            upstreams.pop(part)[1].close()
        if trouble == "flaky" and random.random() < 0.3:
            return refusal(500, "InternalError")
        return reply


async def read_message(reader: asyncio.StreamReader, has_body: bool = True) -> bytes:
    message = await reader.readuntil(b"\r\n\r\n")
    length = re.search(rb"\r\ncontent-length: *(\d+)", message, re.IGNORECASE)
    if has_body and length:
        return message + await reader.readexactly(int(length[1]))
    has_chunks = has_body and b"transfer-encoding: chunked" in message.lower()
    while has_chunks:
        size = await reader.readuntil(b"\r\n")
        message += size + await reader.readexactly(int(size, 16) + 2)
        has_chunks = int(size, 16) > 0
    return message


def refusal(status: int, code: str) -> bytes:
    body = f"<Error><Code>{code}</Code></Error>"
    return f"HTTP/1.1 {status} {code}\r\ncontent-length: {len(body)}\r\n\r\n{body}".encode()
