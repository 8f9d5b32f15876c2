"""Everything that an auditor tells one relay, on a thread so that no relay can stall replay."""

import json
import logging
import threading
import time
from collections import deque
from collections.abc import Mapping

from .errors import Refused
from .feed import FeedError, Relay
from .headers import SignedHeader
from .wire import Reader

RESENT_COSIGNATURES = 100

_REPORT_SECONDS = 0.5
_FINAL_REFUSALS = (400, 413)

log = logging.getLogger(__name__)


class Uploader(threading.Thread):
    """Posts cosignatures, reports and evidence.

    `head` is the relay's newest header, and `handovers` lead to its key. Both are unchecked.
    """

    def __init__(self, relay: Relay) -> None:
        super().__init__(name=f"uploader {relay.address}", daemon=True)
        self.head: SignedHeader | None = None
        self.handovers: list[SignedHeader] = []
        self.report: Mapping[str, object] = {"state": "joining"}
        self._relay = relay
        self._wake = threading.Event()
        self._stopping = threading.Event()
        self._lock = threading.Lock()
        self._recent: deque[bytes] = deque(maxlen=RESENT_COSIGNATURES)
        self._unsent: list[bytes] = []
        self._evidence: bytes | None = None
        self._in_touch = True

    def send_cosignature(self, cosignature: bytes) -> None:
        with self._lock:
            self._recent.append(cosignature)
            if self._in_touch:
                self._unsent.append(cosignature)
        self._wake.set()

    def send_evidence(self, evidence: bytes) -> None:
        self._evidence = evidence
        self._wake.set()

    def stop(self) -> None:
        self._stopping.set()
        self._wake.set()

    def run(self) -> None:
        report_due, last_failure = 0.0, ""
        while not self._stopping.is_set():
            self._wake.clear()
            try:
                # The report goes first, so that a relay which defers the rest still shows it.
                if time.monotonic() >= report_due:
                    report_due = time.monotonic() + _REPORT_SECONDS
                    self._post("/v1/reports", json.dumps(self.report).encode(), "application/json")
                    self._fetch_head()
                self._post_evidence()
                self._post_cosignatures()
            except (FeedError, Refused) as error:
                if str(error) != last_failure:
                    log.warning("cannot post to %s: %s", self._relay.address, error)
                last_failure = str(error)
                with self._lock:
                    self._in_touch, self._unsent = False, []
                self._stopping.wait(max(0, report_due - time.monotonic()))
            else:
                last_failure = ""
                self._wake.wait(report_due - time.monotonic())
        self._relay.close()

    def _fetch_head(self) -> None:
        head = SignedHeader.read(Reader(self._relay.get("/v1/head")))
        if self.head is None or head.key_id != self.head.key_id:
            self.handovers = self._relay.handovers()
        self.head = head

    def _post_evidence(self) -> None:
        if self._evidence is not None:
            self._post("/v1/evidence", self._evidence)
            self._evidence = None

    def _post_cosignatures(self) -> None:
        with self._lock:
            due = self._unsent if self._in_touch else list(self._recent)
            self._in_touch, self._unsent = True, []
        for start in range(0, len(due), RESENT_COSIGNATURES):
            self._post("/v1/cosignatures", b"".join(due[start : start + RESENT_COSIGNATURES]))

    def _post(self, path: str, body: bytes, content_type: str = "application/octet-stream") -> None:
        try:
            self._relay.post(path, body, content_type)
        except FeedError as error:
            if error.status not in _FINAL_REFUSALS:
                raise
            log.warning("%s will never take %s", self._relay.address, error)
