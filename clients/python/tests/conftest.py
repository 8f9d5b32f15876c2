from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest
from books import Books
from real_cluster import Cluster, GoBetween, init

from rootbook.exchange import Exchange


@pytest.fixture(scope="session")
def running(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    folder = init(tmp_path_factory.mktemp("running"), "--max-rows", 2000)
    with closing(Cluster(folder)) as cluster:
        cluster.revive()
        yield cluster


@pytest.fixture
def books(running: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Books]:
    # The go-between holds requests that the leader has yet to see, which are not meant as lost.
    monkeypatch.setattr("rootbook.exchange.attempts._FIRST_CHECK_SECONDS", 20)
    running.revive()
    with closing(GoBetween(running.folder, tmp_path)) as between, Exchange(tmp_path) as exchange:
        yield Books(running, between, exchange)
