"""A ledger is upgraded from 2124f31e, and loses its store before a new backup is taken. `restore` from the backup of the upgrade's step 1
exits 0 with no warning, and brings back none of its batches. In the control the backup is this release's."""
import lib
from lib import *

NEW = lib.BIN


def trial():
    lib.BIN = need(os.environ.get("ROOTBOOK_2124F31E"), "it needs ROOTBOOK_2124F31E")
    Site.copy_out = lambda *_: None
    with Site(apart=False, ledgers=1) as s:
        s.x, backup = s.c, s.home / "backup"
        s.up()
        for id in range(1, 11):
            saved(s.submit(id))
        s.level()
        CONTROL or must("backup", "-c", s.c, backup)
        s.kill(*s.nodes, how=signal.SIGTERM)
        lib.BIN = NEW
        must("upgrade", "-c", s.c)
        compact_sooner(s)
        # Stands in for a ledger that has outgrown the caches' 4,096 files.
        s.set("ledger-1", "keep_bytes = 1", "settings.feed.archive")
        s.set("relay-1", "keep_bytes = 1", "settings.archive")
        s.up()
        CONTROL and must("backup", "-c", s.c, backup)
        s.stream(11, 600, "--stored").level()
        time.sleep(15)
        must("backup", "--verify", backup)
        s.kill("ledger-1", "relay-1")
        shutil.rmtree(s.store)
        need("Gap: batches 0 to" in must("anchor", "found", "-c", s.c, "--lost").stdout, "the caches had everything")
        s.start("relay-1")
        restored = must("restore", "-c", s.c, backup)
        s.kill("relay-1", "prover-1")
        s.up()
        if not wait(lambda: s.prove(7).returncode == 0, 20) and "WARN" not in restored.stderr:
            return f"the backup ends at batch 10. `restore` says {restored.stdout.splitlines()[0]!r} with no warning, and then: {s.prove(7).stderr}"


judge(trial)
