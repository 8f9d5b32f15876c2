import os
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from dataclasses import replace
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Self

import pytest
from model_ledger import KEYRING, SLICES, ModelLedger
from model_relay import ModelRelay, server_context, write_key

from rootbook import Refused, verify_evidence
from rootbook.auditor import Auditor
from rootbook.errors import StateDamaged
from rootbook.evidence import Fault, encode_evidence
from rootbook.follower import Follower, Settings
from rootbook.headers import SignedHeader
from rootbook.identity import client_context
from rootbook.keyring import LedgerKey
from rootbook.relay_keys import RelayKeys
from rootbook.store import Store
from rootbook.trust import Requirement, Trust, TrustedAuditor
from rootbook.wire import decode


def eventually(condition: Callable[[], object], seconds: float = 15) -> None:
    deadline = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < deadline, "the condition never came true"
        time.sleep(0.01)


class Cluster:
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


@pytest.fixture(params=["open", "blind"])
def cluster(request: pytest.FixtureRequest) -> Iterator[Cluster]:
    # In memory, or a deadline for many batches would time a busy disk's syncs.
    memory = "/dev/shm" if os.access("/dev/shm", os.W_OK) else None
    with TemporaryDirectory(dir=memory, ignore_cleanup_errors=True) as folder:
        cluster = Cluster(Path(folder), request.param)
        yield cluster
        for relay in cluster.relays:
            relay.close()


def test_a_new_folder_is_unconfirmed_until_it_is_level_with_the_ledger(cluster: Cluster) -> None:
    relay = cluster.relays[0]

    def is_unconfirmed_at(batch: int) -> object:
        eventually(lambda: relay.report.get("batch") == batch)
        return relay.report["is_unconfirmed"]

    cluster.grow(1)
    with cluster.auditing():
        assert is_unconfirmed_at(1) is True
    relay.newest = 3
    cluster.grow(1)
    with cluster.auditing():
        assert is_unconfirmed_at(2) is True
        cluster.grow(1)
        eventually(lambda: is_unconfirmed_at(3) is False)
    relay.newest = None
    cluster.grow(1)
    with cluster.auditing():
        assert is_unconfirmed_at(4) is False


def test_it_joins_from_pieces_of_different_batches(cluster: Cluster) -> None:
    cluster.ledger.publish({39: 5}, hand_over=True)
    cluster.grow(5)
    relay = cluster.relays[0]
    relay.piece_batches = [2, 4, 0, 3]
    with cluster.auditing() as store:
        cluster.await_cosignature(6)
        eventually(lambda: relay.report.get("state") == "ready")
        assert store.last_header() == decode(SignedHeader.read, cluster.ledger.batches[6].header)
    assert {batch: c.since for batch, c in relay.cosignatures.items()} == {4: 4, 5: 4, 6: 4}
    assert relay.report["root"] == cluster.ledger.batches[6].root.hex()


def test_it_joins_although_each_kept_connection_is_closed(cluster: Cluster) -> None:
    """A real relay does so whenever a piece takes 30 s to load."""
    for relay in cluster.relays:
        relay.closes_kept_connections = True
    cluster.grow(2)
    with cluster.auditing():
        cluster.await_cosignature(2)


def test_it_cosigns_only_its_key_range(cluster: Cluster) -> None:
    cluster.grow(2)
    with cluster.auditing(range(1, 3)):
        cluster.await_cosignature(2)
    assert cluster.relays[0].cosignatures[2].slices == range(1, 3)


def test_it_fails_over_and_resends_to_a_relay_that_returns(cluster: Cluster) -> None:
    first = cluster.relays[0]
    with cluster.auditing():
        cluster.await_cosignature(0)
        first.down.set()
        cluster.grow(3)
        cluster.await_cosignature(3)
        first.cosignatures.clear()
        first.down.clear()
        cluster.await_cosignature(3)
    assert sorted(first.cosignatures) == [0, 1, 2, 3]


def test_a_relay_gets_every_replayed_batch_that_it_lacks_even_after_a_restart(
    cluster: Cluster,
) -> None:
    first, second = cluster.relays
    second.down.set()
    cluster.grow(3)
    with cluster.auditing():
        cluster.await_cosignature(3)
    cluster.grow(4)
    first.piece_batches = second.piece_batches = [6 for _ in SLICES]
    second.down.clear()
    with cluster.auditing():
        eventually(lambda: len(second.cosignatures) >= 6)
    assert sorted(second.cosignatures) == [0, 1, 2, 3, 6, 7]
    assert all(second.cosignatures[batch] == first.cosignatures[batch] for batch in range(4))


def test_it_cosigns_nothing_before_its_first_batch_even_for_a_relay_that_asks(
    cluster: Cluster,
) -> None:
    first, second = cluster.relays
    second.down.set()
    cluster.grow(3)
    with cluster.auditing(first=2):
        cluster.await_cosignature(3)
    cluster.grow(4)
    first.piece_batches = second.piece_batches = [6 for _ in SLICES]
    second.down.clear()
    with cluster.auditing(first=2):
        eventually(lambda: 2 in second.cosignatures)
    assert min(first.cosignatures) == min(second.cosignatures) == 2


@pytest.mark.parametrize("first", [2, 0])
def test_a_late_auditor_joins_at_any_first_batch_and_once_emptied_where_it_left_off(
    cluster: Cluster, first: int
) -> None:
    for start, head in (first, 110), (111, 220):
        for balance in range(head, head + 110):
            cluster.ledger.publish({1: balance})
        for relay in cluster.relays:
            relay.piece_batches = [head for _ in SLICES]
            relay.stored_batches = list(range(head + 1))
        with cluster.auditing(first=first):
            cluster.await_cosignature(head)
            for batch in range(start, head):
                cluster.await_cosignature(batch)
        assert cluster.relays[0].cosignatures[head].since == start
        shutil.rmtree(cluster.folder / "data")


@contextmanager
def joined_at_batch_6(cluster: Cluster) -> Iterator[Callable[[int], None]]:
    """Gives a way to owe the batches from 2 on, under a demand for so many cosigners."""

    def owe(demand: int) -> None:
        key, groups = cluster.key.public_key().public_bytes_raw(), {"needed-from-batch-2"}
        listed = TrustedAuditor("own", key, cluster.form == "open", frozenset(groups), None)
        cluster.trust = Trust(KEYRING, {key: listed}, (Requirement(demand),))

    cluster.grow(7 - len(cluster.ledger.batches))
    for relay in cluster.relays:
        relay.piece_batches = [6 for _ in SLICES]
        relay.stored_batches = list(range(7))
    with cluster.auditing():
        cluster.await_cosignature(6)
        yield owe


def test_it_goes_back_to_batches_that_it_comes_to_owe_if_they_lack_receipts(
    cluster: Cluster,
) -> None:
    first, second = cluster.relays
    with joined_at_batch_6(cluster) as owe:
        first.stored_batches = second.stored_batches = []
        owe(0)
        time.sleep(1.5)
        assert first.pieces_refused == second.pieces_refused == 0
        owe(1)
        eventually(lambda: first.pieces_refused or second.pieces_refused)
        cluster.grow(1)
        cluster.await_cosignature(7)
        first.stored_batches = second.stored_batches = list(range(7))
        eventually(lambda: 2 in first.cosignatures and 2 in second.cosignatures, 60)
        cluster.await_cosignature(2)
    assert sorted(first.cosignatures) == [2, 3, 4, 5, 6, 7]
    assert (first.cosignatures[5].since, first.cosignatures[5].slices) == (2, SLICES)


def test_a_wrong_batch_that_it_goes_back_to_halts_it(cluster: Cluster) -> None:
    cluster.grow(3)
    cluster.ledger.publish({11: 0, 12: 9}, unlisted={13: 1_000_000})
    with joined_at_batch_6(cluster) as owe:
        owe(1)
        assert cluster.await_halt() == "bad slice: subtree"
    assert sorted(cluster.relays[0].cosignatures) == [6]


def test_it_does_not_sign_again_a_header_that_it_never_replayed(
    cluster: Cluster, caplog: pytest.LogCaptureFixture
) -> None:
    cluster.grow(3)
    with cluster.auditing():
        cluster.await_cosignature(3)
        forked, liar = ModelLedger(), cluster.relays[1]
        forked.publish({1: 12345})
        forked.publish({2: 12345})
        liar.ledger = forked
        liar.ledger.batches.append(cluster.ledger.batches[3])
        del liar.cosignatures[1]
        eventually(lambda: "it has another batch 2" in caplog.text)
    assert 1 not in liar.cosignatures


def test_a_header_that_release_0_3_0_stored_is_read(tmp_path: Path) -> None:
    stored = ModelLedger().batches[0].header
    (tmp_path / "last-header.bin").write_bytes(stored)
    with closing(Store(tmp_path)) as store:
        assert (store.last_header(), store.stretches) == (decode(SignedHeader.read, stored), ())


def test_damaged_slices_are_fetched_elsewhere(cluster: Cluster) -> None:
    cluster.relays[0].damages_slices = True
    cluster.grow(2)
    with cluster.auditing() as store:
        cluster.await_cosignature(2)
        assert store.evidence() is None


def test_a_relay_that_sends_only_heartbeats_within_a_batch_is_left(cluster: Cluster) -> None:
    cluster.relays[0].stalls_within_batches = True
    cluster.grow(2)
    with cluster.auditing():
        try:
            cluster.await_cosignature(2)
        finally:
            cluster.relays[0].stalls_within_batches = False


def test_a_restart_skips_no_kept_batch_even_while_the_store_is_silent(cluster: Cluster) -> None:
    cluster.grow(2)
    with cluster.auditing():
        cluster.await_cosignature(2)
    cluster.grow(5)
    first, second = cluster.relays
    for relay in cluster.relays:
        relay.piece_batches, relay.stored_batches = [1, 6, 5, 2], []
    with cluster.auditing():
        eventually(lambda: second.pieces_refused >= 2 or 7 in first.cosignatures)
        assert max(first.cosignatures) == 2
        second.stored_batches = list(range(8))
        cluster.await_cosignature(7)
    assert {batch: c.since for batch, c in first.cosignatures.items()} == dict.fromkeys(range(8), 0)


@pytest.mark.parametrize(("stored", "since"), [([0, 3, 4, 5, 6], 3), ([0], 5)])
def test_it_skips_only_the_batches_that_are_gone(
    cluster: Cluster, stored: list[int], since: int
) -> None:
    with cluster.auditing():
        cluster.await_cosignature(0)
    cluster.grow(6)
    for relay in cluster.relays:
        relay.piece_batches, relay.stored_batches = [5 for _ in SLICES], stored
        relay.oldest_delta = 4
    with cluster.auditing():
        cluster.await_cosignature(6)
    assert cluster.relays[0].cosignatures[6].since == since


def test_it_starts_again_from_pieces_when_its_batch_is_gone(cluster: Cluster) -> None:
    with cluster.auditing():
        cluster.await_cosignature(0)
        for relay in cluster.relays:
            relay.down.set()
        time.sleep(0.1)
        cluster.grow(6)
        for relay in cluster.relays:
            relay.oldest_delta, relay.piece_batches = 5, [4 for _ in SLICES]
            relay.down.clear()
        cluster.await_cosignature(6)
    assert cluster.relays[0].cosignatures[6].since == 4


def test_a_restart_during_a_repair_skips_no_batch(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    def offer_pieces(batch: int) -> None:
        for relay in cluster.relays:
            relay.piece_batches = [batch for _ in SLICES]

    def find_damage(*_: object) -> None:
        eventually(lambda: len(cluster.ledger.batches) == 3)
        offer_pieces(2)
        raise StateDamaged("a flipped bit")

    def is_waiting() -> bool:
        return "a repair needs pieces" in str(cluster.relays[0].report.get("detail"))

    with cluster.auditing(), monkeypatch.context() as patch:
        cluster.await_cosignature(0)
        patch.setattr(Auditor, "accept", find_damage)
        cluster.grow(2)
        eventually(is_waiting)
    cluster.relays[0].report = {}
    with cluster.auditing() as store:
        eventually(is_waiting)
        assert sorted(cluster.relays[0].cosignatures) == [0]
        offer_pieces(0)
        cluster.await_cosignature(2)
        assert store.repair_limit() is None


def test_processes_share_the_replay_and_one_that_dies_costs_no_batch(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    started: list[subprocess.Popen[bytes]] = []

    class Noted(subprocess.Popen[bytes]):
        def __new__(cls, *_: object, **__: object) -> Self:
            process = super().__new__(cls)
            started.append(process)
            return process

    monkeypatch.setattr(subprocess, "Popen", Noted)
    cluster.processes = 3
    with cluster.auditing():
        cluster.await_cosignature(0)
        cluster.grow(2)
        cluster.await_cosignature(2)
        os.kill(started[1].pid, signal.SIGKILL)
        cluster.grow(2)
        cluster.await_cosignature(4)
        assert cluster.relays[0].cosignatures[4].since == 0
        eventually(lambda: [process.returncode for process in started[:3]] == [-signal.SIGKILL] * 3)
        cluster.ledger.publish({1: 0, 2: 9}, unlisted={3: 1_000_000})
        assert cluster.await_halt().startswith("bad slice")
    assert sorted(cluster.relays[0].cosignatures) == [0, 1, 2, 3, 4]


def test_a_halt_outlasts_a_restart(cluster: Cluster) -> None:
    with cluster.auditing():
        cluster.await_cosignature(0)
        cluster.ledger.publish({1: 0, 2: 9}, unlisted={3: 1_000_000})
        assert cluster.await_halt() == "bad slice: subtree"
    cluster.ledger.batches.pop()
    cluster.grow(2)
    for relay in cluster.relays:
        relay.evidence, relay.report = b"", {}
    with cluster.auditing():
        assert cluster.await_halt() == "bad slice: subtree"
    assert list(cluster.relays[0].cosignatures) == [0]


@pytest.mark.parametrize(("pieces_at", "fault"), [(0, "fork"), (4, "broken link")])
def test_history_rewritten_during_a_restart_is_never_cosigned(
    cluster: Cluster, pieces_at: int, fault: str
) -> None:
    cluster.grow(2)
    with cluster.auditing():
        cluster.await_cosignature(2)
    del cluster.ledger.batches[1:]
    cluster.ledger.publish({39: 77})
    cluster.grow(4)
    for relay in cluster.relays:
        relay.cosignatures.clear()
        relay.piece_batches = [pieces_at for _ in SLICES]
    with cluster.auditing():
        assert cluster.await_halt() == fault
    assert not cluster.relays[0].cosignatures


def test_a_fork_between_relays_halts_it(cluster: Cluster) -> None:
    cluster.grow(1)
    other = ModelLedger()
    other.publish({39: 77})
    cluster.relays[1].ledger = other
    with cluster.auditing():
        assert cluster.await_halt() == "fork"


def test_a_restart_that_skips_nothing_keeps_its_since(cluster: Cluster) -> None:
    cluster.grow(3)
    with cluster.auditing():
        cluster.await_cosignature(3)
    cluster.grow(1)
    for relay in cluster.relays:
        relay.piece_batches = [1, 3, 2, 2]
    with cluster.auditing():
        cluster.await_cosignature(4)
    assert cluster.relays[0].cosignatures[4].since == 0
    cluster.grow(1)
    with cluster.auditing(range(1, 3)):
        cluster.await_cosignature(5)
    assert cluster.relays[0].cosignatures[5].since == 3


def test_after_a_restart_a_fork_that_is_still_short_halts_it(cluster: Cluster) -> None:
    cluster.grow(4)
    with cluster.auditing():
        cluster.await_cosignature(4)
    del cluster.ledger.batches[1:]
    cluster.ledger.publish({39: 77})
    with cluster.auditing():
        assert cluster.await_halt() == "fork"


def test_after_a_restart_a_longer_fork_halts_it_though_its_pieces_are_out_of_reach(
    cluster: Cluster,
) -> None:
    cluster.grow(2)
    with cluster.auditing():
        cluster.await_cosignature(2)
    del cluster.ledger.batches[1:]
    for amount in (75, 76, 77, 78):
        cluster.ledger.publish({39: amount})
    for relay in cluster.relays:
        relay.piece_batches = [4 for _ in SLICES]
        relay.stored_batches = []
    with cluster.auditing():
        assert cluster.await_halt() == "fork"


def test_a_full_disk_does_not_hide_a_halt(cluster: Cluster) -> None:
    with cluster.auditing() as store:
        cluster.await_cosignature(0)
        staged = store.evidence_path.with_suffix(".new")
        staged.symlink_to("/dev/full")
        cluster.ledger.publish({1: 0, 2: 9}, unlisted={3: 1_000_000})
        assert cluster.await_halt() == "bad slice: subtree"
        assert store.evidence() is None
        staged.unlink()
        eventually(store.evidence)


def test_it_waits_for_a_silent_relay_before_it_skips_batches(cluster: Cluster) -> None:
    short, long = cluster.relays
    long.down.set()
    short.oldest_delta = 5
    with cluster.auditing():
        cluster.await_cosignature(0)
        cluster.grow(6)
        short.piece_batches = [4 for _ in SLICES]
        refused = short.streams_refused
        eventually(lambda: short.streams_refused >= refused + 3 or 6 in short.cosignatures)
        long.down.clear()
        cluster.await_cosignature(6)
    assert short.cosignatures[6].since == 0


def test_it_does_not_wait_for_a_dead_relay_for_ever(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("rootbook.follower._SILENT_RELAY_SECONDS", 0.1)
    short, dead = cluster.relays
    dead.down.set()
    short.oldest_delta = 5
    with cluster.auditing():
        cluster.await_cosignature(0)
        cluster.grow(6)
        short.piece_batches = [4 for _ in SLICES]
        cluster.await_cosignature(6)


def test_it_leaves_a_cut_off_relay_though_the_key_has_changed(cluster: Cluster) -> None:
    cluster.relays[0].ledger = ModelLedger()
    with cluster.auditing():
        cluster.await_cosignature(0)
        ahead = ModelLedger()
        ahead.publish({39: 5}, hand_over=True)
        ahead.publish({39: 6})
        cluster.ledger = cluster.relays[1].ledger = ahead
        cluster.await_cosignature(2)


def test_it_takes_up_a_new_authority_while_it_runs(cluster: Cluster) -> None:
    with cluster.auditing():
        cluster.await_cosignature(0)
        context = server_context(cluster.folder)
        for relay in cluster.relays:
            relay.context = context
        cluster.grow(1)
        cluster.await_cosignature(1)


def test_it_drops_a_key_that_is_retired_while_it_runs(
    cluster: Cluster, caplog: pytest.LogCaptureFixture
) -> None:
    caplog.set_level("INFO")
    cluster.ledger.publish({39: 5}, hand_over=True)
    cluster.grow(1)
    with cluster.auditing():
        cluster.await_cosignature(2)
        retired = tuple(replace(key, last_batch=1) for key in KEYRING.keys)
        cluster.keyring = replace(KEYRING, keys=retired)
        cluster.grow(1)
        eventually(lambda: "header 3 is not signed by a key that is trusted" in caplog.text)
    assert 3 not in cluster.relays[0].cosignatures


def test_it_leaves_a_relay_that_is_slow_but_never_silent(cluster: Cluster) -> None:
    cluster.relays[0].seconds_a_batch = 2
    cluster.grow(20)
    with cluster.auditing():
        eventually(lambda: 20 in cluster.relays[1].cosignatures, seconds=35)


def a_fork_at(batch: int) -> bytes:
    sides = ModelLedger(), ModelLedger()
    for amount, side in enumerate(sides, 100):
        for _ in range(batch):
            side.publish({batch: amount})
    return encode_evidence(Fault.FORK, *(side.batches[batch].header for side in sides))


def test_it_halts_on_a_relays_evidence_only_if_it_holds_and_is_due(cluster: Cluster) -> None:
    first, second = cluster.relays
    first.contradiction, second.contradiction = a_fork_at(1)[:-1] + b"??", a_fork_at(2)
    with cluster.auditing():
        cluster.await_cosignature(0)
        eventually(lambda: min(first.contradictions_asked, second.contradictions_asked) >= 2)
        cluster.grow(1)
        cluster.await_cosignature(1)
        assert cluster.await_halt() == "fork"
    assert first.evidence == second.contradiction


def test_it_passes_over_a_relays_evidence_that_a_thief_could_sign(cluster: Cluster) -> None:
    cluster.ledger.publish({39: 5}, hand_over=True)
    cluster.grow(1)
    stolen = replace(KEYRING.keys[0], last_batch=1, certifies=False)
    successor = LedgerKey(decode(SignedHeader.read, cluster.ledger.handovers).next_key)
    cluster.keyring = replace(KEYRING, keys=(stolen, successor))
    relay = cluster.relays[0]
    with cluster.auditing():
        cluster.await_cosignature(2)
        relay.contradiction, asked = a_fork_at(1), relay.contradictions_asked
        eventually(lambda: relay.contradictions_asked >= asked + 2)
        cluster.grow(1)
        cluster.await_cosignature(3)


@pytest.mark.parametrize("is_stolen", [True, False])
def test_a_second_header_under_a_retired_key_halts_it_unless_the_key_was_stolen(
    cluster: Cluster, is_stolen: bool
) -> None:
    cluster.ledger.publish({39: 5}, hand_over=True)
    cluster.grow(1)
    retired = replace(KEYRING.keys[0], last_batch=1, certifies=not is_stolen)
    successor = LedgerKey(decode(SignedHeader.read, cluster.ledger.handovers).next_key)
    cluster.keyring = replace(KEYRING, keys=(retired, successor))
    with cluster.auditing():
        cluster.await_cosignature(2)
    misled, sound = cluster.relays
    misled.ledger = ModelLedger()
    misled.ledger.publish({39: 77})
    cluster.grow(1)
    with cluster.auditing() as store:
        eventually(lambda: store.evidence() or 3 in sound.cosignatures)
        assert (store.evidence() is None) == is_stolen


def test_it_takes_no_batch_from_a_relay_whose_newest_is_under_a_stolen_key(
    cluster: Cluster,
) -> None:
    cluster.ledger.publish({39: 5}, hand_over=True)
    cluster.grow(1)
    stolen = replace(KEYRING.keys[0], last_batch=1, certifies=False)
    successor = LedgerKey(decode(SignedHeader.read, cluster.ledger.handovers).next_key)
    cluster.keyring = replace(KEYRING, keys=(stolen, successor))
    misled, sound = cluster.relays
    misled.ledger = ModelLedger()
    misled.ledger.publish({39: 77})
    with cluster.auditing() as store:
        eventually(lambda: store.evidence() or 2 in sound.cosignatures)
        assert store.evidence() is None


def steal_the_key(cluster: Cluster, batches: int) -> None:
    """The first key signs so many more batches, the last a handover, and the next key one."""
    cluster.grow(batches - 1)
    cluster.ledger.publish({39: 5}, hand_over=True)
    handover = decode(SignedHeader.read, cluster.ledger.handovers)
    cluster.grow(1)
    stolen = replace(KEYRING.keys[0], last_batch=handover.batch, certifies=False)
    cluster.keyring = replace(KEYRING, keys=(stolen, LedgerKey(handover.next_key)))


def test_after_a_restart_it_takes_no_piece_from_a_misled_relay(cluster: Cluster) -> None:
    steal_the_key(cluster, 3)
    misled, sound = cluster.relays
    misled.piece_batches = sound.piece_batches = [4 for _ in SLICES]
    with cluster.auditing():
        cluster.await_cosignature(4)
    misled.ledger = ModelLedger()
    misled.ledger.publish({39: 77})
    misled.piece_batches = [1 for _ in SLICES]
    cluster.grow(1)
    with cluster.auditing() as store:
        eventually(lambda: store.evidence() or 5 in sound.cosignatures)
        assert store.evidence() is None


def test_a_thiefs_evidence_does_not_halt_a_replay_under_the_stolen_key(cluster: Cluster) -> None:
    steal_the_key(cluster, 1)
    first, second = cluster.relays
    first.contradiction, first.oldest_delta = a_fork_at(1), 2
    second.down.set()
    with cluster.auditing() as store:
        eventually(lambda: store.evidence() or first.contradictions_asked >= 2)
        first.oldest_delta = 1
        eventually(lambda: store.evidence() or 2 in first.cosignatures)
        assert store.evidence() is None


def test_a_folder_that_another_key_has_audited_in_is_refused(cluster: Cluster) -> None:
    with cluster.auditing():
        cluster.await_cosignature(0)
    # Earlier releases name no owner.
    (cluster.folder / "data/owner").unlink(missing_ok=True)
    cluster.grow(1)
    with cluster.auditing():
        cluster.await_cosignature(1)
    cluster.key = write_key(cluster.folder / "key.pem")
    with pytest.raises(Refused, match="another key"), cluster.auditing():
        pass


def test_a_data_folder_serves_one_auditor(tmp_path: Path) -> None:
    with closing(Store(tmp_path)), pytest.raises(Refused, match="another auditor"):
        Store(tmp_path)


def test_it_asks_for_evidence_while_batches_keep_coming(cluster: Cluster) -> None:
    relay = cluster.relays[0]
    with cluster.auditing():
        cluster.await_cosignature(0)
        relay.contradiction = a_fork_at(1)
        for _ in range(60):
            cluster.grow(1)
            time.sleep(0.5)
            if relay.evidence:
                break
        assert relay.evidence == relay.contradiction


def test_a_thiefs_handover_beside_the_true_next_header_halts_nobody(cluster: Cluster) -> None:
    steal_the_key(cluster, 1)
    thief = ModelLedger()
    thief.publish({39: 77}, hand_over=True)
    pair = thief.batches[1].header, cluster.ledger.batches[2].header
    relay = cluster.relays[0]
    with cluster.auditing():
        cluster.await_cosignature(2)
        relay.contradiction = encode_evidence(Fault.BROKEN_LINK, *pair)
        asked = relay.contradictions_asked
        eventually(lambda: relay.evidence or relay.contradictions_asked >= asked + 3)
        assert not relay.evidence
