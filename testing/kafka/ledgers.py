"""Three ledgers that read one topic. One's connector runs all along, one's is restarted, and one's has a standby."""

import json
import os
import re
import subprocess
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

from brokers import HERE, PORT, TOPIC, Brokers, until

ROOTBOOK = str(Path(os.environ.get("ROOTBOOK", HERE.parents[1] / "target/debug/rootbook")).resolve())
GENESIS = "account,asset,balance\nfirst,BTC,1\n"
NAMES = ["running", "restarted", "standby"]


def run(*words: str, text: str = "") -> str:
    return subprocess.run([ROOTBOOK, *words], input=text, capture_output=True, text=True, check=False).stdout


def root_of(books: Counter[str]) -> str:
    rows = "".join(f"{account},X,{balance}\n" for account, balance in books.items() if balance)
    return str(json.loads(run("root", "-", "--secret-file", "secret", "--json", text=GENESIS + rows))["root"])


class Ledgers:
    def __init__(self, stack: ExitStack, brokers: Brokers, init: str = "", flags: str = "", address: str = "") -> None:
        self.stack, self.brokers, self.flags, self.address = stack, brokers, flags, address or brokers.list
        self.connectors: dict[str, subprocess.Popen[bytes]] = {}
        self.variables: dict[str, str] = {}
        Path("secret").write_text(os.urandom(32).hex())
        Path("books.csv").write_text(GENESIS)
        for number, name in enumerate(NAMES):
            line = f"init {name} --genesis books.csv --secret-file secret --base-port {PORT + 20 + 5 * number}"
            assert run(*f"{line} --ledgers 1 --provers 0 --relays 0 --auditors 0 {init.format(name)}".split())
            self.spawn(f"{name}-node", f"node {name}/ledger-1")

    def spawn(self, name: str, line: str) -> subprocess.Popen[bytes]:
        with open(f"{name}.log", "w") as log:
            process = subprocess.Popen(
                [ROOTBOOK, *line.split()], stdout=log, stderr=log, env=os.environ | self.variables
            )
        self.stack.enter_context(process)
        self.stack.callback(process.kill)
        return process

    def connect(self, name: str, flags: str = "") -> None:
        line = f"kafka -c {name.removesuffix('-first')} --brokers {self.address} --topic {TOPIC} {self.flags} {flags}"
        self.connectors[name] = self.spawn(name, line)

    def kill(self, name: str) -> None:
        self.connectors[name].kill()
        self.connectors[name].wait()

    def log(self, name: str) -> str:
        return Path(f"{name}.log").read_text()

    def batches(self, name: str = "running") -> int:
        return self.log(name).count("saved: ")

    def start(self) -> None:
        for name in "running", "restarted", "standby-first":
            self.connect(name)
        until("the first connector saves", lambda: self.batches("standby-first"))
        self.connect("standby")
        until("the standby stands by", lambda: "standing by" in self.log("standby"))

    def hand_over(self) -> None:
        """The restarted connector has missed whatever happened since it was killed."""
        self.kill("restarted")
        self.connect("restarted")
        self.kill("standby-first")

    def has(self, name: str, root: str) -> bool:
        return bool(json.loads(run("status", "-c", name, "--json")).get("root") == root)

    def expect_books(self, seconds: float = 90) -> None:
        """Until each ledger has the true books, and then through three more batches."""
        root = root_of(self.brokers.books)
        for name in NAMES:
            first = self.connectors.get(f"{name}-first")
            saver = f"{name}-first" if first and first.poll() is None else name

            def has_saved(saver: str = saver) -> bool:
                assert self.connectors[saver].poll() is None, f"{saver} has ended"
                return re.findall("[0-9a-f]{64}", self.log(saver))[-4:] == [root] * 4

            until(f"{name} has the true books", has_saved, seconds)

    def expect_stop(self, words: str, names: list[str] = NAMES) -> dict[str, str]:
        """Each stops with those words, and so does its next start. Gives the flags that each advises."""
        advice = {}
        for name in names:
            said = []
            for is_again in False, True:
                if is_again:
                    self.connect(name)
                until(f"{name} stops", lambda name=name: self.connectors[name].poll() is not None, 60)  # type: ignore[misc]
                said.append(self.log(name).splitlines()[-1])
            assert words in said[0] and said[0] == said[1], said
            advice[name] = "".join(re.findall("`(--[^`]*)`", said[0])[-1:])
        return advice

    def go_on(self, advice: dict[str, str]) -> None:
        for name, flags in advice.items():
            self.connect(name, flags)
        self.expect_books()
