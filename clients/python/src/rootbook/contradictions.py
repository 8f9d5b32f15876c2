"""Asking a relay for the evidence that it passes on (spec section 9)."""

import threading
from collections.abc import Callable
from contextlib import closing, suppress
from queue import SimpleQueue

from .feed import FeedError, Relay

_PAUSE_SECONDS = 2


class Contradictions(threading.Thread):
    """While the auditor has a `position`, it asks, and puts each answer in `found` unchecked."""

    def __init__(
        self, relay: Relay, position: Callable[[], int | None], stopping: threading.Event
    ) -> None:
        super().__init__(name=f"contradictions {relay.address}", daemon=True)
        self.found: SimpleQueue[bytes] = SimpleQueue()
        self._relay, self._position, self._stopping = relay, position, stopping

    def run(self) -> None:
        while not self._stopping.wait(_PAUSE_SECONDS):
            if self._position() is not None and self.found.empty():
                with suppress(FeedError), closing(self._relay):
                    self.found.put(self._relay.get("/v1/contradiction"))
