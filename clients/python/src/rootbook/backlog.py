"""Signing again the older batches that a relay says it lacks (spec section 9)."""

import logging
import threading
from collections.abc import Callable, Iterator, Sequence

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from .cosignatures import cosign
from .cosigner import Cosigner
from .errors import Refused, require
from .feed import FeedError, Relay
from .headers import SignedHeader
from .store import Stretch
from .wire import decode_joined

_ASK_SECONDS = 5
_BATCHES_A_CALL = 1024

log = logging.getLogger(__name__)


class Backlog(threading.Thread):
    """Apart from the uploader, so that a long absence does not delay the newest cosignature."""

    def __init__(
        self,
        relay: Relay,
        stretches: Callable[[], Sequence[Stretch]],
        key: Ed25519PrivateKey,
        first_batch: Callable[[], int],
        stopping: threading.Event,
    ) -> None:
        super().__init__(name=f"backlog {relay.address}", daemon=True)
        self._relay, self._key, self._stopping = relay, key, stopping
        self._stretches, self._first_batch = stretches, first_batch

    def run(self) -> None:
        while not self._stopping.wait(_ASK_SECONDS):
            try:
                for stretch in reversed(self._stretches()):
                    self._fill(stretch)
            except FeedError as error:
                # The uploader logs a lost relay, and one of release 0.3.0 cannot be asked.
                log.debug("older cosignatures must wait: %s", error)
            except Refused as error:
                log.warning("cannot cosign again for %s: %s", self._relay.address, error)
            finally:
                self._relay.close()

    def _fill(self, stretch: Stretch) -> None:
        is_open, slices, since = stretch.is_open, stretch.slices, stretch.since
        own = Cosigner(self._key.public_key().public_bytes_raw(), is_open, slices)
        gaps = own.gaps(self._relay, since, stretch.last.batch)
        first = self._first_batch()
        gaps = [range(max(gap.start, first), gap.stop) for gap in gaps if gap.stop > first]
        if not gaps:
            return
        oldest = max(since, gaps[0].start)
        for run in headers_back(self._relay, stretch.last, oldest, self._stopping):
            lacking = [header for header in run if any(header.batch in gap for gap in gaps)]
            if lacking:
                signed = (cosign(self._key, header, is_open, slices, since) for header in lacking)
                self._relay.post("/v1/cosignatures", b"".join(signed))


def headers_back(
    relay: Relay, accepted: SignedHeader, oldest: int, stopping: threading.Event
) -> Iterator[list[SignedHeader]]:
    """Runs of headers, newest first. Their hashes show them to be those that were replayed."""
    later = accepted
    yield [later]
    while later.batch > oldest and not stopping.is_set():
        run = _headers(relay, max(oldest, later.batch - _BATCHES_A_CALL), later.batch)
        for header in reversed(run):
            require(header.hash == later.previous, f"it has another batch {later.batch - 1}")
            later = header
        yield run


def _headers(relay: Relay, start: int, stop: int) -> list[SignedHeader]:
    run: list[SignedHeader] = []
    while (wanted := stop - start - len(run)) > 0:
        answer = relay.get(f"/v1/headers?from={stop - wanted}&count={wanted}")
        more = decode_joined(SignedHeader.read, answer)
        require(0 < len(more) <= wanted, "it sent the wrong number of headers")
        run += more
    return run
