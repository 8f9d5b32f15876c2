"""A ledger node is added, and later takes the lead in an ordinary restart of the leader. The exchange submits with the Python library,
from its own machine. With --control it is given the new roster.toml by hand, which no command or page asks for."""
from lib import *

SUBMIT = """
import sys
from rootbook.exchange import Changes, Exchange
with Exchange(sys.argv[1]) as exchange:
    print(exchange.submit(Changes([("alice", "BTC", 1)]), id=int(sys.argv[2]), after=int(sys.argv[2]) - 1))
"""


def trial():
    with Site() as s:
        def submit(id):
            return tool(os.environ["ROOTBOOK_PYTHON"], "-c", SUBMIT, s.x, id).strip()

        def leader():
            return next((name for name, node in s.status().items() if node.get("leader")), None)

        s.up()
        copy(s.x, s.home / "commands")
        need(submit(1).startswith("Saved"), "the first batch is not saved")
        said = must("ledger", "add", "-c", s.c, "--at", f"127.0.0.1:{SPARE_PORT}").stdout
        copy(s.c / "ledger-4", s.m / "ledger-4")
        s.start("ledger-4")
        s.level()
        if CONTROL or "roster.toml" in said:
            shutil.copy(s.c / "exchange/roster.toml", s.x / "exchange")
        need(submit(2).startswith("Saved"), "the second batch is not saved")
        for _ in range(25):
            if (name := need(wait(leader, 30), "nobody leads")) == "ledger-4":
                break
            s.kill(name, how=signal.SIGTERM)
            s.start(name)
            s.level()
        need(leader() == "ledger-4", "the new node never took the lead")
        if not (answer := submit(3)).startswith("Saved"):
            need(leader() == "ledger-4", "the lead has moved")
            saved(s.submit(3, "--after", 2, by=s.home / "commands"))
            return f"every node is ready, and the command saves the batch from as old a folder, but after 30 s Python says {answer}"


judge(trial)
