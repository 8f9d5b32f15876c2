from collections.abc import Iterator
from contextlib import closing

import pytest
from real_cluster import Cluster, init


@pytest.fixture(scope="session")
def running(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    folder = init(tmp_path_factory.mktemp("running"), "--max-rows", 2000)
    with closing(Cluster(folder)) as cluster:
        cluster.revive()
        yield cluster
