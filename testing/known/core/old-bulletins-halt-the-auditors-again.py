"""Two auditors publish their bulletins in folders (as in buckets), and watch each other. A second header for batch 2 halts both.
The operator then takes the manual's steps for "once the matter is settled". Both must cosign again.
The control publishes on ports, where no bulletin outlives its auditor. It needs `openssl`."""

from lib import *


def trial():
    with Site(ledgers=1, auditors=2) as site:
        pair = ["auditor-1", "auditor-2"]
        for n, (name, other) in enumerate((pair, pair[::-1])):
            (site.home / f"board-{name}").mkdir()
            if CONTROL:
                peers = f'listen = "127.0.0.1:{SPARE_PORT + n}"\nwatch.{other} = "http://127.0.0.1:{SPARE_PORT + 1 - n}"'
            else:
                peers = f'publish = "{site.home}/board-{name}"\nwatch.{other} = "{site.home}/board-{other}"'
            site.set(name, peers, "peers")
        site.up().stream(1, 3).level()

        def standing(name):
            return ask("auditor", "status", site.m / name)

        need(wait(lambda: all([peer["state"] for peer in standing(name).get("peers", [])] == ["agreed"] for name in pair), 30), "they never agreed")

        # A second header for batch 2, as a ledger that was put back would have signed.
        heads = must("auditor", "heads", site.m / "auditor-1").stdout.split()
        header = bytearray(next(raw for raw in (bytes.fromhex(it) for it in heads if len(it) == 722) if raw[36:44] == (2).to_bytes(8, "big"))[:297])
        header[59] ^= 1
        (site.home / "header").write_bytes(header)
        tool("openssl", "pkeyutl", "-sign", "-rawin", "-inkey", site.c / "ledger-1/signing-key-1.pem", "-in", site.home / "header", "-out", site.home / "signature")
        (site.home / "theirs.txt").write_text((header + (site.home / "signature").read_bytes()).hex() + "\n")
        need(run("auditor", "compare", site.m / "auditor-1", site.home / "theirs.txt").returncode == 1, "`compare` saw no fork")
        need(wait(lambda: all(standing(name).get("state") == "halted" for name in pair), 30), "they did not both halt")
        time.sleep(8)

        for attempt in range(2):
            # "Once the matter is settled, stop the halted auditors."
            site.kill(*pair, how=signal.SIGTERM)
            # "The exchange moves away the files in each relay's data/evidence/, and restarts any relay that has halted."
            site.kill("relay-1", how=signal.SIGTERM)
            for name in ["relay-1", "ledger-1"]:
                for file in (site.m / name / "data/evidence").glob("*"):
                    file.unlink()
            site.start("relay-1")
            site.level()
            # "Then move your own file away, and start the node."
            for name in pair:
                (site.m / name / "data/evidence").unlink(missing_ok=True)
            site.start(*pair)
            time.sleep(12)
            batch = saved(site.submit(4 + attempt, "--after", 3 + attempt))["batch"]
            halted = [name for name in pair if standing(name).get("state") == "halted"]
            if not halted and site.has_receipt(batch, 20):
                return None
        need(halted, f"no receipt, though no auditor has halted:\n{site.table()}")
        return f"after the manual's steps, taken twice, {' and '.join(halted)} halted again on the old bulletins ({standing(halted[0]).get('detail')}), and batch {batch} has no receipt"


judge(trial)
