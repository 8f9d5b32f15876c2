"""The bucket, which holds the anchor too, answers 100 requests a second in their order, and fails none. Sixteen statements are made
at once, through the nodes, while a batch is sent every 500 ms. With --control it is one statement."""

from lib import *

COMMANDS = 1 if CONTROL else int(os.environ.get("COMMANDS", 16))


class Queue(Cable):
    gap, free_at, lock = 0, 0, threading.Lock()

    def carry(self, source, target):
        with contextlib.suppress(OSError):
            while chunk := source.recv(1 << 16):
                if self.gap and chunk.startswith((b"PUT /", b"POST /", b"GET /", b"HEAD /", b"DELETE /")):
                    with self.lock:
                        self.free_at = turn = max(self.free_at, time.monotonic()) + self.gap
                    time.sleep(max(0, turn - time.monotonic()))
                target.sendall(chunk)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


class SlowBucket(Bucket):
    def connect(self):
        self.cable = Queue(PORT + 57, self.address)


def trial():
    with Site() as site:
        bucket = SlowBucket(site)
        books = "account,asset,balance\nu1,BTC,5\n" + "".join(f"u{n},A{asset},1000\n" for n in range(20) for asset in range(200))
        site.init(*(bucket.flags if os.environ.get("ANCHOR_APART") else bucket.flags[:2]), books=books, provers=2).up()
        rows = "".join(json.dumps({"account": f"u{n}", "asset": f"A{asset}", "change": "1"}) + "\n" for n in range(20) for asset in range(0, 200, 10))
        site.last = 400
        lines = "".join(f'{{"open": {n}}}\n{rows}{{"close": {n}, "rows": 400}}\n' for n in range(1, site.last + 1))
        must("stream", "-c", site.c, "--after", 0, "--stored", input=lines, timeout=400)
        statement = lambda n: ("statement", "-c", site.c, f"u{n % 20}", "--from-batch", 10, "--to-batch", 290)
        need(wait(lambda: run(*statement(0)).returncode == 0, 120), "no statement on a quick store")
        time.sleep(8)
        bucket.cable.gap, end, said = 0.01, time.monotonic() + 25, len(site.log("ledger-1"))
        took = []

        def read(n):
            time.sleep(0.3 * n)
            with contextlib.suppress(subprocess.TimeoutExpired):
                while (left := end - time.monotonic()) > 0:
                    run(*statement(n), timeout=left)

        readers = [threading.Thread(target=read, args=[n]) for n in range(COMMANDS)]
        for reader in readers:
            reader.start()
        while (began := time.monotonic()) < end:
            site.save()
            took.append(time.monotonic() - began)
            time.sleep(max(0, 0.5 - took[-1]))
        for reader in readers:
            reader.join()
        seen = f"{len(took)} roots in 25 s, and the slowest took {max(took):.1f} s"
        print(seen)
        if max(took) > 10:
            need("the anchor cannot be used" in site.log("ledger-1")[said:], f"{seen}, but the anchor is not blamed")
            return f"with {COMMANDS} statements under way, the anchor ran out of time: {seen}"


judge(trial)
