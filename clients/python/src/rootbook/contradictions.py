"""Asking a relay for the evidence on which it has halted (spec section 9)."""

import threading
from collections.abc import Callable
from contextlib import closing, suppress
from queue import SimpleQueue

from .feed import FeedError, Relay

_IDLE_SECONDS = 2


class Contradictions(threading.Thread):
    """A halted relay cannot always pass on the faulty batch, and then looks like an idle ledger.

    It asks whenever `position` has stood still, and puts the answer in `found` unchecked.
    """

    def __init__(
        self, relay: Relay, position: Callable[[], int | None], stopping: threading.Event
    ) -> None:
        super().__init__(name=f"contradictions {relay.address}", daemon=True)
        self.found: SimpleQueue[bytes] = SimpleQueue()
        self._relay, self._position, self._stopping = relay, position, stopping

    def run(self) -> None:
        while True:
            batch = self._position()
            if self._stopping.wait(_IDLE_SECONDS):
                return
            if batch is not None and batch == self._position() and self.found.empty():
                with suppress(FeedError), closing(self._relay):
                    self.found.put(self._relay.get("/v1/contradiction"))
