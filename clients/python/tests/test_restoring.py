"""What the exchange keeps, and has under way, when its ledger is lost."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from real_cluster import Cluster, init, rootbook

from rootbook.exchange import AsyncExchange, Changes, Exchange, Rejected, Saved, Unknown
from rootbook.exchange.folder import Folder
from rootbook.headers import SignedHeader


def test_a_submit_that_was_called_rejected_does_not_apply_after_a_restore(tmp_path: Path) -> None:
    async def story(cluster: Cluster) -> None:
        async with AsyncExchange(cluster.folder) as exchange:
            held_up = exchange.submit(Changes(), id=1, after=0)
            assert isinstance(await exchange.outcome(1), Rejected)
            for number in (1, 2, 3):
                cluster.kill(f"ledger-{number}")
            rootbook("restore", "-c", cluster.folder, tmp_path / "backup")
            cluster.revive()
            assert isinstance(await held_up, Unknown)
            assert cluster.status()["batch"] == 0
            assert isinstance(await exchange.submit(Changes(), id=1, after=0), Saved)

    with closing(Cluster(init(tmp_path, "--slice-bits", 2))) as cluster:
        cluster.revive()
        rootbook("backup", "-c", cluster.folder, tmp_path / "backup")
        asyncio.run(story(cluster))


def test_of_two_who_write_seen_at_once_the_later_header_stays(running: Cluster) -> None:
    running.revive()
    folder, last, headers = Folder(running.folder), running.status()["id"], []
    with Exchange(running.folder) as exchange:
        for id in (last + 1, last + 2):
            assert isinstance(exchange.submit(Changes(), id=id, after=id - 1), Saved)
            seen = folder.seen()
            assert seen is not None
            headers.append(seen)
    together = threading.Barrier(2)

    def keep(header: SignedHeader) -> None:
        together.wait()
        folder.keep_seen(header)

    with ThreadPoolExecutor(2) as pool:
        for _ in range(50):
            (folder.path / "seen").unlink()
            list(pool.map(keep, headers))
            assert folder.seen() == headers[1]
