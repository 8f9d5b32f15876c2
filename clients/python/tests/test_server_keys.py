"""A ledger node's key must be the roster's."""

import re
import shutil
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest
from real_cluster import Cluster, GoBetween, init, rootbook

from rootbook.exchange import Changes, Exchange, Saved, Unknown
from rootbook.exchange.folder import Folder
from rootbook.exchange.server_keys import ServerKeys


@pytest.fixture
def changed(tmp_path: Path) -> Iterator[Cluster]:
    """Its ledger node has a new key. `before` is a copy of its folder with the retired one."""
    with closing(Cluster(init(tmp_path, "--ledgers", 1))) as cluster:
        shutil.copytree(cluster.folder, tmp_path / "before")
        for step in (["add", "ledger-1"], ["use"], ["retire"]):
            cluster.revive()
            rootbook("certificates", *step, "-c", cluster.folder)
            cluster.close()
        cluster.revive()
        yield cluster


def test_a_retired_key_is_sent_nothing(changed: Cluster, tmp_path: Path) -> None:
    with closing(GoBetween(tmp_path / "before", tmp_path / "client")) as thief:
        address = Folder(thief.folder).ledger_nodes()[0].address
        (thief.folder / "exchange/addresses.toml").write_text(f'ledger-1 = "{address}"')
        shutil.copy(changed.folder / "exchange/roster.toml", thief.folder / "exchange")
        with Exchange(thief.folder) as exchange:
            outcome = exchange.submit(Changes(), id=1, after=0, timeout=2)
        assert isinstance(outcome, Unknown)
        assert not thief.calls


def test_an_old_roster_gives_way_only_to_a_later_one_that_is_signed(
    changed: Cluster, tmp_path: Path
) -> None:
    with Exchange(tmp_path / "before") as exchange:
        assert isinstance(exchange.submit(Changes(), id=1, after=0), Saved)

    old, new = (
        (folder / "exchange/roster.toml").read_bytes()
        for folder in (tmp_path / "before", changed.folder)
    )
    keys = ServerKeys(Folder(tmp_path / "before"))
    first = keys.edition
    keys.learn(new.replace(b'"ledger-1"', b'"ledger-9"'))
    assert keys.edition == first
    keys.learn(new)
    keys.learn(old)
    assert keys.edition > first


@pytest.mark.parametrize("since", ["added", "moved"])
def test_a_leader_that_an_old_roster_does_not_lead_to_is_found(tmp_path: Path, since: str) -> None:
    with closing(Cluster(init(tmp_path))) as cluster:
        cluster.revive()
        leader = next(node["name"] for node in cluster.status()["nodes"] if node["leader"])
        own = shutil.copytree(cluster.folder / "exchange", tmp_path / "own/exchange")
        old = re.sub(r"edition \d+", "edition 0", (own / "roster.toml").read_text(), count=1)
        if since == "added":
            old = re.sub(rf'\[\[members]]\nname = "{leader}"[^\[]*', "", old)
        else:
            old = re.sub(rf'(name = "{leader}"[^\[]*address = "[^:]*):\d+', r"\1:0", old)
        (own / "roster.toml").write_text(old)
        assert Folder(own.parent).ledger_nodes() != Folder(cluster.folder).ledger_nodes()
        with Exchange(own.parent) as exchange:
            assert isinstance(exchange.submit(Changes(), id=1, after=0), Saved)


def test_an_open_connection_ends_when_its_key_is_retired(changed: Cluster, tmp_path: Path) -> None:
    changed.close()
    before = tmp_path / "before"
    client = shutil.copytree(before / "exchange", tmp_path / "client/exchange")
    with closing(Cluster(before)) as thief:
        thief.revive()
        with Exchange(client.parent) as exchange:
            assert isinstance(exchange.submit(Changes(), id=1, after=0), Saved)
            shutil.copy(changed.folder / "exchange/roster.toml", client)
            assert isinstance(exchange.submit(Changes(), id=2, after=1, timeout=2), Unknown)
        assert thief.status()["id"] == 1
