"""`join` for an auditor is killed at each of its renames in turn, in a fresh copy of the auditor's folder. Each time the
same command is run again, and the folder must then be one whose node starts. It needs strace.
With --control no run is killed."""

from lib import *


def trial():
    with Site(ledgers=1, auditors=3) as site:
        site.up().stream(1, 3).level()
        fresh, folder = site.home / "fresh", site.m / "regulator"
        key = need(ask("auditor", "keygen", fresh, "--name", "regulator").get("key"), "keygen")
        token = need(ask("auditor", "enrol", "-c", site.c, "--name", "regulator", "--key", key, "--require", 3, "--invite").get("token"), "enrol")
        renames, stuck = "rename,renameat,renameat2,link,linkat", []
        for nth in range(1, 20):
            copy(fresh, folder)
            kill = ["strace", "-f", "-o", os.devnull, "-e", f"trace={renames}", "-e", f"inject={renames}:signal=KILL:when={nth}"]
            first = subprocess.run([*kill * (not CONTROL), BIN, "join", folder, "--token", token], capture_output=True, text=True)
            need(first.returncode in (0, -9, 137), f"the first run: {first.returncode} {first.stderr}")
            again = run("join", folder, "--token", token)
            site.start("regulator")
            has_ended = lambda: site.nodes["regulator"].poll() is not None
            need(wait(lambda: has_ended() or "the start is over" in site.log("regulator"), 40), "the node neither starts nor ends")
            print(nth, first.returncode, sorted(it.name for it in folder.iterdir()), again.stderr.strip(), "; the node ends" * has_ended())
            if has_ended():
                stuck.append(f"killed at rename {nth}, the repeat says `{again.stderr.strip().replace(str(site.m), '')}`, and the node says `{site.log('regulator').splitlines()[-1].replace(str(site.m), '')}`")
            site.kill("regulator")
            (site.home / "regulator.log").unlink()
            if first.returncode == 0:
                need(CONTROL or nth > 1, "no run was killed")
                return stuck and f"{len(stuck)} of {nth - 1} kills: {stuck[0]}"


judge(trial)
