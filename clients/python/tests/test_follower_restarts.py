"""What a follower's folder keeps through a restart."""

import os
import signal
import subprocess
import time
from contextlib import closing
from pathlib import Path
from typing import Self

import pytest
from model_cluster import ModelCluster, eventually
from model_ledger import SLICES, ModelLedger
from model_relay import write_key

from rootbook import Refused
from rootbook.auditor import Auditor
from rootbook.errors import StateDamaged
from rootbook.headers import SignedHeader
from rootbook.store import Store
from rootbook.wire import decode


def test_it_does_not_sign_again_a_header_that_it_never_replayed(
    cluster: ModelCluster, caplog: pytest.LogCaptureFixture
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


def test_a_restart_skips_no_kept_batch_even_while_the_store_is_silent(
    cluster: ModelCluster,
) -> None:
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
    cluster: ModelCluster, stored: list[int], since: int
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


def test_it_starts_again_from_pieces_when_its_batch_is_gone(cluster: ModelCluster) -> None:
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
    cluster: ModelCluster, monkeypatch: pytest.MonkeyPatch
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
    cluster: ModelCluster, monkeypatch: pytest.MonkeyPatch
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


def test_a_restart_that_skips_nothing_keeps_its_since(cluster: ModelCluster) -> None:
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


def test_a_folder_that_another_key_has_audited_in_is_refused(cluster: ModelCluster) -> None:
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
