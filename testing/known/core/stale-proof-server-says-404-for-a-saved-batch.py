"""A proof server is cut off, and says `stale`. A batch is saved meanwhile. Asked for that batch, it must say 503, so that a balancer
tries another server. The control asks only `/v1/checks`, which does."""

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
    with Site(ledgers=1, provers=2) as site:
        ways = {name: SPARE_PORT + n for n, name in enumerate(["ledger-1", "relay-1"])}
        for name, port in ways.items():
            Cuttable(socket.create_server(("127.0.0.1", port)), site.port(name))
        (site.m / "prover-1/addresses.toml").write_text("".join(f'{name} = "127.0.0.1:{port}"\n' for name, port in ways.items()))
        site.up().stream(1, 2).level()

        def call(name, path, batch=None):
            port = int(site.members[name]["public_url"].rstrip("/").rsplit(":", 1)[1])
            body = None if "roots" in path else json.dumps({"tags": ["11" * 32]} | ({"batch": batch} if batch else {}))
            with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=20)) as link:
                link.request("POST" if body else "GET", path, body, {"content-type": "application/json"})
                reply = link.getresponse()
                return reply.status, json.loads(reply.read())

        Cuttable.is_cut = True
        site.stream(3, 8).level(["ledger-1", "relay-1", "prover-2"])
        need(wait(lambda: call("prover-1", "/v1/proofs")[1].get("stale"), 10), "it does not say `stale`")
        need(call("prover-2", "/v1/proofs", 8)[0] == 200, "the other server lacks the batch too")
        statuses = {path: call("prover-1", path, 8)[0] for path in (["/v1/checks"] if CONTROL else ["/v1/checks", "/v1/proofs", "/v1/roots/8"])}
        need(200 not in statuses.values(), "it was not cut off")
        wrong = [path for path, status in statuses.items() if status != 503]
        return wrong and f"a stale server answered {statuses} for batch 8, which is saved, and which the other server proves"


judge(trial)
