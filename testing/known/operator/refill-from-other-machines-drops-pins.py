"""The bucket is lost whole, and the ledger's disks are sound, on other machines. The operator follows disasters.md, "The store or its anchor",
in its order. A pin and a longer retention that were confirmed after the last backup must survive. In the control the disks are in `c`."""
from lib import *


def trial():
    with Site(bucket=True, apart=not CONTROL) as s:
        s.up().stream(1, 10, "--stored")
        must("backup", "-c", s.c, s.home / "backup")
        s.stream(11, 20, "--stored").level()
        must("pin", "-c", s.c, "--batch", 15, "--keep", "20years")
        must("retention", "-c", s.c, "--keep", "10years")
        before = ask("retention", "-c", s.c)
        time.sleep(3)
        s.kill("minio")
        shutil.rmtree(s.home / "minio")
        s.start_minio()
        s.kill(*s.ledgers, how=signal.SIGTERM)
        said = [must("anchor", "found", "-c", s.c, "--lost")]
        if not CONTROL:
            s.copy_settings()
            said += [must("upgrade", "--node", s.m / name, "--ahead") for name in s.ledgers]
            said.append(must("anchor", "found", "-c", s.c, "--lost"))
        said.append(must("restore", "-c", s.c, s.home / "backup"))
        s.copy_settings()
        s.copy_out(*s.ledgers)
        s.kill("relay-1", "prover-1")
        s.up().stream(21, 22, "--stored")
        need(wait(lambda: s.prove(15).returncode == 0, 70), "batch 15 is not kept")
        time.sleep(5)
        pins, after = must("pins", "-c", s.c, "--json").stdout, ask("retention", "-c", s.c)
        if os.environ.get("VERBOSE"):
            print(pins, before, after)
        wrong = []
        if '"batch":15' not in pins.replace(" ", ""):
            wrong.append("batch 15 is kept, but its pin is gone.")
        if after["keep_ms"] < before["keep_ms"]:
            wrong.append(f"The retention fell from {before['keep_ms'] // 86400000} days to {after['keep_ms'] // 86400000}.")
        if wrong:
            return " ".join(wrong) + " Warnings: " + (" ".join(done.stderr for done in said).strip() or "none")


judge(trial)
