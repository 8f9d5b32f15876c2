"""A cluster of real processes, and a go-between that lets a test pick the moment of a fault."""

import json
import os
import shutil
import signal
import ssl
import subprocess
import threading
import time
import tomllib
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass
from http.client import HTTPException, HTTPSConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

from rootbook.exchange.folder import Folder, Node

ROOTBOOK = Path(os.environ.get("ROOTBOOK", Path(__file__).parents[3] / "target/debug/rootbook"))
LEASE_PORTS = Path(__file__).parents[3] / "scripts/lease-ports"
CLOSE_BYTES = 108


def rootbook(*arguments: object, exit_code: int = 0) -> str:
    assert ROOTBOOK.exists(), f"{ROOTBOOK} is missing: run `cargo build`, or set ROOTBOOK"
    ran = subprocess.run([ROOTBOOK, *map(str, arguments)], capture_output=True, text=True)
    assert ran.returncode == exit_code, ran.stderr
    return ran.stdout.removesuffix("\n")


def init(folder: Path, *flags: object) -> Path:
    books, cluster = folder / "books.csv", folder / "cluster"
    books.write_text("account,asset,balance\n1001,BTC,5\n1002,USDT,100\n")
    ports = ["--base-port", int(subprocess.check_output([LEASE_PORTS, str(os.getpid())]))]
    small = ["--auditors", 3, "--relays", 1, "--provers", 1, "--compute-threads", 2]
    rootbook("init", cluster, "--genesis", books, *small, *ports, *flags)
    return cluster


class Cluster:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self._processes: dict[str, subprocess.Popen[bytes]] = {}

    def revive(self) -> None:
        """Resumes paused nodes, starts dead ones, and waits until all are ready."""
        roster = tomllib.loads((self.folder / "exchange/roster.toml").read_text())
        for name in (one["name"] for one in roster["members"] if one["role"] != "exchange"):
            if name in self._processes and self._processes[name].poll() is None:
                self._processes[name].send_signal(signal.SIGCONT)
                continue
            with (self.folder / name / "node.log").open("ab") as log:
                command = [str(ROOTBOOK), "node", str(self.folder / name)]
                self._processes[name] = subprocess.Popen(command, stdout=log, stderr=log)
        deadline = time.monotonic() + 60
        while not self._is_ready():
            assert time.monotonic() < deadline, self.status()
            time.sleep(0.05)

    def _is_ready(self) -> bool:
        nodes = self.status()["nodes"]
        return all(n["state"] == "ready" for n in nodes) and any(n["leader"] for n in nodes)

    def status(self) -> Any:
        command = [str(ROOTBOOK), "status", "--json", "-c", str(self.folder)]
        return {"nodes": []} | json.loads(subprocess.run(command, capture_output=True).stdout)

    def kill(self, name: str) -> None:
        self._processes[name].kill()
        self._processes[name].wait()

    def pause(self, name: str) -> None:
        self._processes[name].send_signal(signal.SIGSTOP)
        # Its threads run on until the one that takes the signal has a core.
        os.waitid(os.P_PID, self._processes[name].pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def close(self) -> None:
        for name in self._processes:
            self.kill(name)

    def balance(self, account: str, asset: str, batch: int) -> str | None:
        receipt = rootbook("prove", "-c", self.folder, "--batch", batch, account, asset)
        balance: str | None = json.loads(receipt)["balance"]
        return balance


Reply = tuple[int, bytes] | None
"""A status and a body. None breaks the connection."""


@dataclass
class Call:
    node: Node
    path: str
    body: bytes
    headers: dict[str, str]
    tls: ssl.SSLContext

    def ticket(self) -> bytes:
        return self.body[-CLOSE_BYTES + 1 :][:8]

    def term(self) -> bytes:
        return self.body[10:18]

    @contextmanager
    def without_its_close(self) -> Iterator[None]:
        """Sends all of a batch's rows, and then waits."""
        headers = self.headers | {"Content-Length": str(len(self.body))}
        with closing(HTTPSConnection(self.node.address, context=self.tls)) as connection:
            connection.request("POST", self.path, self.body[:-CLOSE_BYTES], headers)
            yield

    def deliver(self, once_logged: Callable[[], None] = lambda: None) -> Reply:
        connection = HTTPSConnection(self.node.address, timeout=60, context=self.tls)
        with closing(connection), suppress(OSError, HTTPException):
            connection.request("POST", self.path, self.body, self.headers)
            response = connection.getresponse()
            once_logged()
            return response.status, response.read()
        return None


class GoBetween:
    """Stands before each ledger node, with its certificate. Clients open `folder` to use it.

    It passes a call on once all of its body has come.
    """

    def __init__(self, cluster: Path, folder: Path) -> None:
        self.folder = folder
        self.calls: list[Call] = []
        self.faults: list[Callable[[Call], Reply]] = []
        """What happens to the next calls of `/v1/batches`. Later ones are delivered."""
        self.ticket_faults: list[Callable[[Call], Reply]] = []
        """The same for calls for a ticket, but for those that wait for a later term."""
        shutil.copytree(cluster / "exchange", folder / "exchange")
        roster = folder / "exchange/roster.toml"
        self._servers = []
        for node in Folder(cluster).ledger_nodes():
            self._servers.append(server := self._serve(cluster, node))
            address = f'"127.0.0.1:{server.server_port}"'
            roster.write_text(roster.read_text().replace(f'"{node.address}"', address))

    def submits(self) -> list[Call]:
        return [call for call in self.calls if call.path == "/v1/batches"]

    def close(self) -> None:
        for server in self._servers:
            server.shutdown()
            server.server_close()

    def _reply(self, call: Call) -> Reply:
        self.calls.append(call)
        faults = {"/v1/batches": self.faults, "/v1/ticket": self.ticket_faults}.get(call.path)
        is_held = "rootbook-min-term" in call.headers
        return faults.pop(0)(call) if faults and not is_held else call.deliver()

    def _serve(self, cluster: Path, node: Node) -> ThreadingHTTPServer:
        tls, reply_to = Folder(cluster).tls(), self._reply

        class Handler(BaseHTTPRequestHandler):
            def read_body(self) -> bytes:
                if length := self.headers["Content-Length"]:
                    return self.rfile.read(int(length))
                body = b""
                while size := int(self.rfile.readline(), 16):
                    body += self.rfile.read(size + 2)[:-2]
                self.rfile.readline()
                return body

            def do_GET(self) -> None:
                self.send_response_only(200 if self.path == "/healthz" else 501)
                self.end_headers()

            def do_POST(self) -> None:
                kept = ("rootbook-", "Content-Type")
                headers = {
                    name: text for name, text in self.headers.items() if name.startswith(kept)
                }
                if reply := reply_to(Call(node, self.path, self.read_body(), headers, tls)):
                    self.send_response_only(reply[0])
                    self.send_header("Content-Length", str(len(reply[1])))
                    self.end_headers()
                    self.wfile.write(reply[1])

        class Server(ThreadingHTTPServer):
            def handle_error(self, *_: object) -> None:
                """Clients hang up on the calls that lose a race."""

        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(cluster / node.name / "cert.pem", cluster / node.name / "key.pem")
        server = Server(("127.0.0.1", 0), Handler)
        server.socket = context.wrap_socket(
            server.socket, server_side=True, do_handshake_on_connect=False
        )
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        return server
