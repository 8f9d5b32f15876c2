import os
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest
from books import Books
from model_cluster import ModelCluster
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


@pytest.fixture(params=["open", "blind"])
def cluster(request: pytest.FixtureRequest) -> Iterator[ModelCluster]:
    # In memory, or a deadline for many batches would time a busy disk's syncs.
    memory = "/dev/shm" if os.access("/dev/shm", os.W_OK) else None
    with TemporaryDirectory(dir=memory, ignore_cleanup_errors=True) as folder:
        cluster = ModelCluster(Path(folder), request.param)
        yield cluster
        for relay in cluster.relays:
            relay.close()
