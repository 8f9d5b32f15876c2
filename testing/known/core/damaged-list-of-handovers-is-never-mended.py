"""Two auditors watch each other, and the signing key changes. Later one bit flips in the first one's `data/accepted-handovers`,
and it restarts. Its peer must still find the two `agreed`. The control restarts it with no damage."""

from lib import *


def trial():
    with Site(ledgers=1, auditors=2, apart=False) as site:
        site.x = site.c
        pair = ["auditor-1", "auditor-2"]
        for n, (name, other) in enumerate((pair, pair[::-1])):
            site.set(name, f'listen = "127.0.0.1:{SPARE_PORT + n}"\nwatch.{other} = "http://127.0.0.1:{SPARE_PORT + 1 - n}"', "peers")
        site.up().stream(1, 2)
        must("signing-key", "add", "-c", site.c)
        need(wait(lambda: run("signing-key", "use", "-c", site.c).returncode == 0, 20), "the key did not change")
        site.stream(3, 6).level()
        must("signing-key", "retire", "-c", site.c)
        file = site.m / "auditor-1/data/accepted-handovers"
        need(wait(file.exists, 20), "it keeps no such file")
        site.stream(7, 300).level()

        def peer():
            return (ask("auditor", "status", site.m / "auditor-2").get("peers") or [{}])[0]

        def is_agreed_at(batch):
            now = peer()
            return now.get("state") == "agreed" and now.get("agreed") == batch

        need(wait(lambda: is_agreed_at(300), 30), f"they never agreed: {peer()}")
        for last in 301, 302:
            site.kill("auditor-1", how=signal.SIGTERM)
            if last == 301 and not CONTROL:
                flip(file, 100)
            site.start("auditor-1")
            site.stream(last, last).level()
            if wait(lambda: is_agreed_at(last), 30):
                return None
        return f"after one bad bit and two restarts, auditor-2 says of auditor-1: {peer().get('state')}, since {peer().get('detail')}"


judge(trial)
