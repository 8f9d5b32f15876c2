"""One cluster serves every file of tests. They run in order, and later ones use later ids."""

from collections.abc import Iterator

import pytest

from contract import Server
from servers import Cluster


@pytest.fixture(scope="session")
def unstarted(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    cluster = Cluster(tmp_path_factory.mktemp("api"))
    yield cluster
    cluster.stop()


@pytest.fixture
def cluster(unstarted: Cluster) -> Cluster:
    unstarted.start_all()
    return unstarted


@pytest.fixture
def leader(cluster: Cluster) -> Server:
    return cluster.member(cluster.leader_name())
