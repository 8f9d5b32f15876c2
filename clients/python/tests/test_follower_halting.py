"""What halts a follower."""

import time

import pytest
from model_cluster import ModelCluster, a_fork_at, eventually
from model_ledger import SLICES, ModelLedger


def test_a_halt_outlasts_a_restart(cluster: ModelCluster) -> None:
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
    cluster: ModelCluster, pieces_at: int, fault: str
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


def test_a_fork_between_relays_halts_it(cluster: ModelCluster) -> None:
    cluster.grow(1)
    other = ModelLedger()
    other.publish({39: 77})
    cluster.relays[1].ledger = other
    with cluster.auditing():
        assert cluster.await_halt() == "fork"


def test_after_a_restart_a_fork_that_is_still_short_halts_it(cluster: ModelCluster) -> None:
    cluster.grow(4)
    with cluster.auditing():
        cluster.await_cosignature(4)
    del cluster.ledger.batches[1:]
    cluster.ledger.publish({39: 77})
    with cluster.auditing():
        assert cluster.await_halt() == "fork"


def test_after_a_restart_a_longer_fork_halts_it_though_its_pieces_are_out_of_reach(
    cluster: ModelCluster,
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


def test_a_full_disk_does_not_hide_a_halt(cluster: ModelCluster) -> None:
    with cluster.auditing() as store:
        cluster.await_cosignature(0)
        staged = store.evidence_path.with_suffix(".new")
        staged.symlink_to("/dev/full")
        cluster.ledger.publish({1: 0, 2: 9}, unlisted={3: 1_000_000})
        assert cluster.await_halt() == "bad slice: subtree"
        assert store.evidence() is None
        staged.unlink()
        eventually(store.evidence)


def test_it_halts_on_a_relays_evidence_only_if_it_holds_and_is_due(cluster: ModelCluster) -> None:
    first, second = cluster.relays
    first.contradiction, second.contradiction = a_fork_at(1)[:-1] + b"??", a_fork_at(2)
    with cluster.auditing():
        cluster.await_cosignature(0)
        eventually(lambda: min(first.contradictions_asked, second.contradictions_asked) >= 2)
        cluster.grow(1)
        cluster.await_cosignature(1)
        assert cluster.await_halt() == "fork"
    assert first.evidence == second.contradiction


def test_it_asks_for_evidence_while_batches_keep_coming(cluster: ModelCluster) -> None:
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
