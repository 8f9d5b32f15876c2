"""The trust file and the roster change three times after a backup. Then the store is lost, with every ledger disk sound and in `c`. After
`anchor found --lost` and the `restore BACKUP` that it advises, the store must have them all. The control starts the old nodes instead."""
from lib import *


def papers(s):
    """Each stored roster and trust file, by its content."""
    folders = [it for it in (s.store / "forever").iterdir() if it.name.startswith(("roster", "trust"))]
    return {file.read_bytes(): str(file.relative_to(s.store))[:44] for folder in folders for file in folder.rglob("*") if file.is_file()}


def trial():
    with Site(apart=False, auditors=3) as s:
        s.up().stream(1, 5, "--stored")
        must("backup", "-c", s.c, s.home / "backup")
        first = json.loads((s.c / "trust.json").read_text())["auditors"][0]
        for step, demand in enumerate((3, 1, 2), 1):
            count = len(papers(s))
            must("auditor", "enrol", "-c", s.c, "--name", first["name"], "--key", first["key"], *["--open"] * (first["form"] == "open"), "--require", demand)
            need(wait(lambda count=count: len(papers(s)) >= count + 2, 30), "the new files were not stored")
            s.stream(5 * step + 1, 5 * step + 5, "--stored")
        time.sleep(5)
        before = papers(s)
        s.level().kill(*s.ledgers, how=signal.SIGTERM)
        need(len(list((s.c / "ledger-1/data/papers").iterdir())) >= len(before), "the disk lacks some")
        shutil.rmtree(s.store)
        said = must("anchor", "found", "-c", s.c, "--lost").stderr
        if not CONTROL:
            said = must("restore", "-c", s.c, s.home / "backup").stderr
            s.copy_out()
        s.kill("relay-1", "prover-1")
        s.up().stream(21, 22, "--stored")
        if not wait(lambda: before.keys() <= papers(s).keys(), 75):
            lost = sorted(before[it] for it in before.keys() - papers(s).keys())
            check = run("check", s.c, "--store").returncode
            return f"lost {len(lost)} of {len(before)}: {', '.join(lost)}. `check --store` exits {check}, and `restore` warned of: {said or 'nothing'}"


judge(trial)
