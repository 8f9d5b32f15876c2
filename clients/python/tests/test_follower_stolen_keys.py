"""A follower whose ledger has had a key stolen or retired."""

from dataclasses import replace

import pytest
from model_cluster import ModelCluster, a_fork_at, eventually
from model_ledger import KEYRING, SLICES, ModelLedger

from rootbook.evidence import Fault, encode_evidence
from rootbook.headers import SignedHeader
from rootbook.keyring import LedgerKey
from rootbook.wire import decode


def test_it_drops_a_key_that_is_retired_while_it_runs(
    cluster: ModelCluster, caplog: pytest.LogCaptureFixture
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


def test_it_passes_over_a_relays_evidence_that_a_thief_could_sign(cluster: ModelCluster) -> None:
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
    cluster: ModelCluster, is_stolen: bool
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
    cluster: ModelCluster,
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


def steal_the_key(cluster: ModelCluster, batches: int) -> None:
    """The first key signs so many more batches, the last a handover, and the next key one."""
    cluster.grow(batches - 1)
    cluster.ledger.publish({39: 5}, hand_over=True)
    handover = decode(SignedHeader.read, cluster.ledger.handovers)
    cluster.grow(1)
    stolen = replace(KEYRING.keys[0], last_batch=handover.batch, certifies=False)
    cluster.keyring = replace(KEYRING, keys=(stolen, LedgerKey(handover.next_key)))


def test_after_a_restart_it_takes_no_piece_from_a_misled_relay(cluster: ModelCluster) -> None:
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


def test_a_thiefs_evidence_does_not_halt_a_replay_under_the_stolen_key(
    cluster: ModelCluster,
) -> None:
    steal_the_key(cluster, 1)
    first, second = cluster.relays
    first.contradiction, first.oldest_delta = a_fork_at(1), 2
    second.down.set()
    with cluster.auditing() as store:
        eventually(lambda: store.evidence() or first.contradictions_asked >= 2)
        first.oldest_delta = 1
        eventually(lambda: store.evidence() or 2 in first.cosignatures)
        assert store.evidence() is None


def test_a_thiefs_handover_beside_the_true_next_header_halts_nobody(cluster: ModelCluster) -> None:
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
