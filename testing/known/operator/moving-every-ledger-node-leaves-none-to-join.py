"""All ledger nodes are stopped for a move to new addresses, and the operator has none of their folders.
Each is moved, and the first token is then used. In the control ledger-3 stays where it is, and starts again."""
from libcontrol import *


def trial():
    with Far() as s:
        s.up()
        saved(s.submit(1))
        ledgers = s.ledgers
        s.level().kill(*ledgers)
        moved = ledgers[:2] if CONTROL else ledgers
        answers = [ask("move", "-c", s.c, name, "--to", f"127.0.0.1:{SPARE_PORT + n}", "--gone") for n, name in enumerate(moved)]
        need("token" in answers[0], f"no token: {answers[0]}")
        s.start(*ledgers[len(moved):])
        joined = run("join", s.home / "new", "--token", answers[0]["token"])
        if joined.returncode:
            return f"`move` has shut out every ledger node, and none is left to take its tokens: {joined.stderr}"


judge(trial)
