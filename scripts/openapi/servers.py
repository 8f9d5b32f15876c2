"""A real cluster, whose nodes start when a test says so."""

import os
import ssl
import subprocess
import time
import tomllib
from collections.abc import Callable
from http.client import HTTPConnection, HTTPSConnection
from pathlib import Path
from urllib.parse import urlsplit

from contract import Server, call

LEASE_PORTS = Path(__file__).parents[1] / "lease-ports"
SECRET = bytes(range(32))
MAX_ROWS = 1000
LEDGERS = ["ledger-1", "ledger-2", "ledger-3"]
PATIENCE_SECONDS = 60


def rootbook(*arguments: object, text: str = "") -> str:
    command = [os.environ["ROOTBOOK"], *map(str, arguments)]
    return subprocess.check_output(command, input=text, text=True).strip()


def eventually(holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while True:
        try:
            if holds():
                return
        except ConnectionRefusedError:
            pass
        assert time.monotonic() < deadline
        time.sleep(0.05)


class Cluster:
    def __init__(self, folder: Path) -> None:
        self.path = folder / "cluster"
        (folder / "secret").write_text(SECRET.hex())
        flags = ["--secret-file", folder / "secret", "--max-rows", MAX_ROWS]
        flags += ["--provers", 1, "--relays", 1, "--auditors", 1]
        flags += ["--base-port", int(subprocess.check_output([LEASE_PORTS, str(os.getpid())]))]
        books = "account,asset,balance\n1001,BTC,0.5\n"
        rootbook("init", self.path, "--genesis", "-", *flags, text=books)
        # Each test holds on to one leader, which a busy machine must not depose.
        for name in LEDGERS:
            with (self.path / name / "node.toml").open("a") as config:
                config.write(
                    "\n[settings.consensus]\nelection_min_ms = 2000\nelection_max_ms = 4000\n"
                    "slow_disk_ms = 60000\n"
                )
        roster = tomllib.loads((self.path / "exchange/roster.toml").read_text())
        self.members = {member["name"]: member for member in roster["members"]}
        self.running: dict[str, subprocess.Popen[bytes]] = {}

    def start(self, *names: str) -> None:
        for name in set(names) - self.running.keys():
            command = [os.environ["ROOTBOOK"], "node", str(self.path / name), "--log", "error"]
            self.running[name] = subprocess.Popen(command)

    def start_all(self) -> None:
        self.start(*(name for name, one in self.members.items() if one["role"] != "exchange"))
        eventually(lambda: call(self.public, "getReadiness").finish()[0] == 200)

    def stop(self) -> None:
        for process in self.running.values():
            process.kill()
            process.wait()

    def member(self, name: str, caller: str = "exchange") -> Server:
        own = self.path / caller
        tls = ssl.create_default_context(cafile=own / "ca.pem")
        tls.load_cert_chain(own / "cert.pem", own / "key.pem")
        address = self.members[name]["address"]
        return lambda: HTTPSConnection(address, context=tls, timeout=PATIENCE_SECONDS)

    def public(self) -> HTTPConnection:
        address = urlsplit(self.members["prover-1"]["public_url"]).netloc
        return HTTPConnection(address, timeout=PATIENCE_SECONDS)

    def leader_name(self) -> str:
        def leaders() -> list[str]:
            asked = {name: call(self.member(name), "getTicket", {"id": 0}) for name in LEDGERS}
            return [name for name, ticket in asked.items() if ticket.finish()[0] == 200]

        eventually(leaders)
        return leaders()[0]
