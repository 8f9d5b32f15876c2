"""One machine runs the cluster with the default store. `outcome` calls an id rejected, and the machine is then put back to
just before, with its relay. The exchange's folder is on another machine. In the control the machine only restarts."""
from frozen import *


def trial():
    with Site(apart=False) as s:
        s.up().stream(1, 1, "--stored").level()
        time.sleep(2)
        s.at_once(lambda: copy(s.c, s.home / "snapshot"))
        need(run("outcome", "-c", s.x, "--id", 2).returncode == 1, "id 2 is not rejected")
        need(s.put(2, "alice,BTC,-900\n")["outcome"] == "rejected", "the PUT was not fenced at first")
        time.sleep(2)
        s.kill(*s.nodes)
        if not CONTROL:
            for name in *s.names, "store":
                write_back(s.home / "snapshot" / name, s.c / name)
        s.start(*s.names)
        run("outcome", "-c", s.x, "--id", 1, "--timeout", 15)
        again = s.put(2, "alice,BTC,-900\n")
        if again["outcome"] == "saved":
            return "the call that was rejected is saved, though the exchange's folder is current"
        need(again["outcome"] == "rejected" or not CONTROL, "no answer after a plain restart")


judge(trial)
