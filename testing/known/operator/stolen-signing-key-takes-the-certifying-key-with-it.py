"""The first signing key is retired routinely. The second leaks, and is retired as stolen, with the first named as not stolen. The certifying
key never leaked. A statement and a proof of absence from the first key's time are then checked under the trust file of that time.
In the control the second key is retired routinely too."""
from lib import *


def change_key(s, next_id, *flags):
    must("signing-key", "add", "-c", s.c)
    s.kill(*s.ledgers)
    s.up()
    must("signing-key", "use", "-c", s.c)
    s.stream(next_id, next_id + 1, "--stored").level()
    must("signing-key", "retire", "-c", s.c, *flags)


def trial():
    with Site(apart=False, ledgers=1) as s:
        s.x, statement, absence = s.c, s.home / "statement.json", s.home / "absence.json"
        s.up().stream(1, 3, "--stored").level()
        statement.write_text(must("statement", "-c", s.c, "alice", "--from-batch", 0, "--to-batch", 3, "--format", "json").stdout)
        absence.write_text(must("prove", "-c", s.c, "carol", "BTC", "--batch", 3).stdout)
        first = json.loads((s.c / "trust.json").read_text())["ledger_keys"][0]["key"]
        change_key(s, 4)
        [of_its_time] = (s.c / "earlier-trust").glob("*.json")
        for evidence in statement, absence:
            must("verify", evidence, "--trust", of_its_time)
        change_key(s, 6, *(() if CONTROL else ("--stolen", "--not-stolen", first)))
        for evidence in statement, absence:
            if (checked := run("verify", evidence, "--trust", of_its_time)).returncode:
                return f"the {evidence.stem} of a key that never leaked no longer verifies: {checked.stdout}{checked.stderr}"


judge(trial)
