"""Release 0.3.0 (ROOTBOOK_OLDER) revokes an auditor, and after the upgrade it is marked as not stolen in `c` alone. In the control,
the servers get the marked file too."""
import lib
from libcontrol import *


def trial():
    new, lib.BIN = lib.BIN, need(os.environ.get("ROOTBOOK_OLDER"), "ROOTBOOK_OLDER is not set")
    Site.copy_out = lambda *_: None
    with Site(apart=False, ledgers=1, auditors=3) as s:
        s.x = s.c
        saved(s.up().submit(1))
        must("auditor", "revoke", "-c", s.c, "--name", "auditor-3")
        s.kill(*s.nodes, how=signal.SIGTERM)
        lib.BIN, names = new, s.names
        must("upgrade", "-c", s.c)
        s.m = s.home / "m"
        s.m.mkdir()
        for name in names:
            (s.c / name).rename(s.m / name)
        s.start(*names)
        s.level()
        trust, roster = json.loads((s.c / "trust.json").read_text()), s.c / "exchange/roster.toml"
        trust["auditors"][2]["groups"] = ["retired-not-stolen"]
        for path in [s.c / "trust.json", *s.c.glob("*/trust.json"), *(s.m.glob("*/trust.json") if CONTROL else ())]:
            path.write_text(json.dumps(trust))
        roster.write_text("".join(line for line in roster.read_text().splitlines(True) if not line.startswith("# trust file")))
        done = run("auditor", "revoke", "-c", s.c, "--name", "auditor-3", "--last-batch", 1, "--not-stolen")
        if done.returncode == 0 and not wait((s.m / "prover-1/control-0.json").exists, 15) and "record" not in s.table():
            return f"the running servers take no record, and `status` does not say so. The command said: {done.stdout}{done.stderr}"


judge(trial)
