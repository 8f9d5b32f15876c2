"""A needed auditor, in Python, is enrolled as open and runs with `--form blind` (or HOW=slices: as two processes of one key, with
half of the slices each). It is level, and its cosignatures count. It is replaced. With --control it runs as it was enrolled."""
from lib import *
use_python_client()
HOW = "whole" if CONTROL else os.environ.get("HOW", "blind")


def trial():
    with Site() as site:
        site.init(BOOKS, "--slice-bits", 2).up()
        enrol(site, "maker", keygen(site, "maker", "--open"), "--open", "--require", 2)
        if HOW != "slices":
            audit(site, "maker", "python", "blind" if HOW == "blind" else "open")
        for half in ("0-1", "2-3") if HOW == "slices" else ():
            site.spawn(half, [*python_command(), "audit", "--relay", site.members["relay-1"]["address"], "--ca", "c/maker/ca.pem", "--trust", "c/maker/trust.json",
                              "--key", "maker/key.pem", "--form", "open", "--slices", half, "--data", f"maker/{half}"], {"PYTHONPATH": str(CHECKOUT / "clients/python/src")})
        save(site, 10)
        need(wait(lambda: prove(site, 10).returncode == 0, 30), "it does not cosign")
        (site.home / "receipt").write_text(prove(site, 10).stdout)
        replace = ("auditor", "enrol", "-c", site.dir, "--name", "next", "--key", keygen(site, "next"), "--replaces", "maker")
        done = run(*replace)
        if done.returncode == 0:
            return True, "it is replaced"
        advice = need(re.search(r"add (--last-batch .*)", done.stderr), done.stderr)[1]
        need(run(*replace, *advice.split()).returncode == 0, "the advice is refused")
        checked = run("verify", "--trust", site.dir, site.home / "receipt")
        return False, f"{done.stderr}With that advice, verify of a saved receipt exits {checked.returncode}: {checked.stdout}{checked.stderr}"


main(trial)
