"""`cosigned=true` is promised to say `stale` whenever a later root exists, and `behind` to count the server's later batches.
1. Plain use: ask just after each large batch is `saved`.
2. Ask with `wait_ms` while the auditor is paused for a moment, and ten more batches are saved during the wait.
The control lets the proof server take each batch before it asks, and saves nothing during the wait."""

from concurrent.futures import ThreadPoolExecutor
from lib import *


def trial():
    with Site(ledgers=1) as site:
        site.up().stream(1, 2).level()
        url = site.members["prover-1"]["public_url"]

        def check(more=""):
            port = int(url.rstrip("/").rsplit(":", 1)[1])
            secure = dict(context=ssl._create_unverified_context()) if url.startswith("https") else {}
            with contextlib.closing((http.client.HTTPSConnection if secure else http.client.HTTPConnection)("127.0.0.1", port, timeout=20, **secure)) as link:
                link.request("POST", f"/v1/checks?cosigned=true{more}", json.dumps({"tags": ["11" * 32]}), {"content-type": "application/json"})
                reply = link.getresponse()
                return need(reply.status == 200, f"HTTP {reply.status}") and json.loads(reply.read())

        wrong, missed = [], 0
        for id in range(3, 13):
            batch = saved(site.put(id, "".join(f"user-{n},BTC,1\n" for n in range(50_000))))["batch"]
            if CONTROL:
                site.level()
            answer = check()
            missed += answer["batch"] < batch and not answer["stale"]
            site.level()
        if missed:
            wrong.append(f"{missed} of 10 answers were for the batch before one that was saved already, and said stale: false")

        site.pause("auditor-1")
        site.stream(13, 13).level(["ledger-1", "prover-1"])
        with ThreadPoolExecutor() as pool:
            asked = pool.submit(check, "&wait_ms=10000")
            time.sleep(0.5)
            if not CONTROL:
                site.stream(14, 23).level(["ledger-1", "prover-1"])
            is_waiting = not asked.done()
            newest = site.status()["prover-1"]["batch"]
            site.resume("auditor-1")
            answer = asked.result()
        if is_waiting and answer["batch"] < newest and not answer["stale"]:
            wrong.append(f"after a wait, the answer was for batch {answer['batch']} with stale: false and behind: {answer['behind']}, though the server had batch {newest}")
        return "; ".join(wrong)


judge(trial)
