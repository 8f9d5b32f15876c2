"""`spool add` is given another user's file, so it waits 2 s to see that it stays still. Its clock is ten minutes slow, and is set during
that wait. In the control the clock is set just after the command. With --submit, `submit` stands in for the spool. It needs root."""
import glob

from lib import *


def trial():
    with Site("--closed-at", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 7200)), ledgers=1) as s:
        spool, file, clock, receipt = (s.home / name for name in ("spool", "1.csv", "clock", "receipt.json"))
        def set_clock(seconds):
            (s.home / "next").write_text(f"{seconds:+}\n")
            (s.home / "next").rename(clock)
        library = need(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1"), "faketime is not installed")[0]
        faked = dict(LD_PRELOAD=library, FAKETIME_TIMESTAMP_FILE=str(clock), FAKETIME_NO_CACHE="1", DONT_FAKE_MONOTONIC="1", NO_FAKE_STAT="1")
        s.up(), spool.mkdir(), s.home.chmod(0o755), tool("chown", "-R", "nobody", spool, s.x), set_clock(-600)
        file.write_text("account,asset,change\nalice,BTC,500\n")
        closed = time.time()
        os.utime(file, (closed - 600, closed - 600))
        words = ("submit", "-c", s.x, "--after", 0) if "--submit" in sys.argv else ("spool", "add", spool)
        job = s.spawn("add", [BIN, *words, file, "--id", 1], faked, user="nobody")
        job.wait(30) if CONTROL else time.sleep(1)
        set_clock(0)
        need(job.wait(30) == 0, s.log("add"))
        "--submit" in sys.argv or must("spool", "drain", spool, "-c", s.x, user="nobody")
        receipt.write_text(need(wait(lambda: s.prove(1).stdout, 60), "no receipt"))
        early = round(closed - ask("verify", receipt, "-c", s.c)["time_ms"] / 1000)
        if abs(early) > 5:
            return f"the signed header is {early} s early"


judge(trial)
