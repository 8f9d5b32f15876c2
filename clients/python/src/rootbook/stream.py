"""Replaying a relay's stream of batches (spec section 9)."""

import time
from collections.abc import Callable, Generator, Iterator
from contextlib import closing
from dataclasses import dataclass

from .auditor import Auditor
from .errors import require
from .feed import Relay
from .published import PublishedBatch
from .slices import form_name
from .wire import decode

STALL_SECONDS = 5
_HEARTBEAT, _PUBLISHED, _ASSETS, _SLICE = range(4)


@dataclass(frozen=True, slots=True)
class Heartbeat:
    newest: int
    """The relay's newest batch."""


@dataclass(frozen=True, slots=True)
class Accepted:
    received_at: float


def replay_stream(
    relay: Relay, auditor: Auditor, may_go_on: Callable[[], bool]
) -> Generator[Heartbeat | Accepted, None, None]:
    """Has `auditor` accept each next batch. `may_go_on` is asked before each step."""
    path = (
        f"/v1/stream/{form_name(auditor.is_open)}?from={auditor.last.header.batch + 1}"
        f"&slices={auditor.slices[0]}-{auditor.slices[-1]}"
    )
    asset_list = None
    with closing(relay.frames(path)) as frames:
        for kind, payload in frames:
            if not may_go_on():
                return
            if kind == _HEARTBEAT:
                yield Heartbeat(decode(lambda reader: reader.uint(8), payload))
                continue
            require(kind == _PUBLISHED, f"a frame of kind {kind} is out of place")
            published = decode(PublishedBatch.read, payload)
            auditor.screen(published)
            asset_list, slices = _read_delta(frames, len(auditor.slices), asset_list)
            received_at = time.monotonic()
            auditor.accept(published, asset_list, slices)
            yield Accepted(received_at)


def _read_delta(
    frames: Iterator[tuple[int, bytes]], slice_count: int, asset_list: bytes | None
) -> tuple[bytes | None, list[bytes]]:
    slices: list[bytes] = []
    sent_at = time.monotonic()
    while len(slices) < slice_count:
        kind, payload = next(frames)
        if kind == _SLICE:
            slices.append(payload)
            sent_at = time.monotonic()
        elif kind == _ASSETS and not slices:
            asset_list = payload
        else:
            require(kind == _HEARTBEAT, f"a frame of kind {kind} is out of place")
            require(time.monotonic() - sent_at < STALL_SECONDS, "it has stalled within a batch")
    return asset_list, slices
