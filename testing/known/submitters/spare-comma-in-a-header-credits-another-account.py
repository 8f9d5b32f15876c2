"""A header ends in a spare comma, its rows do not, and one amount has an unquoted thousands comma. With --control the header has
no spare comma, and the file is refused."""

from lib import *


def trial():
    with Site() as site:
        site.init().up()
        (site.home / "1.csv").write_text(f"asset,change,account{'' if CONTROL else ','}\nBTC,5,u1\nBTC,1,000,u2\n")
        done = run("submit", "-c", site.c, site.home / "1.csv", "--id", 1, "--after", 0)
        if done.returncode == 1:
            return None
        need(done.returncode == 0, done.stdout + done.stderr)
        held = {name: json.loads(must("prove", "-c", site.c, name, "BTC").stdout)["balance"] for name in ("u2", "000")}
        return f"`BTC,1,000,u2` was saved, and the balances are {held}: u2 had 1000, and the account 000 had none"


judge(trial)
