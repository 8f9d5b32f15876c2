"""The anchor is paused for 3 s. A change hangs, and the operator ends it and runs it again, for as long as it says to.
It must then succeed, and a new node must start. It is tried with `ledger add` and `certificates renew`. It needs etcd.
With --control the anchor is back before the command is repeated."""

from lib import *


def repeated(site, *words):
    anchor = site.servers["etcd"]
    anchor.send_signal(signal.SIGSTOP)
    job = site.spawn("operator", [BIN, *words, "-c", site.c])
    time.sleep(1.5)
    need(job.poll() is None, "the first run did not wait")
    job.terminate()
    job.wait()
    threading.Timer(1.5, anchor.send_signal, [signal.SIGCONT]).start()
    time.sleep(4 * CONTROL)
    for _ in range(4):
        done = run(*words, "-c", site.c)
        if "run this again" not in done.stderr:
            break
    return [f"`{words[0]} {words[1]}` ends with `{done.stderr.strip()}`"] * bool(done.returncode)


def trial():
    with Site(etcd=True) as site:
        site.up().stream(1, 3).level()
        faults = repeated(site, "certificates", "renew")
    with Site(etcd=True) as site:
        site.up().stream(1, 3).level()
        if failed := repeated(site, "ledger", "add", "--at", f"127.0.0.1:{SPARE_PORT}"):
            return "; ".join(faults + failed)
        site.copy_out("ledger-4")
        site.up()
        return "; ".join(faults)


judge(trial)
