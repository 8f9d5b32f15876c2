"""A follower among relays that fail, lag or lack its cosignatures."""

import pytest
from model_cluster import ModelCluster, eventually
from model_ledger import SLICES, ModelLedger
from model_relay import server_context


def test_it_fails_over_and_resends_to_a_relay_that_returns(cluster: ModelCluster) -> None:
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
    cluster: ModelCluster,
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


def test_damaged_slices_are_fetched_elsewhere(cluster: ModelCluster) -> None:
    cluster.relays[0].damages_slices = True
    cluster.grow(2)
    with cluster.auditing() as store:
        cluster.await_cosignature(2)
        assert store.evidence() is None


def test_a_relay_that_sends_only_heartbeats_within_a_batch_is_left(cluster: ModelCluster) -> None:
    cluster.relays[0].stalls_within_batches = True
    cluster.grow(2)
    with cluster.auditing():
        try:
            cluster.await_cosignature(2)
        finally:
            cluster.relays[0].stalls_within_batches = False


def test_it_waits_for_a_silent_relay_before_it_skips_batches(cluster: ModelCluster) -> None:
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
    cluster: ModelCluster, monkeypatch: pytest.MonkeyPatch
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


def test_it_leaves_a_cut_off_relay_though_the_key_has_changed(cluster: ModelCluster) -> None:
    cluster.relays[0].ledger = ModelLedger()
    with cluster.auditing():
        cluster.await_cosignature(0)
        ahead = ModelLedger()
        ahead.publish({39: 5}, hand_over=True)
        ahead.publish({39: 6})
        cluster.ledger = cluster.relays[1].ledger = ahead
        cluster.await_cosignature(2)


def test_it_takes_up_a_new_authority_while_it_runs(cluster: ModelCluster) -> None:
    with cluster.auditing():
        cluster.await_cosignature(0)
        context = server_context(cluster.folder)
        for relay in cluster.relays:
            relay.context = context
        cluster.grow(1)
        cluster.await_cosignature(1)


def test_it_leaves_a_relay_that_is_slow_but_never_silent(cluster: ModelCluster) -> None:
    cluster.relays[0].seconds_a_batch = 2
    cluster.grow(20)
    with cluster.auditing():
        eventually(lambda: 20 in cluster.relays[1].cosignatures, seconds=35)
