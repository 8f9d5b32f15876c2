#!/usr/bin/env python3
"""An auditor whose trust file marks a key as stolen accepts no batch that the thief signed.

relay-2 was led to a thief for one batch, and comes back with its old trust.json. New Python and TypeScript auditors list it first.
With --control it is not led away. Needs what the clients' `test` scripts leave, or ROOTBOOK_PYTHON and ROOTBOOK_TS."""
from thief import *

PYTHON = Path(os.environ.get("ROOTBOOK_PYTHON", "clients/python/.venv/bin/python")).absolute()
TYPESCRIPT = Path(os.environ.get("ROOTBOOK_TS", "clients/typescript/dist/src/cli/main.js")).absolute()
COMMANDS = {"python": [PYTHON, "-B", "-m", "rootbook"], "typescript": ["node", TYPESCRIPT]}


def test():
    need(PYTHON.exists() and TYPESCRIPT.exists() and shutil.which("node"), "the clients are not built")
    with Cluster("--slice-bits", 2, relays=2) as c:
        mislead_then_retire(c)
        c.start("auditor-1", "prover-1", "relay-1")
        need(c.level(), c.brief())
        for name in COMMANDS:
            must("auditor", "enrol", "-c", c.dir, "--name", name, "--key", new_key(c.home / name, name), "--require", 1)
        bring_back(c)
        relays = [word for relay in ("relay-2", "relay-1") for word in ("--relay", c.members[relay]["address"])]
        for name, command in COMMANDS.items():
            flags = ["--ca", "c/exchange/ca.pem", "--trust", "c/trust.json", "--key", f"{name}/key.pem", "--form", "blind", "--data", f"{name}/kept"]
            with (c.home / f"{name}.log").open("ab") as log:
                c.nodes[name] = subprocess.Popen([*command, "audit", *relays, *flags], cwd=c.home, stdout=log, stderr=log, start_new_session=True)
        has_settled = lambda node: node["state"] == "halted" or node["batch"] == c.last
        wait(lambda: all(has_settled(c.status()[name]) for name in COMMANDS), 40)
        now = c.status()
        need(all(now[name]["batch"] is not None for name in COMMANDS), c.brief())
        true = c.call("ledger-1", "/v1/batches/3")[1]
        misled = [name for name in COMMANDS if now[name]["batch"] == 3 and bytes.fromhex(now[name]["root"]) not in true]
        if misled:
            return f"the thief's root for batch 3 was accepted by {' and '.join(misled)}. {c.brief()}"
        need(all(now[name]["batch"] == c.last for name in COMMANDS), c.brief())


judge(test)
