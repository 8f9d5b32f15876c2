"""The live auditor: joins, follows the stream, fails over, cosigns and halts (spec section 9)."""

import logging
import ssl
import threading
import time
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import closing, suppress
from dataclasses import dataclass
from functools import partial
from itertools import cycle

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from .auditor import Auditor
from .backlog import Backlog
from .contradictions import Contradictions
from .cosignatures import cosign
from .cosigner import Cosigner
from .errors import Halted, Refused, StateDamaged, require
from .feed import FeedError, Relay
from .going_back import GoingBack
from .headers import SignedHeader
from .joining import join, require_not_misled
from .keyring import Keyring
from .relay_keys import RelayKeys
from .shards import Shards
from .store import Store, Stretch
from .stream import STALL_SECONDS, Heartbeat, replay_stream
from .trust import Trust
from .uploader import RESENT_COSIGNATURES, Uploader

_GONE = 410
_RETRY_SECONDS = 0.25
_SILENT_RELAY_SECONDS = 300
_SAVE_EVIDENCE_SECONDS = 1
_ROSTER_SECONDS = 2
_ASK_NEWEST_SECONDS = 1

log = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class Settings:
    relays: Sequence[str]
    tls: Callable[[], ssl.SSLContext]
    relay_keys: RelayKeys
    keyring: Callable[[], Keyring]
    key: Ed25519PrivateKey
    is_open: bool
    slices: range | None = None
    first_batch: Callable[[], int] = lambda: 0
    """`Trust.first_batch_of` its key. It replays earlier batches, and cosigns none of them."""
    due_from: Callable[[], int | None] = lambda: None
    """`Trust.due_from` of its key."""
    trust: Callable[[], Trust | None] = lambda: None
    """With it, the auditor goes back to earlier batches that receipts come to need."""
    processes: int = 1
    """How many share the replay. With one, the auditor starts no other."""


class _Pace:
    """Refuses a stream that is long in bringing a batch that another relay had already."""

    def __init__(self) -> None:
        self._goal, self._due = 0, 0.0

    def check(self, batch: int, newest_elsewhere: int, received_at: float) -> None:
        now = time.monotonic()
        if batch >= self._goal:
            self._goal, self._due = newest_elsewhere, now + STALL_SECONDS
        else:
            require(received_at < self._due, "it has fallen behind")
            # Replay would take as long from any relay.
            self._due += now - received_at


class Follower:
    def __init__(self, settings: Settings, store: Store) -> None:
        store.claim(settings.key.public_key().public_bytes_raw())
        self.evidence = store.evidence()
        self._settings = settings
        self._store = store
        self._relays = [self._relay(address) for address in settings.relays]
        self._uploaders = [Uploader(self._relay(address)) for address in settings.relays]
        self._stopping = threading.Event()
        self._contradictions = [
            Contradictions(self._relay(address), self._position, self._stopping)
            for address in settings.relays
        ]
        self._going_back = GoingBack(
            [self._relay(address) for address in settings.relays],
            store,
            settings.key.public_key().public_bytes_raw(),
            lambda: settings.trust() if self.evidence is None else None,
            self._stopping,
        )
        self._durable = store.last_header()
        self._is_unconfirmed = store.mark_if_empty()
        self._level_at: int | None = None
        self._auditor: Auditor | None = None
        self._shards = Shards()
        self._repair_to = store.repair_limit()
        self._uncosigned: deque[SignedHeader] = deque(maxlen=RESENT_COSIGNATURES)
        self._trusted = settings.keyring()
        self._gone_at: dict[Relay, float] = {}
        self._gone_batch = 0
        self._observed: dict[Uploader, SignedHeader] = {}
        self._heads: dict[str, int] = {}
        self._last_status: tuple[str, str | None] | None = None

    def stop(self) -> None:
        self._stopping.set()

    def run(self) -> None:
        """Runs until `stop`. Once halted it only reports, so that the operator can see why."""
        evidence = self.evidence
        self._report("joining" if evidence is None else "halted")
        for uploader in self._uploaders:
            uploader.start()
        for address in self._settings.relays:
            Backlog(
                self._relay(address),
                lambda: (*self._going_back.stretches, *self._store.stretches),
                self._settings.key,
                self._settings.first_batch,
                self._stopping,
            ).start()
            threading.Thread(target=self._follow_rosters, args=[address], daemon=True).start()
            threading.Thread(target=self._ask_for_newest, args=[address], daemon=True).start()
        try:
            if evidence is None:
                self._audit_until_stopped()
            else:
                self._stay_halted("halted before this restart", evidence, is_saved=True)
        except Halted as halted:
            self._stay_halted(halted.fault, halted.evidence, is_saved=False)
        finally:
            self.stop()
            self._shards.close()
            for uploader in self._uploaders:
                uploader.stop()

    def _relay(self, address: str) -> Relay:
        return Relay(address, self._settings.tls, self._settings.relay_keys)

    def _follow_rosters(self, address: str) -> None:
        relay = self._relay(address)
        while not self._stopping.is_set():
            offered = b""
            with suppress(FeedError), closing(relay):
                offered = relay.later_roster()
            self._settings.relay_keys.learn(offered)
            self._stopping.wait(_ROSTER_SECONDS)

    def _ask_for_newest(self, address: str) -> None:
        """A relay's own head would not do, since the relay may lag."""
        relay = self._relay(address)
        while self._is_unconfirmed and self._level_at is None:
            with suppress(FeedError, ValueError), closing(relay):
                self._level_at = int(relay.get("/v1/newest"))
            if self._stopping.wait(_ASK_NEWEST_SECONDS):
                return

    def _unmark_if_level(self) -> None:
        header, level_at = self._durable, self._level_at
        if self._is_unconfirmed and header and level_at is not None and header.batch >= level_at:
            # First, since a ledger that has heard the report relies on it after a power cut.
            self._store.unmark()
            self._is_unconfirmed = False

    def _stay_halted(self, why: str, evidence: bytes, is_saved: bool) -> None:
        """Others are told whether or not the disk takes the evidence."""
        self.evidence = evidence
        failure = None if is_saved else self._save_evidence(evidence)
        for uploader in self._uploaders:
            uploader.send_evidence(evidence)
        while failure is not None:
            self._report("halted", f"{why}; the evidence is not saved yet: {failure}")
            if self._stopping.wait(_SAVE_EVIDENCE_SECONDS):
                return
            failure = self._save_evidence(evidence)
        self._report("halted", f"{why}; the evidence is in {self._store.evidence_path.name}")
        self._stopping.wait()

    def _save_evidence(self, evidence: bytes) -> OSError | None:
        try:
            self._store.save_evidence(evidence)
        except OSError as error:
            return error
        return None

    def _audit_until_stopped(self) -> None:
        for contradictions in self._contradictions:
            contradictions.start()
        self._going_back.start()
        for relay in cycle(self._relays):
            try:
                with closing(relay):
                    self._follow(relay, self._auditor or self._join(relay))
            except (FeedError, Refused) as error:
                self._report("stale" if self._auditor else "joining", f"{relay.address}: {error}")
                if isinstance(error, FeedError) and error.status == _GONE:
                    self._gone_at.setdefault(relay, time.monotonic())
                    if self._auditor and self._is_gone_for_good():
                        self._gone_batch = self._auditor.last.header.batch + 1
                        self._auditor = None
            except StateDamaged as damage:
                if self._auditor:
                    self._repair_to = self._auditor.last.header.batch
                    self._store.begin_repair(self._repair_to)
                self._auditor = None
                self._report("joining", f"repairing its own state: {damage}")
            if self._stopping.wait(_RETRY_SECONDS):
                return

    def _position(self) -> int | None:
        auditor = self._auditor
        return auditor.last.header.batch if auditor and self.evidence is None else None

    def _heed_contradictions(self, auditor: Auditor) -> None:
        for found in (*(asking.found for asking in self._contradictions), self._going_back.found):
            if not found.empty():
                auditor.heed(found.get())

    def _is_gone_for_good(self) -> bool:
        """A silent relay may have the batch, and a batch that is skipped is never audited."""
        waited = time.monotonic() - min(self._gone_at.values())
        return len(self._gone_at) == len(self._relays) or waited > _SILENT_RELAY_SECONDS

    def _join(self, relay: Relay) -> Auditor:
        settings = self._settings
        self._trusted = settings.keyring()
        self._shards.close()
        self._shards = Shards(settings.processes)
        self._auditor = auditor = join(
            relay,
            self._trusted,
            settings.is_open,
            settings.slices,
            self._store,
            self._repair_to,
            self._gone_batch,
            partial(self._owed_from, relay),
            self._shards,
        )
        log.info("joined at batch %d, to cosign from %d", auditor.last.header.batch, auditor.since)
        self._gone_at.clear()
        self._uncosigned.clear()
        self._cosign_last(auditor)
        return auditor

    def _owed_from(self, relay: Relay, slices: range, head: int) -> int | None:
        settings = self._settings
        own = Cosigner(settings.key.public_key().public_bytes_raw(), settings.is_open, slices)
        due = settings.due_from()
        if due is None:
            return None
        return own.left_off(relay, due, head) or due

    def _follow(self, relay: Relay, auditor: Auditor) -> None:
        self._take_up_trust(auditor)
        self._heed_contradictions(auditor)
        require_not_misled(relay, self._trusted, auditor.last.header)
        auditor.learn(relay.handovers())
        newest_here, caught_up_at = 0, time.monotonic()
        pace = _Pace()
        with closing(replay_stream(relay, auditor, self._may_go_on)) as stream:
            for step in stream:
                batch = auditor.last.header.batch
                if isinstance(step, Heartbeat):
                    newest_here = step.newest
                else:
                    self._cosign_last(auditor)
                    self._gone_at.clear()
                    others = (at for address, at in self._heads.items() if address != relay.address)
                    pace.check(batch, max(others, default=0), step.received_at)
                self._observe_heads(auditor)
                self._heed_contradictions(auditor)
                self._unmark_if_level()
                if not isinstance(step, Heartbeat) or batch >= max(self._heads.values(), default=0):
                    caught_up_at = time.monotonic()
                require(time.monotonic() - caught_up_at < STALL_SECONDS, "it has fallen behind")
                if batch >= max(newest_here, auditor.since) and not self._is_retracing(auditor):
                    self._report("ready")
                else:
                    self._report("stale", "catching up")

    def _may_go_on(self) -> bool:
        if self._stopping.is_set():
            return False
        require(self._settings.keyring() == self._trusted, "the trusted keys have changed")
        return True

    def _take_up_trust(self, auditor: Auditor) -> None:
        if (keyring := self._settings.keyring()) != self._trusted:
            self._trusted = keyring
            auditor.trust_only(keyring)
            self._heads.clear()
            self._observed.clear()

    def _is_retracing(self, auditor: Auditor) -> bool:
        return self._durable is not None and auditor.last.header.batch < self._durable.batch

    def _cosign_last(self, auditor: Auditor) -> None:
        header = auditor.last.header
        if self._repair_to is not None and header.batch > self._repair_to:
            self._store.end_repair()
            self._repair_to = None
        if header.batch < auditor.since:
            return
        self._uncosigned.append(header)
        # Until replay meets the durable header, this history could be a fork of the cosigned one.
        if self._is_retracing(auditor):
            return
        self._store.save(Stretch(auditor.is_open, auditor.slices, auditor.since, header))
        self._durable = header
        while self._uncosigned and self._uncosigned[0].batch < self._settings.first_batch():
            self._uncosigned.popleft()
        while self._uncosigned:
            cosignature = cosign(
                self._settings.key,
                self._uncosigned.popleft(),
                auditor.is_open,
                auditor.slices,
                auditor.since,
            )
            for uploader in self._uploaders:
                uploader.send_cosignature(cosignature)

    def _observe_heads(self, auditor: Auditor) -> None:
        """Compares the other relays' heads, to notice a fork or a stream that has stalled."""
        for address, uploader in zip(self._settings.relays, self._uploaders, strict=True):
            head = uploader.head
            if head is None or self._observed.get(uploader) is head:
                continue
            self._observed[uploader] = head
            with suppress(Refused):
                try:
                    auditor.observe(head)
                except Refused:
                    auditor.learn(uploader.handovers)
                    auditor.observe(head)
                self._heads[address] = head.batch

    def _report(self, state: str, detail: str | None = None) -> None:
        header = self._durable
        for uploader in self._uploaders:
            uploader.report = {
                "state": state,
                "batch": header and header.batch,
                "root": header and header.post_root.hex(),
                "header": header and header.encoded.hex(),
                "detail": detail,
                "is_unconfirmed": self._is_unconfirmed,
            }
        if (state, detail) != self._last_status:
            self._last_status = (state, detail)
            level = logging.ERROR if state == "halted" else logging.INFO
            place = "no batch" if header is None else f"batch {header.batch}"
            log.log(level, "%s at %s%s", state, place, f": {detail}" if detail else "")
