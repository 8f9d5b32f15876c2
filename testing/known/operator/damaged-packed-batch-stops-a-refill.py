"""The store is emptied, and refilled from ledger disks on other machines with `--ahead`. The object of batch 2, which a block
has too, is then damaged. `--ahead` is repeated, and `anchor found --lost` should finish. In the control nothing is damaged."""
from lib import *

# It must lie before the first snapshot of the refill, whose batch depends on how far compaction has come.
VICTIM = 2


def trial():
    with Site() as s:
        def send():
            for name in s.ledgers:
                must("upgrade", "--node", s.m / name, "--ahead")

        s.up().stream(1, 140, "--stored").level().kill(*s.nodes)
        for folder in filter(Path.is_dir, list(s.store.iterdir())):
            shutil.rmtree(folder)
        must("anchor", "found", "-c", s.c, "--lost")
        s.copy_settings()
        send()
        need((s.store / "recent/small-blocks" / number(1) / "manifest").exists(), "no block has it")
        if not CONTROL:
            flip(s.store / "recent/batches" / number(VICTIM), 60)
        for _ in range(3):
            send()
            if (done := run("anchor", "found", "-c", s.c, "--lost")).returncode == 0:
                break
        else:
            said = done.stderr.strip()
            (s.store / "recent/batches" / number(VICTIM)).unlink()
            send()
            return f"three runs said: {said}. With that object deleted, it exits {run('anchor', 'found', '-c', s.c, '--lost').returncode}"
        s.copy_settings()
        s.up().stream(141, 141, "--stored")
        need(s.has_receipt(141, 30), "no proof")


judge(trial)
