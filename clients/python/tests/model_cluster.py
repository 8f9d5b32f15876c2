"""A follower that audits a model ledger through two model relays."""

import threading
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from dataclasses import replace
from pathlib import Path

from model_ledger import KEYRING, ModelLedger
from model_relay import ModelRelay, server_context, write_key

from rootbook import verify_evidence
from rootbook.evidence import Fault, encode_evidence
from rootbook.follower import Follower, Settings
from rootbook.headers import SignedHeader
from rootbook.identity import client_context
from rootbook.relay_keys import RelayKeys
from rootbook.store import Store
from rootbook.trust import Trust
from rootbook.wire import decode


def eventually(condition: Callable[[], object], seconds: float = 15) -> None:
    deadline = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < deadline, "the condition never came true"
        time.sleep(0.01)


class ModelCluster:
    def __init__(self, folder: Path, form: str) -> None:
        self.folder, self.form, self.ledger = folder, form, ModelLedger()
        context = server_context(folder)
        self.relays = [ModelRelay(self.ledger, context) for _ in range(2)]
        self.keyring = KEYRING
        self.trust: Trust | None = None
        self.processes = 1
        self.key = write_key(folder / "key.pem")

    @contextmanager
    def auditing(self, slices: range | None = None, first: int | None = None) -> Iterator[Store]:
        with closing(Store(self.folder / "data")) as store:
            tls = client_context(self.folder / "ca.pem", self.folder / "key.pem", store.folder)
            addresses = [relay.address for relay in self.relays]
            is_open = self.form == "open"
            keys = RelayKeys(self.folder / "ca.pem", store)
            settings = Settings(
                addresses,
                tls,
                keys,
                lambda: self.keyring,
                self.key,
                is_open,
                slices,
                lambda: first or 0,
                processes=self.processes,
            )
            follower = Follower(
                replace(settings, due_from=lambda: first, trust=lambda: self.trust), store
            )
            thread = threading.Thread(target=follower.run, daemon=True)
            thread.start()
            try:
                yield store
            finally:
                follower.stop()
                thread.join()

    def grow(self, batches: int) -> None:
        for _ in range(batches):
            batch = len(self.ledger.batches)
            self.ledger.publish({batch: 0, batch + 20: 1000 + batch, batch + 100: 7})

    def await_cosignature(self, batch: int) -> None:
        live = [relay for relay in self.relays if not relay.down.is_set()]
        eventually(lambda: all(batch in relay.cosignatures for relay in live))
        header = decode(SignedHeader.read, self.ledger.batches[batch].header)
        for relay in live:
            relay.cosignatures[batch].check(header)

    def await_halt(self) -> str:
        eventually(
            lambda: all(r.evidence and r.report.get("state") == "halted" for r in self.relays)
        )
        return verify_evidence(KEYRING, self.relays[0].evidence)


def a_fork_at(batch: int) -> bytes:
    sides = ModelLedger(), ModelLedger()
    for amount, side in enumerate(sides, 100):
        for _ in range(batch):
            side.publish({batch: amount})
    return encode_evidence(Fault.FORK, *(side.batches[batch].header for side in sides))
