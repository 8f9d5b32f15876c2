"""A cluster, its store and the recorder, as processes on this machine."""

import argparse
import json
import os
import subprocess
import time
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from string import Template
from typing import Any

from gate import Gate, Part

ENTRIES = 30_000
LOAD = ["--changes=500", "--period-ms=400", "--proofs=500", "--skewed"]
RECOVERY_SECONDS = 180
ROLES = {"ledger": 5, "relay": 2, "prover": 2, "auditor": 4}
# About 40 batches, so that whoever falls behind needs the store.
SMALL_CACHE = "keep_bytes = 1048576\ncache_bytes = 1048576\n"
# So small a tree would otherwise never restart from its slices' caches, as a large one does.
TREE = "[settings.replica.store]\ncache_from_records = 0\nfold_cycle_batches = 200\n"
KEEPER = "[settings.keeper]\nscrub_pause_ms = 10000\n"
SETTINGS = {
    "ledger": f"[settings.feed.archive]\n{SMALL_CACHE}{KEEPER}{TREE}",
    "relay": f"[settings.archive]\n{SMALL_CACHE}",
    "prover": TREE,
    "auditor": TREE,
}


def nodes(*roles: str) -> list[str]:
    return [f"{role}-{number + 1}" for role in roles for number in range(ROLES[role])]


LEDGERS = nodes("ledger")
SERVERS = nodes("ledger", "relay", "prover")
EVERYBODY = nodes(*ROLES)


class Stage:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.folder: Path = options.folder.resolve()
        self.folder.mkdir()
        self.cluster = self.folder / "c"
        self.record = self.folder / "record"
        self.sent = self.folder / "sent"
        self.program = self.folder / "rootbook"
        self.install(options.older or options.rootbook)
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.began = time.time()
        port: int = options.base_port
        anchor_port = port + (2 if options.store == "two-servers" else 1)
        self.servers: dict[Part, int] = {"store": port + 1, "anchor": anchor_port}
        self.gate = None if options.store == "folder" else Gate(self.folder, port + 3, self.servers)
        inherited = {name: value for name, value in os.environ.items() if name[:4] != "AWS_"}
        self.variables = inherited | {
            "AWS_ENDPOINT": f"http://127.0.0.1:{port}",
            "AWS_ALLOW_HTTP": "true",
            "AWS_REGION": "us-east-1",
            **dict.fromkeys(["AWS_ACCESS_KEY_ID", "MINIO_ROOT_USER"], "madeupkey"),
            **dict.fromkeys(["AWS_SECRET_ACCESS_KEY", "MINIO_ROOT_PASSWORD"], "madeupsecret1234"),
            **dict.fromkeys(["MINIO_UPDATE", "MINIO_BROWSER", "MINIO_CALLHOME_ENABLE"], "off"),
            "TOKIO_WORKER_THREADS": "2",
            "RAYON_NUM_THREADS": "2",
        }

    def install(self, program: Path) -> None:
        draft = self.program.with_suffix(".new")
        draft.symlink_to(program.resolve())
        draft.rename(self.program)

    def places(self) -> list[str]:
        return {
            "folder": [f"--store={self.folder}/store", f"--anchor={self.folder}/anchor"],
            "bucket": ["--store=s3://store/books"],
            "two-servers": ["--store=s3://store/books", "--anchor=s3://anchor/books"],
        }[self.options.store]

    def found(self) -> None:
        if self.gate:
            self.start_nginx()
            self.start_s3("store")
        if self.options.store == "two-servers":
            self.start_s3("anchor")
        books = self.folder / "books.csv"
        books.write_bytes(subprocess.check_output([self.options.outside, "books", str(ENTRIES)]))
        flags = [f"--{role}s={count}" for role, count in ROLES.items()]
        flags += [f"--genesis={books}", f"--base-port={self.options.base_port + 10}"]
        flags += ["--compute-threads=2", *([] if self.options.older else self.places())]
        flags += [f"--slice-bits={self.options.slice_bits}"]
        subprocess.run([self.program, "init", self.cluster, *flags], env=self.variables, check=True)
        if not self.options.older:
            self.shrink_caches()
        self.start(EVERYBODY)
        self.await_whole()

    def shrink_caches(self) -> None:
        for role, settings in SETTINGS.items():
            if role == "auditor" and self.options.older:
                continue
            for node in nodes(role):
                with (self.cluster / node / "node.toml").open("a") as file:
                    file.write(f"\n{settings}")

    def start_nginx(self) -> None:
        port = self.options.base_port
        names = {part.upper(): server for part, server in self.servers.items()}
        template = Template(Path(__file__).with_name("nginx.conf").read_text())
        settings = template.safe_substitute(names, PORT=port, GATE=port + 3, FOLDER=self.folder)
        (self.folder / "nginx.conf").write_text(settings)
        self.spawn("nginx", ["nginx", "-e", "stderr", "-p", self.folder, "-c", "nginx.conf"])

    def start_s3(self, part: Part) -> None:
        data = self.folder / f"s3-{part}"
        (data / part).mkdir(parents=True, exist_ok=True)
        address = f"127.0.0.1:{self.servers[part]}"
        flags = ["--address", address, "--certs-dir", self.folder / "certs"]
        self.spawn(f"s3-{part}", [self.options.minio, "server", *flags, data])
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for _ in range(600):
            try:
                opener.open(f"http://{address}/minio/health/cluster").close()
                return
            except OSError:
                time.sleep(0.1)
        raise RuntimeError("MinIO does not start")

    def start_recorder(self, seconds: int) -> None:
        self.sent.mkdir()
        flags = [f"--entries={ENTRIES}", f"--seconds={seconds}", f"--seed={self.options.seed}"]
        flags += [f"--rootbook={self.program}", f"--recovery-seconds={RECOVERY_SECONDS}", *LOAD]
        flags += [f"--sent={self.sent}", "--opens-store", "--most-rebuilds=1000000"]
        flags += [f"--keep-seconds={self.options.keep}"] if self.options.keep else []
        # Past the gate, so that it sees what the store has while the nodes cannot.
        endpoint = f"http://127.0.0.1:{self.servers['store']}"
        words = [self.options.outside, "record", "-c", self.cluster, self.record, *flags]
        self.spawn("recorder", words, AWS_ENDPOINT=endpoint)
        events = self.record / "events.jsonl"
        while not (events.exists() and events.stat().st_size):
            assert self.processes["recorder"].poll() is None, "the recorder has stopped"
            time.sleep(0.2)
        with events.open() as file:
            self.began = json.loads(file.readline())["setup"]["began_ms"] / 1000

    def spawn(self, name: str, words: list[Any], **variables: str) -> None:
        with (self.folder / f"{name}.log").open("a") as log:
            env = self.variables | variables
            self.processes[name] = subprocess.Popen(words, env=env, stdout=log, stderr=log)

    def start(self, names: list[str]) -> None:
        for name in names:
            older = self.options.older if name.startswith("auditor") else None
            self.spawn(name, [older or self.program, "node", self.cluster / name])

    def signal(self, names: list[str], number: int) -> None:
        for name in names:
            self.processes[name].send_signal(number)

    def end(self, names: list[str], number: int = 9) -> None:
        for name in names:
            code = self.processes[name].poll()
            if code is not None and name in EVERYBODY:
                code = code if code >= 0 else None
                self.tell("exit", {"node": name, "at": self.now(), "code": code, "log": ""})
        self.signal(names, number)
        for name in names:
            self.processes.pop(name).wait()

    def rootbook(self, *words: Any) -> subprocess.CompletedProcess[str]:
        line = [self.program, "--json", *words, "-c", self.cluster]
        return subprocess.run(line, env=self.variables, capture_output=True, text=True, check=False)

    def await_whole(self) -> None:
        began = time.time()
        while True:
            shown = json.loads(self.rootbook("status").stdout)["nodes"]
            unready = [node for node in shown if node["state"] != "ready"]
            if not unready:
                return self.say(f"whole after {time.time() - began:.1f} s")
            assert time.time() - began < RECOVERY_SECONDS, f"no recovery: {unready}"
            time.sleep(0.5)

    def now(self) -> int:
        return int((time.time() - self.began) * 1e6)

    def say(self, words: str) -> None:
        print(f"{self.now() / 1e6:6.1f} {words}", flush=True)

    def tell(self, kind: str, event: Any) -> None:
        line = json.dumps({kind: event})
        self.say(line)
        with (self.record / "faults.jsonl").open("a") as file:
            file.write(line + "\n")

    @contextmanager
    def fault(self, kind: str, names: list[str]) -> Iterator[None]:
        began = self.now()
        yield
        span = {"began": began, "ended": self.now()}
        self.tell("fault", {"kind": kind, "nodes": names, "span": span})
