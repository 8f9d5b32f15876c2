"""Helpers beside lib.py: a cluster of made-up books, links with a distance, and meters."""

import asyncio, re
from lib import *

signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


class Books(Site):
    """A cluster that `bench init` makes, run from its own folder."""

    def __init__(self, *flags, entries=100_000, ledgers=3, relays=1, provers=1, auditors=1, threads=2, bucket=False, etcd=False):
        self.home = Path(tempfile.mkdtemp(prefix="rootbook-"))
        self.c = self.m = self.x = self.home / "c"
        self.nodes, self.servers, self.variables, self.mounts = {}, {}, {}, []
        self.store = self.c / "store"
        try:
            if bucket:
                self.start_minio()
                flags += ("--store", "s3://books/main")
            if etcd:
                self.start_etcd()
                flags += ("--anchor", f"etcd://127.0.0.1:{ETCD_PORT}/books")
            must("bench", "init", self.c, "--entries", entries, "--base-port", PORT, "--ledgers", ledgers, "--relays", relays,
                 "--provers", provers, "--auditors", auditors, "--compute-threads", threads, *flags, timeout=280)
        except BaseException:
            self.__exit__()
            raise

    def load(self, seconds, changes, *flags, interval=500, proofs=1, name="load"):
        words = [BIN, "bench", "cluster", "-c", self.c, "--seconds", seconds, "--changes", changes, "--interval-ms", interval,
                 "--proof-rate", proofs, "--skip-final-root", *flags]
        self.servers[name] = self.spawn(name, words)
        return self.servers[name]


def say(*words):
    print(time.strftime("%X"), *words, flush=True)


def heap_mib(job):
    with contextlib.suppress(OSError, TypeError):
        return int(re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{job.pid}/status").read_text())[1]) >> 10


def cpu_s(job):
    stat = Path(f"/proc/{job.pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK")


def disk_mb(place):
    return int(subprocess.run(["du", "-sm", place], capture_output=True, text=True).stdout.split()[0])


def brief(site):
    status = site.status()
    return " ".join(f"{name[0]}{name[-1]}{'*' if it.get('leader') else ''}:{it['state'][:4]}@{it.get('batch')}/{heap_mib(site.nodes[name]) if name in site.nodes else '-'}M"
                    for name, it in status.items())


def metric(site, name, pattern):
    text = site.call(name, "GET", "/metrics")[1]
    return [line for line in (text.decode() if isinstance(text, bytes) else "").splitlines() if re.search(pattern, line) and line[0] != "#"]


class Links:
    """Proxies on loopback. `delay[key]` is one way, in seconds. A key in `silent` carries nothing, and closes nothing."""

    def __init__(self):
        self.delay, self.silent, self.open, self.bytes = {}, set(), {}, {}
        self.loop = asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def add(self, key, port, to):
        asyncio.run_coroutine_threadsafe(asyncio.start_server(lambda *ends: self.serve(key, to, *ends), "127.0.0.1", port), self.loop).result()

    def drop(self, key):
        self.loop.call_soon_threadsafe(lambda: [end.transport.abort() for end in list(self.open.get(key, ()))])

    async def serve(self, key, to, reader, writer):
        try:
            inner = await asyncio.open_connection("127.0.0.1", to)
        except OSError:
            return writer.close()
        ends = self.open.setdefault(key, set())
        ends |= {writer, inner[1]}
        await asyncio.gather(self.carry(key, reader, inner[1]), self.carry(key, inner[0], writer), return_exceptions=True)
        ends -= {writer, inner[1]}

    async def carry(self, key, reader, writer):
        queue = asyncio.Queue(64)

        async def send():
            with contextlib.closing(writer), contextlib.suppress(OSError):
                while True:
                    due, data = await queue.get()
                    while key in self.silent:
                        await asyncio.sleep(0.05)
                    if due > self.loop.time():
                        await asyncio.sleep(due - self.loop.time())
                    if not data:
                        return
                    writer.write(data)
                    self.bytes[key] = self.bytes.get(key, 0) + len(data)
                    await writer.drain()

        sender, data = asyncio.create_task(send()), True
        while data and not sender.done():
            try:
                data = await reader.read(1 << 18)
            except OSError:
                data = b""
            await asyncio.wait([sender, asyncio.create_task(queue.put((self.loop.time() + self.delay.get(key, 0), data)))], return_when="FIRST_COMPLETED")
        await sender


def thin_line(site, name, sources, mbit, address="127.0.0.2"):
    """`name` reaches its `sources` at another loopback address, whose packets share one line. Call `isolate` first, and this before the start."""
    for source in sources:
        path = site.m / source / "node.toml"
        path.write_text(path.read_text().replace('listen = "127.0.0.1:', 'listen = "0.0.0.0:', 1))
    (site.m / name / "addresses.toml").write_text("".join(f'{source} = "{address}:{site.port(source)}"\n' for source in sources))
    tool("ip", "link", "set", "lo", "mtu", 9000)
    tool(*"tc qdisc add dev lo root handle 1: htb".split())
    tool(*"tc class add dev lo parent 1: classid 1:1 htb rate 10gbit quantum 60000".split())
    tool(*f"tc filter add dev lo parent 1: protocol ip u32 match ip src {address}/32 flowid 1:1".split())
    set_line(mbit, "add")


def set_line(mbit, how="change"):
    """With a queue of 50 ms."""
    tool(*f"tc qdisc {how} dev lo parent 1:1 handle 10: tbf rate {mbit}mbit burst 128k latency 50ms".split())


def line_bytes():
    return int(re.search(r"tbf.*\n Sent (\d+)", tool(*"tc -s qdisc show dev lo".split()))[1])
