"""Where a follower starts, and which batches it owes."""

import shutil
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

import pytest
from model_cluster import ModelCluster, eventually
from model_ledger import KEYRING, SLICES

from rootbook.headers import SignedHeader
from rootbook.trust import Requirement, Trust, TrustedAuditor
from rootbook.wire import decode


def test_a_new_folder_is_unconfirmed_until_it_is_level_with_the_ledger(
    cluster: ModelCluster,
) -> None:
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


def test_it_joins_from_pieces_of_different_batches(cluster: ModelCluster) -> None:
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


def test_it_joins_although_each_kept_connection_is_closed(cluster: ModelCluster) -> None:
    """A real relay does so whenever a piece takes 30 s to load."""
    for relay in cluster.relays:
        relay.closes_kept_connections = True
    cluster.grow(2)
    with cluster.auditing():
        cluster.await_cosignature(2)


def test_it_cosigns_only_its_key_range(cluster: ModelCluster) -> None:
    cluster.grow(2)
    with cluster.auditing(range(1, 3)):
        cluster.await_cosignature(2)
    assert cluster.relays[0].cosignatures[2].slices == range(1, 3)


def test_it_cosigns_nothing_before_its_first_batch_even_for_a_relay_that_asks(
    cluster: ModelCluster,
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
    cluster: ModelCluster, first: int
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
def joined_at_batch_6(cluster: ModelCluster) -> Iterator[Callable[[int], None]]:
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
    cluster: ModelCluster,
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


def test_a_wrong_batch_that_it_goes_back_to_halts_it(cluster: ModelCluster) -> None:
    cluster.grow(3)
    cluster.ledger.publish({11: 0, 12: 9}, unlisted={13: 1_000_000})
    with joined_at_batch_6(cluster) as owe:
        owe(1)
        assert cluster.await_halt() == "bad slice: subtree"
    assert sorted(cluster.relays[0].cosignatures) == [6]
