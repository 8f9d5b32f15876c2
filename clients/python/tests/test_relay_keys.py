"""An auditor reads only from relays whose key the latest signed roster lists."""

import re
import shutil
import subprocess
import sys
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path

from model_cluster import eventually
from real_cluster import Cluster, init, rootbook

from rootbook.exchange.folder import Folder
from rootbook.relay_keys import RelayKeys
from rootbook.store import Store

UNLISTED = "the roster does not list its key"


@contextmanager
def auditing(folder: Path, relay: str) -> Iterator[Callable[[], str]]:
    """Gives a reader of its log."""
    command = [sys.executable, "-m", "rootbook", "audit", "--form", "blind", "--data", "data"]
    command += ["--relay", relay, "--ca", "ca.pem", "--trust", "trust.json", "--key", "key.pem"]
    with (folder / "log").open("wb") as log:
        process = subprocess.Popen(command, cwd=folder, stderr=log)
    try:
        yield (folder / "log").read_text
    finally:
        process.kill()
        process.wait()


def change_key(folder: Path) -> None:
    for step in (["add", "ledger-1"], ["use"], ["retire"]):
        rootbook("certificates", *step, "-c", folder)


def test_it_follows_a_change_of_key_unaided_and_then_shuns_the_old_one(tmp_path: Path) -> None:
    folder = init(tmp_path, "--ledgers", 1)
    before = shutil.copytree(folder, tmp_path / "before")
    own = shutil.copytree(folder / "auditor-1", tmp_path / "auditor")
    shutil.rmtree(own / "data", ignore_errors=True)
    address, kept = Folder(folder).ledger_nodes()[0].address, own / "data/last-roster.toml"
    with closing(Cluster(folder)) as cluster:
        change_key(folder)
        cluster.revive()
        with auditing(own, address) as log:
            eventually(lambda: "ready" in log(), 60)
    with closing(Cluster(before)) as thief:
        thief.revive()
        with auditing(own, address) as log:
            eventually(lambda: UNLISTED in log() or "ready" in log(), 60)
            assert "ready" not in log()
    assert kept.read_text() == (folder / "exchange/roster.toml").read_text()


def test_an_open_stream_ends_when_its_key_is_retired(tmp_path: Path) -> None:
    folder = init(tmp_path, "--ledgers", 1)
    before = shutil.copytree(folder, tmp_path / "before")
    own = shutil.copytree(folder / "auditor-1", tmp_path / "auditor")
    shutil.rmtree(own / "data", ignore_errors=True)
    change_key(folder)
    with closing(Cluster(before)) as thief:
        thief.revive()
        with auditing(own, Folder(folder).ledger_nodes()[0].address) as log:
            eventually(lambda: "ready" in log(), 60)
            shutil.copy(folder / "exchange/roster.toml", own)
            eventually(lambda: bool(re.search(f"stale.*{UNLISTED}", log())), 60)


def test_only_a_later_roster_of_an_authority_in_force_counts(tmp_path: Path) -> None:
    folder = init(tmp_path, "--ledgers", 1)
    old = (folder / "exchange/roster.toml").read_bytes()
    change_key(folder)
    new = (folder / "exchange/roster.toml").read_bytes()
    authority = Path(shutil.copy(folder / "exchange/ca.pem", tmp_path))
    with closing(Store(tmp_path / "data")) as store:
        keys = RelayKeys(authority, store)
        keys.learn(new.replace(b'"ledger-1"', b'"ledger-9"'))
        assert keys.edition == 0
        keys.learn(new)
        keys.learn(old)
        assert store.roster() == new

        for step in (["add", "--authority"], ["use"], ["retire"]):
            rootbook("certificates", *step, "-c", folder)
        shutil.copy(folder / "exchange/ca.pem", authority)
        keys.learn(b"")
        assert keys.edition == 0
