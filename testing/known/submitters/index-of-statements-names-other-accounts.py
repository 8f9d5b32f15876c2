"""The `index.csv` of `statement --accounts`, and a statement in CSV, are given as `--accounts` to the next run and to `link`.
Their account is a long number, so we wrote an apostrophe before it. With --control it is a short one, which gets none."""

from lib import *

ACCOUNT = "1001" if CONTROL else "1745000000000000123"


def trial():
    with Site() as site:
        site.init(books=f"account,asset,balance\n{ACCOUNT},BTC,5\n").up()
        site.save()
        need(wait(lambda: site.status().get("stored_id") == 1, 60), "id 1 was not stored")
        period = "-c", site.c, "--from-batch", 0
        must("statement", *period, "--accounts", site.home / "books.csv", "--out", site.home / "q1")
        must("statement", *period, ACCOUNT, "--out", site.home / "one.csv")
        wrong = []
        for number, listed in enumerate([site.home / "q1/index.csv", site.home / "one.csv"]):
            out = site.home / f"q2-{number}"
            if run("statement", *period, "--accounts", listed, "--out", out).returncode == 0:
                made = json.loads((out / "00000001.json").read_text())
                must("verify", out / "00000001.json", "-c", site.c)
                if made["account"] != ACCOUNT:
                    wrong.append(f"from {listed.name}, a statement that verifies is of {made['account']!r}, closing with {made['closing']}")
            links = site.home / f"links-{number}.jsonl"
            if run("link", "-c", site.c, "--accounts", listed, "--out", links).returncode == 0:
                if (named := json.loads(links.read_text())["account"]) != ACCOUNT:
                    wrong.append(f"from {listed.name}, the link is for {named!r}")
        return "; ".join(wrong)


judge(trial)
