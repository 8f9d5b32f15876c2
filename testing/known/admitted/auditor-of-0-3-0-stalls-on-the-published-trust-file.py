"""An auditor of 0.3.0 (ROOTBOOK_OLDER) gets the published trust.json after `signing-key retire`, and restarts. In the control it gets
its own, as the manual says."""
from lib import *


def trial():
    old = need(os.environ.get("ROOTBOOK_OLDER"), "ROOTBOOK_OLDER is not set")
    Site.copy_out = lambda *_: None
    with Site(apart=False, ledgers=1) as s:
        s.x, audit = s.c, s.home / "audit"
        made = subprocess.run([old, "auditor", "keygen", audit, "--name", "maker", "--json"], capture_output=True, check=True)
        must("auditor", "enrol", "-c", s.c, "--name", "maker", "--key", json.loads(made.stdout)["key"], "--require", 2)
        must("signing-key", "add", "-c", s.c)

        def restart_with(trust):
            s.kill("maker")
            for path in s.c / "maker/ca.pem", s.c / "maker/roster.toml", trust:
                shutil.copy(path, audit)
            s.nodes["maker"] = s.spawn("maker", [old, "node", audit])

        restart_with(s.c / "maker/trust.json")
        s.up()
        must("signing-key", "use", "-c", s.c)
        s.stream(1, 4).level()
        must("signing-key", "retire", "-c", s.c)
        restart_with(s.c / ("maker/trust.json" if CONTROL else "trust.json"))
        s.stream(5, 6)
        if not s.has_receipt(6, 20):
            return f"it does not cosign: {(s.home / 'maker.log').read_text().splitlines()[-1]}"


judge(trial)
