"""A ledger with a folder anchor has just passed slot 100,000, where the anchor begins a new segment. Its stopped folder is copied,
one more batch is saved, and the copy is put back as `rsync -a --delete` does it: only the files that differ are replaced.
In the control the ledger is young, so its anchor has one segment."""

import filecmp

from lib import *


def sync(source, target):
    for path in target.iterdir():
        if not (source / path.name).exists():
            shutil.rmtree(path) if path.is_dir() else path.unlink()
    for path in source.iterdir():
        to = target / path.name
        if path.is_dir():
            to.mkdir(exist_ok=True)
            sync(path, to)
        elif not (to.exists() and filecmp.cmp(path, to)):
            to.unlink(missing_ok=True)
            shutil.copy2(path, to)


def grow(site, batches):
    ids = range(site.last + 1, site.last + batches + 1)
    lines = "".join(json.dumps(line) + "\n" for n in ids for line in ({"open": n}, {"close": n, "rows": 0}))
    must("stream", "-c", site.c, "--after", site.last, input=lines, timeout=600)
    site.last += batches
    say(site.last, "batches")


def submit(site, account):
    path = f"/v1/batches/{site.last + 1}?after={site.last}"
    code, answer = site.call("ledger-1", "PUT", path, f"account,asset,change\n{account},BTC,1\n")
    return code == 200 and answer


def trial():
    with Site() as site:
        in_memory(site, "4g")
        site.init("--slice-bits", 0, ledgers=1, relays=0, provers=0, auditors=0).up()
        grow(site, 100)
        while not CONTROL and not (site.c / "store/anchor/000000100000.log").exists():
            grow(site, 5000)
        time.sleep(12)
        site.stop(*site.names)
        tool("cp", "-a", site.c, site.home / "copy")
        site.up()
        first = need(wait(lambda: submit(site, "alice"), 30), "the batch was not saved")
        site.stop(*site.names)
        sync(site.home / "copy", site.c)
        site.start("ledger-1")
        if second := wait(lambda: submit(site, "bob"), 30):
            return f"nobody was asked, and one batch was signed twice: {first} and {second}"
        need("copies" in str(site.status("ledger-1")), f"it waits for something else: {site.status('ledger-1')}")


own_mounts()
judge(trial)
