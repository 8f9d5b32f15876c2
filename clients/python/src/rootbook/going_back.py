"""Replaying batches from before the auditor joined, if it comes to owe them and they lack receipts.

That follows the revocation of a stolen key. New batches must not wait, so a second tree replays the
old ones, a part of the slices at a time. It signs nothing: it only adds a stretch for the backlog.
"""

import logging
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from contextlib import closing
from itertools import cycle, pairwise
from queue import SimpleQueue

from .backlog import headers_back
from .cosigner import Cosigner
from .errors import Halted, Refused, StateDamaged, require
from .feed import FeedError, Relay
from .headers import SignedHeader
from .joining import join
from .shards import Shards
from .store import Store, Stretch
from .stream import Heartbeat, replay_stream
from .trust import Requirement, Trust

_LOOK_SECONDS = 1
_ASK_SECONDS = 120
_MOST_PARTS = 8

log = logging.getLogger(__name__)


class GoingBack(threading.Thread):
    """It keeps nothing on disk. After a restart it replays whatever still lacks receipts."""

    def __init__(
        self,
        relays: Sequence[Relay],
        store: Store,
        key: bytes,
        trust: Callable[[], Trust | None],
        stopping: threading.Event,
    ) -> None:
        super().__init__(name="going back", daemon=True)
        self.stretches: tuple[Stretch, ...] = ()
        self.found: SimpleQueue[bytes] = SimpleQueue()
        """Evidence, for the first tree to halt on."""
        self._relays, self._store, self._key = relays, store, key
        self._trust, self._stopping = trust, stopping

    def run(self) -> None:
        asked_under, ask_at, pause = None, 0.0, _LOOK_SECONDS
        relays = cycle(self._relays)
        while not self._stopping.wait(_LOOK_SECONDS):
            trust = self._trust()
            if trust is None or not self._store.stretches:
                continue
            if trust != asked_under:
                asked_under, pause = trust, _LOOK_SECONDS
            elif time.monotonic() < ask_at:
                continue
            relay = next(relays)
            try:
                with closing(relay):
                    while run := self._owed(relay, trust):
                        self._go_back(relay, trust, run)
            except Halted as halted:
                self.found.put(halted.evidence)
            except (FeedError, Refused, StateDamaged) as error:
                log.warning("cannot replay the earlier batches from %s: %s", relay.address, error)
            ask_at, pause = time.monotonic() + pause, min(2 * pause, _ASK_SECONDS)

    def _owed(self, relay: Relay, trust: Trust) -> range | None:
        """The newest run of batches that it has not replayed, and whose ends lack receipts."""
        newest, listed = self._store.stretches[-1], trust.auditors.get(self._key)
        # With no such group it was enrolled by an earlier release, or began at its first batch.
        if listed is None or not listed.has_needed_from or newest.since <= listed.due_from:
            return None
        own = Cosigner(self._key, newest.is_open, newest.slices)
        owed = range(listed.due_from, newest.since)
        own_gaps = _all_gaps(own, relay, owed)
        if not own_gaps:
            return None
        replayed = [
            range(stretch.since, stretch.last.batch + 1)
            for stretch in (*self._store.stretches, *self.stretches)
        ]
        # One that is split into parts counts for nothing here, which at worst costs a replay.
        every_slice = range(newest.last.slice_count)
        gaps = {
            key: _all_gaps(Cosigner(key, other.is_open, every_slice), relay, owed)
            for key, other in trust.auditors.items()
        }

        def is_met(requirement: Requirement, batch: int) -> bool:
            held = (key for key in gaps if not _is_in(batch, gaps[key]))
            names = {
                other.name
                for other in (trust.auditor_at(key, batch) for key in held)
                if other and requirement.admits(other) and other.is_open >= requirement.open_only
            }
            return len(names) >= requirement.at_least

        spans = [owed, *own_gaps, *replayed, *(gap for runs in gaps.values() for gap in runs)]
        edges = {edge for span in spans for edge in (span.start, span.stop)}
        for other in trust.auditors.values():
            edges |= {other.first_batch, 0 if other.last_batch is None else other.last_batch + 1}
        run: range | None = None
        for stop, start in pairwise(sorted(edges, reverse=True)):
            if start not in owed or not _is_in(start, own_gaps) or _is_in(start, replayed):
                if run:
                    break
            elif not all(is_met(requirement, start) for requirement in trust.requirements):
                run = range(start, run.stop if run else stop)
        return run

    def _go_back(self, relay: Relay, trust: Trust, run: range) -> None:
        log.info("it goes back to batches %d to %d, which receipts need", run[0], run[-1])
        newest = self._store.stretches[-1]
        [[goal, *_]] = deque(headers_back(relay, newest.last, run[-1], self._stopping), maxlen=1)
        require(goal.batch == run[-1], "it is stopping")
        size = -(-len(newest.slices) // _MOST_PARTS)
        parts = (newest.slices[at : at + size] for at in range(0, len(newest.slices), size))
        since = max(
            self._replay(relay, trust, newest.is_open, part, run[0], goal) for part in parts
        )
        self.stretches += (Stretch(newest.is_open, newest.slices, since, goal),)
        log.info("it has replayed batches %d to %d", since, goal.batch)

    def _replay(
        self, relay: Relay, trust: Trust, is_open: bool, part: range, first: int, goal: SignedHeader
    ) -> int:
        """Gives the batch where replay began. `goal` is what the accepted headers descend from."""
        auditor = join(
            relay, trust.keyring, is_open, part, None, None, 0, lambda *_: first, Shards()
        )
        require(auditor.since <= goal.batch, "it no longer keeps them")
        with closing(replay_stream(relay, auditor, self._may_go_on)) as stream:
            while auditor.last.header.batch < goal.batch and (step := next(stream, None)):
                if isinstance(step, Heartbeat):
                    require(step.newest >= goal.batch, "it has fallen behind")
        auditor.observe(goal)
        require(
            auditor.last.header.hash == goal.hash, "replay has not reached the accepted history"
        )
        return auditor.since

    def _may_go_on(self) -> bool:
        return not self._stopping.is_set()


def _is_in(batch: int, runs: Iterable[range]) -> bool:
    return any(batch in run for run in runs)


def _all_gaps(cosigner: Cosigner, relay: Relay, batches: range) -> list[range]:
    """One answer has only the newest."""
    gaps: list[range] = []
    stop = batches.stop
    while batches.start < stop:
        older = cosigner.gaps(relay, batches.start, stop - 1)
        if not older or older[0].start >= stop:
            break
        gaps, stop = older + gaps, older[0].start
    return gaps
