"""Two proof servers hold one key range each, and the second is two batches behind. The first gives a `cosigned=true` answer at batch 3.
Its next answer, for the other range, may then be stale or refused, but not fresh and at batch 2.
The control has it give batch 3 by name instead."""

from lib import *


class Cuttable(Gate):
    is_cut = False

    def carry(self, source, sink, goes_out):
        with contextlib.suppress(OSError):
            while (data := source.recv(1 << 16)) and not Cuttable.is_cut:
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)
        source.close()


def trial():
    books = BOOKS + "".join(f"user-{n},BTC,1\n" for n in range(200))
    with Site("--prover-ranges", 2, ledgers=1, provers=2, books=books) as site:
        ways = {name: SPARE_PORT + n for n, name in enumerate(["ledger-1", "relay-1"])}
        for name, port in ways.items():
            Cuttable(socket.create_server(("127.0.0.1", port)), site.port(name))
        (site.m / "prover-2/addresses.toml").write_text("".join(f'{name} = "127.0.0.1:{port}"\n' for name, port in ways.items()))
        site.up().stream(1, 2).level()
        tags = [bytes([n]) * 32 for n in range(64)]
        own, other = (next(tag.hex() for tag in tags if hashlib.sha256(tag).digest()[0] >> 7 == half) for half in (0, 1))

        def call(path, tag, **more):
            port = int(site.members["prover-1"]["public_url"].rstrip("/").rsplit(":", 1)[1])
            with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=20)) as link:
                link.request("POST", path, json.dumps({"tags": [tag]} | more), {"content-type": "application/json"})
                return json.loads(link.getresponse().read())

        Cuttable.is_cut = True
        site.stream(3, 3).level(["ledger-1", "prover-1", "auditor-1"])
        time.sleep(2)
        site.pause("auditor-1")
        site.stream(4, 4).level(["ledger-1", "prover-1"])
        first = call("/v1/checks", own, batch=3) if CONTROL else call("/v1/checks?cosigned=true", own)
        need(first.get("batch") == 3, f"the first answer is not at batch 3: {str(first)[:200]}")
        second = call("/v1/proofs", other)
        need(second.get("batch", 2) == 2, "the second server was not cut off")
        return second.get("stale") is False and "the server answered at batch 3, and then at batch 2 with stale: false"


judge(trial)
