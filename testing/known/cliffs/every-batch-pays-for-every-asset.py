"""A batch costs in proportion to the assets in the ledger, and not to its rows.

Two ledgers of two million entries get batches of 100 rows. One has 200 assets, and the other 65,536.
The figure is the CPU for a batch with 65,536 over that with 200, summed over a ledger node, proof server and open auditor.
Exits 1 if that is 5 or more, 0 if not, and 2 if it cannot tell. It takes about a minute.
The control gives both 200 assets.
"""
import collections, errno, hashlib, hmac, json, multiprocessing, os, random, re, resource, select, shutil, signal
import socket, subprocess, sys, tempfile, threading, time, traceback, urllib.request

ROOTBOOK = os.environ.get("ROOTBOOK", "target/release/rootbook")
BASE = int(os.environ.get("ROOTBOOK_PORT", 20000))  # uses BASE to BASE + 49, on loopback
CORES = sorted(os.sched_getaffinity(0))
SECRET = bytes(range(32))
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


class CannotTell(Exception):
    pass


def sha(data):
    return hashlib.sha256(data).digest()


def tag_of(account, asset):
    account, asset = str(account).encode(), asset.encode()
    nonce = sha(b"\2" + hmac.digest(SECRET, account, "sha256") + asset.ljust(20, b"\0"))
    return sha(b"\3" + nonce + bytes([len(asset)]) + asset + account)


def quantile(values, share):
    values = sorted(values)
    return values[int((len(values) - 1) * share)] if values else float("nan")


class Cluster:
    """Real nodes, each its own process. The proof server has the first two cores to itself."""

    def __init__(self, folder, genesis, *flags, base=BASE, env=None, own_cores=2):
        self.dir, self.nodes, self.env, self.own = f"{folder}/c", {}, {**os.environ, **(env or {})}, own_cores
        with open(f"{folder}/secret", "w") as file:
            file.write(SECRET.hex())
        self.run("init", self.dir, "--genesis", genesis, "--secret-file", f"{folder}/secret",
                 "--base-port", base, "--monitor-port", base + 12, *flags)
        self.names = sorted(name for name in os.listdir(self.dir) if os.path.exists(f"{self.dir}/{name}/node.toml"))
        self.port = int(re.search(r'public_url = "http://127.0.0.1:(\d+)', self.read("exchange/roster.toml"))[1])
        self.url = f"http://127.0.0.1:{self.port}"
        for name in self.names:
            text = re.sub(r"(?m)^memory_share = .*", f"memory_share = {self.share_of(4 << 30):.4f}", self.read(f"{name}/node.toml"))
            if name == "prover-1":
                text = re.sub(r"(?m)^share = .*", "share = 1.0", text)
            with open(f"{self.dir}/{name}/node.toml", "w") as file:
                file.write(text)
        STARTED.append(self)

    @staticmethod
    def share_of(size):
        return min(0.25, size / os.sysconf("SC_PAGE_SIZE") / os.sysconf("SC_PHYS_PAGES"))

    def read(self, path):
        with open(f"{self.dir}/{path}") as file:
            return file.read()

    def run(self, *words, check=True, timeout=200):
        done = subprocess.run([ROOTBOOK, *map(str, words)], capture_output=True, text=True, env=self.env, timeout=timeout)
        if check and done.returncode:
            raise CannotTell(f"{words}: {done.stdout[-300:]} {done.stderr[-300:]}")
        return done

    def start(self, *names):
        for name in names or self.names:
            cores = CORES if len(CORES) < self.own + 2 else CORES[:self.own] if name == "prover-1" else CORES[self.own:]
            self.nodes[name] = subprocess.Popen(
                ["taskset", "-c", ",".join(map(str, cores)), ROOTBOOK, "node", f"{self.dir}/{name}"], env=self.env,
                stdout=subprocess.DEVNULL, stderr=open(f"{self.dir}/{name}/node.log", "a"))
        return self

    def status(self):
        return json.loads(self.run("status", "-c", self.dir, "--json", check=False).stdout or "{}")

    def until_level(self, seconds=90):
        end = time.time() + seconds
        while time.time() < end:
            status = self.status()
            nodes = [node for node in status.get("nodes", []) if node["name"] in self.nodes]
            if nodes and all(node["state"] == "ready" and node["batch"] == status["batch"] for node in nodes):
                return self
            time.sleep(0.2)
        raise CannotTell(f"the nodes did not get level: {status}")

    def signal(self, role, number):
        for name, node in self.nodes.items():
            if name.startswith(role):
                node.send_signal(number)

    def cpu(self, name):
        """Seconds, over all its threads."""
        with open(f"/proc/{self.nodes[name].pid}/stat") as file:
            fields = file.read().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def metric(self, name, metric):
        port = re.search(r'\[monitor\]\nlisten = "127.0.0.1:(\d+)', self.read(f"{name}/node.toml"))[1]
        text = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:{port}/metrics", timeout=20).read().decode()
        return sum(float(value) for value in re.findall(rf"(?m)^rootbook_{metric}(?:{{.*}})? (\S+)", text))

    def submit(self, file, number):
        return json.loads(self.run("submit", "-c", self.dir, file, "--id", number, "--json").stdout)

    def stop(self):
        for node in self.nodes.values():
            node.kill()
            node.wait()
        self.nodes.clear()


STARTED = []


def main(test):
    """`test(folder)` gives its last line, and whether the cliff is there."""
    folder = tempfile.mkdtemp(prefix="rootbook-stress-")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    if len(CORES) >= 4:
        os.sched_setaffinity(0, CORES[2:])
    try:
        figure, is_there = test(folder)
        code = int(is_there)
    except Exception as error:
        if not isinstance(error, CannotTell):
            traceback.print_exc()
        figure, code = f"cannot tell: {error}", 2
    finally:
        for started in reversed(STARTED):
            started.stop()
        shutil.rmtree(folder, ignore_errors=True)
    print(figure)
    sys.exit(code)


class Books:
    """Account A holds `each` assets. Batch N is file (N - 1) % 8, of skewed credits, so every balance is known."""

    def __init__(self, folder, accounts, each, rows, assets=200):
        self.accounts, self.each, self.assets = accounts, each, [f"A{n}" for n in range(assets)]
        self.genesis, self.files, self.credits = f"{folder}/books.csv", [], []
        with open(self.genesis, "w") as file:
            file.write("account,asset,balance\n")
            file.writelines(f"{a},{asset},{1000 + a % 977}\n" for a in range(accounts) for asset in self.held(a))
        dice = random.Random(1)
        for n in range(8):
            picked = [int(accounts * dice.random() ** 3) for _ in range(rows)]
            lines = [(a, self.assets[(a * 7 + dice.randrange(each)) % assets], dice.randrange(1, 99)) for a in picked]
            self.credits.append(collections.Counter())
            for a, asset, amount in lines:
                self.credits[-1][a, asset] += amount
            self.files.append(f"{folder}/batch-{n}.csv")
            with open(self.files[-1], "w") as file:
                file.write("account,asset,change\n" + "".join("%d,%s,%d\n" % line for line in lines))

    def held(self, account):
        return [self.assets[(account * 7 + n) % len(self.assets)] for n in range(self.each)]

    def balance(self, account, asset, batch):
        if (int(asset[1:]) - account * 7) % len(self.assets) >= self.each:
            return 0
        return 1000 + account % 977 + sum(c.get((account, asset), 0) * ((batch + 7 - n) // 8) for n, c in enumerate(self.credits))

    def question(self, path, account, assets, batch=None):
        """A request, and what judges its answer."""
        asked = {"tags": [tag_of(account, asset).hex() for asset in assets]} | ({} if batch is None else {"batch": batch})

        def judge(answer):
            if answer["balances"] != [str(self.balance(account, asset, answer["batch"])) for asset in assets]:
                return "WRONG"
            return "stale" if answer["stale"] else "ok"
        return post(path, asked), judge


class Exchange:
    """Closes a batch every `period` seconds with `rootbook submit`, and times each from its close."""

    def __init__(self, cluster, books, first=1):
        self.cluster, self.books, self.next, self.times, self.ended, self.thread = cluster, books, first, [], False, None
        STARTED.append(self)

    def one(self):
        done = self.cluster.run("submit", "-c", self.cluster.dir, self.books.files[(self.next - 1) % 8], "--id", self.next, check=False)
        self.next += done.returncode == 0
        return done

    def fill(self, count):
        for _ in range(count):
            if (done := self.one()).returncode:
                raise CannotTell(done.stdout + done.stderr)
        return self

    def go(self, period=0.5, most=600):
        def loop():
            start = time.time()
            for n in range(most):
                time.sleep(max(0, start + n * period - time.time()))
                if self.ended:
                    return
                self.one()
                self.times.append((start + n * period, time.time() - start - n * period))
        self.ended, self.thread = False, threading.Thread(target=loop, daemon=True)
        self.thread.start()
        return self

    def stop(self):
        self.ended = True


def post(path, body):
    body = json.dumps(body).encode()
    return b"POST %s HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n%s" % (path.encode(), len(body), body)


def get(path):
    return b"GET %s HTTP/1.1\r\nHost: x\r\n\r\n" % path.encode()


def crowd(port, questions, rate, seconds, patience, begin=None, judge_every=1, source=None):
    """Open loop, on kept connections. A user hangs up after `patience`. Gives (due, took, verdict) for each."""
    begin, count = begin or time.time(), int(rate * seconds)
    poll, idle, busy, order, results, sent = select.epoll(), [], {}, collections.deque(), [], 0

    def end(fd, verdict, keep=False):
        line, n, *_ = busy.pop(fd)
        results.append((n / rate, time.time() - begin - n / rate, verdict))
        if keep:
            idle.append(line)
        else:
            line.close()
    while sent < count or busy:
        now = time.time() - begin
        for _ in range(min(count, int(now * rate) + 1 if now >= 0 else 0, sent + 200) - sent):
            request = questions[sent % len(questions)][0]
            try:
                if idle:
                    line, unsent = idle.pop(), None
                    line.send(request)
                else:
                    line, unsent = socket.socket(), request
                    line.setblocking(False)
                    if source:
                        line.setsockopt(socket.IPPROTO_IP, 24, 1)  # IP_BIND_ADDRESS_NO_PORT
                        line.bind((source(sent), 0))
                    line.connect_ex(("127.0.0.1", port))
                    poll.register(line, select.EPOLLOUT)
                busy[line.fileno()] = [line, sent, b"", unsent]
                order.append((sent, line.fileno()))
            except OSError as error:
                results.append((sent / rate, 0, "no descriptor" if error.errno == errno.EMFILE else "closed"))
            sent += 1
        while order and (busy.get(order[0][1], [0, -1])[1] != order[0][0] or now - order[0][0] / rate > patience):
            n, fd = order.popleft()
            if fd in busy and busy[fd][1] == n:
                end(fd, "gave up")
        for fd, _ in poll.poll(0.001):
            if not (state := busy.get(fd)):
                for line in [line for line in idle if line.fileno() == fd]:
                    idle.remove(line)
                    line.close()
                continue
            try:
                if state[3]:
                    state[0].send(state[3])
                    state[3] = None
                    poll.modify(fd, select.EPOLLIN)
                    continue
                data = state[0].recv(1 << 18)
            except OSError:
                data = b""
            if not data:
                end(fd, "closed")
                continue
            state[2] += data
            head, _, body = state[2].partition(b"\r\n\r\n")
            if (length := re.search(rb"content-length: (\d+)", head)) and len(body) >= int(length[1]):
                judge = questions[state[1] % len(questions)][1]
                if head[9:12] != b"200":
                    verdict = f"{head[9:12].decode()} {json.loads(body)['error']}"
                elif judge and state[1] % judge_every == 0:
                    verdict = judge(json.loads(body))
                else:
                    verdict = "stale" if b'"stale":true' in body[:200] else "ok"
                end(fd, verdict, keep=b"connection: close" not in head)
    for line in idle:
        line.close()
    return results


class Crowd:
    """`crowd`, in a process of its own."""

    def __init__(self, *words, **named):
        self.pipe, theirs = multiprocessing.Pipe()
        self.process = multiprocessing.get_context("fork").Process(target=lambda: theirs.send(crowd(*words, **named)), daemon=True)
        self.process.start()
        theirs.close()

    def results(self):
        results = self.pipe.recv()
        if any(verdict == "WRONG" for _, _, verdict in results):
            raise CannotTell("A WRONG BALANCE WAS ANSWERED")
        return results


def summary(results, first=0, last=1e9):
    chosen = [one for one in results if first <= one[0] < last]
    took = [one[1] * 1000 for one in chosen if one[2] in ("ok", "stale")]
    return f"{dict(collections.Counter(one[2] for one in chosen))}, answered in {quantile(took, .5):.0f} / {quantile(took, .99):.0f} ms"

NODES = ("ledger-1", "prover-1", "auditor-1")


def cpu_a_batch(folder, assets):
    os.mkdir(folder)
    books = Books(folder, 400_000, 5, 100, assets)
    cluster = Cluster(folder, books.genesis, "--ledgers", 1, "--provers", 1, "--relays", 1, "--auditors", 1).start().until_level()
    exchange = Exchange(cluster, books).fill(2)
    time.sleep(6)
    before = [cluster.cpu(name) for name in NODES]
    exchange.go(0.5, 30).thread.join()
    cluster.until_level()
    time.sleep(1)
    if exchange.next != 33:
        raise CannotTell("a batch was not saved")
    used = [(cluster.cpu(name) - then) / 30 * 1000 for name, then in zip(NODES, before)]
    answers = Crowd(cluster.port, [books.question("/v1/proofs", a, books.held(a)) for a in range(50)], 100, 0.5, 10).results()
    print(f"{assets} assets: ms a batch", {name: round(ms) for name, ms in zip(NODES, used)},
          f"root p50 {quantile([took for _, took in exchange.times], .5) * 1000:.0f} ms,",
          f"the auditor has {cluster.metric('auditor-1', 'memory_resident_bytes') / 2**20:.0f} MiB, proofs {summary(answers)}")
    cluster.stop()
    shutil.rmtree(folder)
    return sum(used)


def test(folder):
    few, many = cpu_a_batch(f"{folder}/few", 200), cpu_a_batch(f"{folder}/many", 200 if "--control" in sys.argv else 65_536)
    return f"{many / few:.1f} times the CPU for a batch of 100 rows", many / few >= 5


main(test)
