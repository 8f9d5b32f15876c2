#!/usr/bin/env python3
"""Once a key is retired as stolen, what its thief signed halts no auditor that only ever followed the true chain.

relay-2 was led to a thief for one batch, and comes back with its old trust.json. The Python and TypeScript auditors halt, and the Rust one goes on.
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
        relays = [word for relay in c.named("relay") for word in ("--relay", c.members[relay]["address"])]
        for name, command in COMMANDS.items():
            must("auditor", "enrol", "-c", c.dir, "--name", name, "--key", new_key(c.home / name, name), "--require", 1)
            flags = ["--ca", "c/exchange/ca.pem", "--trust", "c/trust.json", "--key", f"{name}/key.pem", "--form", "blind", "--data", f"{name}/kept"]
            with (c.home / f"{name}.log").open("ab") as log:
                c.nodes[name] = subprocess.Popen([*command, "audit", *relays, *flags], cwd=c.home, stdout=log, stderr=log, start_new_session=True)
        need(c.level(), c.brief())
        bring_back(c)
        halted = lambda: [name for name in COMMANDS if (c.home / name / "kept/evidence.bin").exists()]
        wait(lambda: len(halted()) == len(COMMANDS), 15)
        if halted():
            return f"halted: {', '.join(halted())}. {c.brief()}"


judge(test)
