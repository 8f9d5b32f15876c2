#!/usr/bin/env python3
"""Upgrades a cluster of an earlier release by the documented steps, and checks that nothing is lost.

    scripts/upgrade_drill.py OLD NEW [--apart]

OLD and NEW are built `rootbook` commands. The old auditors are never restarted, and the old `submit` goes on
throughout. Afterwards the keys are changed, and every ledger node is lost and restored. Each balance is held against
books that this script keeps itself. To build a release, check out its commit and run `cargo build --release`.
"""

import argparse
import json
import os
import random
import shutil
import subprocess
import tempfile
import time
import urllib.request
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from threading import Event
from typing import Any

ASSETS = "BTC", "ETH", "USDT", "SOL"
WATCHED = "user-0", "BTC"
BUCKET = "s3://books/main"
# More than the 100 roots that a proof server holds, so that early batches have to come from the store.
BATCHES_EACH_SIDE = 150
Books = Counter[tuple[str, str]]


class Failed(Exception):
    pass


def need(holds: object, what: str) -> None:
    if not holds:
        raise Failed(what)


def wait(holds: Callable[[], object], what: str, seconds: float = 120) -> None:
    end = time.monotonic() + seconds
    while not holds():
        need(time.monotonic() < end, f"after {seconds} s, still not: {what}")
        time.sleep(0.3)


def say(text: str) -> None:
    print(time.strftime("%T"), text, flush=True)


def run(*words: object, text: str = "") -> subprocess.CompletedProcess[str]:
    return subprocess.run(list(map(str, words)), input=text, capture_output=True, text=True, timeout=700, check=False)


def must(*words: object, text: str = "") -> str:
    done = run(*words, text=text)
    need(done.returncode == 0, f"{' '.join(map(str, words))}: exit {done.returncode}\n{done.stdout}{done.stderr}")
    return done.stdout


def as_csv(column: str, books: Books) -> str:
    return f"account,asset,{column}\n" + "".join(f"{who},{asset},{n}\n" for (who, asset), n in books.items() if n)


class Exchange:
    """Batch N has id N, and adds N to the watched entry."""

    def __init__(self, folder: Path, accounts: int) -> None:
        self.folder, self.last, self.random = folder, 0, random.Random(1)
        self.books: Books = Counter({(f"user-{n}", asset): 10**6 + n for n in range(accounts) for asset in ASSETS})
        self.entries = [entry for entry in self.books if entry != WATCHED]
        self.watched = [self.books[WATCHED]]

    def submit(self, program: Path) -> None:
        number = self.last + 1
        changes: Books = Counter({entry: self.random.randint(-500, 500) for entry in self.random.sample(self.entries, 1000)})
        emptied = self.entries.pop(self.random.randrange(len(self.entries)))
        changes[emptied], changes[f"new-{number}", "ETH"], changes[WATCHED] = -self.books[emptied], 7, number
        words = program, "submit", "-c", self.folder, "-", "--id", number, "--after", self.last

        def is_saved() -> bool:
            done = run(*words, text=as_csv("change", changes))
            need(done.returncode in (0, 2), f"id {number}: {done.stdout}{done.stderr}")
            return done.returncode == 0

        wait(is_saved, f"id {number} is saved", 300)
        self.books.update(changes)
        self.watched.append(self.books[WATCHED])
        self.last = number

    @contextmanager
    def trading(self, program: Path) -> Iterator[None]:
        over = Event()

        def trade() -> None:
            while not over.wait(0.5):
                self.submit(program)

        with ThreadPoolExecutor() as pool:
            trader = pool.submit(trade)
            try:
                yield
            finally:
                over.set()
            trader.result()


class Drill:
    def __init__(self, home: Path, options: argparse.Namespace) -> None:
        self.home, self.old, self.new = home, options.old.resolve(), options.new.resolve()
        self.port: int = options.port
        self.c = home / "c"
        self.machines = home / "machines" if options.apart else self.c
        self.store_flags = ["--store", BUCKET] if options.apart else []
        self.had_store = "--store" in must(self.old, "init", "--help")
        self.exchange = Exchange(self.c, options.accounts)
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.receipts: list[Path] = []

    def spawn(self, name: str, *words: object) -> None:
        with (self.home / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(list(map(str, words)), stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def start(self, program: Path, *names: str) -> None:
        for name in names:
            self.spawn(name, program, "node", self.machines / name)

    def stop(self, *names: str) -> None:
        for name in names:
            self.processes[name].terminate()
        for name in names:
            self.processes.pop(name).wait()

    def names(self, *roles: str) -> list[str]:
        return [folder.name for role in roles for folder in sorted(self.c.glob(f"{role}-[0-9]*"))]

    @property
    def servers(self) -> list[str]:
        return self.names("relay", "prover", "ledger")

    def status(self, program: Path) -> Any:
        return json.loads(run(program, "status", "-c", self.c, "--json").stdout or "{}")

    def wait_until_level(self, program: Path) -> None:
        def is_level() -> bool:
            nodes = self.status(program).get("nodes", [])
            places = {(node["state"], node["batch"]) for node in nodes}
            return places == {("ready", self.exchange.last)} and len({node["root"] for node in nodes}) == 1

        wait(is_level, f"every node is ready at batch {self.exchange.last}, with one root")

    def start_minio(self) -> None:
        address = f"127.0.0.1:{self.port + 49}"
        key, secret = "madeupkey", "madeupsecret1234"
        os.environ.update(AWS_ACCESS_KEY_ID=key, AWS_SECRET_ACCESS_KEY=secret, AWS_REGION="us-east-1", AWS_ALLOW_HTTP="true")
        os.environ.update(AWS_ENDPOINT=f"http://{address}", MINIO_ROOT_USER=key, MINIO_ROOT_PASSWORD=secret)
        os.environ.update(MINIO_UPDATE="off", MINIO_BROWSER="off", MINIO_CALLHOME_ENABLE="off", MINIO_FS_OSYNC="on")
        (self.home / "minio/books").mkdir(parents=True)
        server = must(Path(__file__).with_name("s3-server")).strip()
        self.spawn("minio", server, "server", "--address", address, "--certs-dir", self.home / "certs", self.home / "minio")

        def answers() -> bool:
            with suppress(OSError):
                urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{address}/minio/health/cluster", timeout=2)
                return True
            return False

        wait(answers, "MinIO answers")

    def prove(self, program: Path, batch: int) -> Path:
        """The receipt of the watched entry, whose balance must be that of the books."""
        words = program, "prove", "-c", self.c, *WATCHED, "--batch", batch
        with suppress(Failed):
            wait(lambda: run(*words).returncode == 0, "a receipt", 30)
        receipt = self.home / f"receipt-{len(self.receipts)}.json"
        receipt.write_text(must(*words))
        self.receipts.append(receipt)
        said = json.loads(must(program, "verify", receipt, "--trust", self.c / "trust.json", "--json"))
        need((said["batch"], said["balance"]) == (batch, str(self.exchange.watched[batch])), f"batch {batch} proves {said}")
        return receipt

    def live_on_the_old_release(self) -> None:
        if self.store_flags:
            self.start_minio()
        shape = "--relays", 2, "--provers", 2, "--auditors", 3, "--compute-threads", 1, "--base-port", self.port
        store = self.store_flags if self.had_store else []
        must(self.old, "init", self.c, "--genesis", "-", *shape, *store, text=as_csv("balance", self.exchange.books))
        nodes = self.servers + self.names("auditor")
        for name in nodes if self.machines != self.c else ():
            shutil.copytree(self.c / name, self.machines / name)
            shutil.rmtree(self.c / name / "data", ignore_errors=True)
        shutil.copy(self.c / "trust.json", self.home / "first-trust.json")
        self.start(self.old, *nodes)
        self.wait_until_level(self.old)
        for _ in range(BATCHES_EACH_SIDE):
            self.exchange.submit(self.old)
            if self.exchange.last % 50 == 10:
                self.prove(self.old, self.exchange.last)
        self.wait_until_level(self.old)
        must(self.old, "pin", "-c", self.c, "--batch", 100)
        must(self.old, "backup", "-c", self.c, self.home / "old-backup")
        say(f"the old release has {len(+self.exchange.books):,} entries at batch {self.exchange.last}, a pin and a backup")

    def restart_in_turn(self) -> None:
        left = self.servers
        while left:
            leaders = [node["name"] for node in self.status(self.new)["nodes"] if node.get("leader")]
            name = min(left, key=lambda name: name in leaders)
            must(self.new, "can-stop", "-c", self.c, name, "--wait", 600)
            left.remove(name)
            self.stop(name)
            self.start(self.new, name)

    def move_to_a_store(self) -> None:
        commands = [[self.new, "upgrade", "-c", self.c, *self.store_flags]]
        if self.machines != self.c:
            commands += [[self.new, "upgrade", "--node", self.machines / name, *self.store_flags] for name in self.servers]
            for command in *commands, commands[0]:
                must(*command, "--ahead")
            commands = [[*command, "--wait", 600] for command in commands]
        began = time.monotonic()
        self.stop(*self.servers)
        with ThreadPoolExecutor(len(commands)) as pool:
            said = list(pool.map(lambda command: must(*command), commands))
        need("every batch from 0 on" in said[0], said[0])
        self.start(self.new, *self.servers)
        stopped_at = self.exchange.last
        wait(lambda: self.exchange.last > stopped_at, "batches go on")
        say(f"batches stopped for {time.monotonic() - began:.1f} s")

    def send_auditors_their_files(self) -> None:
        for name in self.names("auditor") if self.machines != self.c else ():
            for file in self.c / "exchange/roster.toml", self.c / name / "trust.json":
                shutil.copy(file, self.machines / name)

    def upgrade(self) -> None:
        with self.exchange.trading(self.old):
            self.restart_in_turn() if self.had_store else self.move_to_a_store()
        self.wait_until_level(self.new)
        say(f"the servers are upgraded at batch {self.exchange.last}")
        had_one_key = not (self.c / "issuer").exists()
        with self.exchange.trading(self.old):
            must(self.new, "split-keys", "-c", self.c)
        if had_one_key:
            self.send_auditors_their_files()
        for number in range(BATCHES_EACH_SIDE):
            self.exchange.submit(self.new if number % 2 else self.old)

    def require_cosigning(self, after: str) -> None:
        """A receipt needs only two of the three auditors, so it could hide one that has stopped."""
        self.exchange.submit(self.new)
        self.wait_until_level(self.new)

        def cosigners() -> Any:
            receipt = run(self.new, "prove", "-c", self.c, *WATCHED, "--batch", self.exchange.last).stdout
            return json.loads(run(self.old, "verify", "-", "--trust", self.c / "trust.json", "--json", text=receipt).stdout).get("cosigners")

        wait(lambda: cosigners() == len(self.names("auditor")), f"every old auditor cosigns after {after}", 60)
        ended = [name for name, process in self.processes.items() if process.poll() is not None]
        need(not ended, f"these have ended: {ended}")
        say(f"every old auditor cosigns batch {self.exchange.last}, after {after}")

    def check(self) -> None:
        self.require_cosigning("the upgrade")
        last = self.exchange.last
        wait(lambda: self.status(self.new).get("stored") == last, "the newest batch is stored")
        for batch in 0, 10, 100, BATCHES_EACH_SIDE, BATCHES_EACH_SIDE + 1, last:
            self.prove(self.new, batch)
        for receipt in self.receipts:
            for program in self.old, self.new:
                for trust in self.home / "first-trust.json", self.c / "trust.json":
                    must(program, "verify", receipt, "--trust", trust)
        say(f"{len(self.receipts)} receipts verify with both programs")
        must(self.new, "reconcile", "-c", self.c, "-", "--id", last, text=as_csv("balance", self.exchange.books))
        pins = json.loads(must(self.new, "pins", "-c", self.c, "--json"))["pins"]
        need(100 in [pin["batch"] for pin in pins], f"the pin is gone: {pins}")

        must(self.new, "backup", "--verify", self.home / "old-backup", "--trust", self.c / "trust.json")
        must(self.new, "backup", "-c", self.c, self.home / "new-backup")
        root = self.status(self.new)["root"]
        for backup in [], [self.home / "new-backup"]:
            said = must(self.new, "restore", "-c", self.c, "--drill", *backup)
            need(root in said, f"the drill does not reach {root}: {said}")
        say(f"all {len(+self.exchange.books):,} entries agree at batch {last}, and a restore would reach it")

    def change_keys(self) -> None:
        with self.exchange.trading(self.new):
            must(self.new, "signing-key", "change", "-c", self.c)
        self.send_auditors_their_files()
        self.require_cosigning("a change of the signing key")
        for step in ["add", "exchange"], ["use"], ["retire"]:
            must(self.new, "certificates", *step, "-c", self.c)
        self.send_auditors_their_files()
        self.require_cosigning("a change of the exchange's certificate")
        for receipt in self.receipts:
            must(self.new, "verify", receipt, "--trust", self.c)

    def lose_every_ledger_node(self) -> None:
        wait(lambda: self.status(self.new).get("stored") == self.exchange.last, "the newest batch is stored")
        ledgers = self.names("ledger")
        self.stop(*ledgers)
        for name in ledgers:
            shutil.rmtree(self.machines / name / "data")
        restore = [self.new, "restore", "-c", self.c]
        if (done := run(*restore)).returncode:
            # With a folder for an anchor, an old auditor may be unable to vouch for its disk.
            auditors = ",".join(self.names("auditor"))
            need(not self.store_flags and f"add --absent {auditors}" in done.stderr, done.stderr)
            must(*restore, "--absent", auditors)
            say("`restore` asked for --absent for the old auditors")
        for name in ledgers if self.machines != self.c else ():
            shutil.copytree(self.c / name, self.machines / name, dirs_exist_ok=True)
        self.start(self.new, *ledgers)
        self.send_auditors_their_files()
        self.require_cosigning("a restore")
        self.prove(self.new, self.exchange.last)


def main() -> None:
    parser = argparse.ArgumentParser(description="Upgrades a cluster of an earlier release, and checks it.")
    parser.add_argument("old", type=Path)
    parser.add_argument("new", type=Path)
    parser.add_argument("--apart", action="store_true", help="as on several machines: copied folders, and a bucket in MinIO")
    parser.add_argument("--accounts", type=int, default=50_000, help="each has four assets")
    parser.add_argument("--port", type=int, default=10000, help="the first of 50")
    options = parser.parse_args()

    home = Path(tempfile.mkdtemp(prefix="rootbook-upgrade-"))
    drill = Drill(home, options)
    try:
        drill.live_on_the_old_release()
        drill.upgrade()
        drill.check()
        drill.change_keys()
        drill.lose_every_ledger_node()
    except Failed as failure:
        raise SystemExit(f"FAILED: {failure}\n{run(drill.new, 'status', '-c', drill.c).stdout}The logs are in {home}") from None
    finally:
        drill.stop(*drill.processes)
    shutil.rmtree(home)
    say("passed")


main()
