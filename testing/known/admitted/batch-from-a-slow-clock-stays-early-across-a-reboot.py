"""A file is spooled while the machine's clock is an hour slow. The machine reboots, for which a new boot id stands in, and the spool is drained
under a right clock. In the control the clock is set with no reboot."""
import uuid

from lib import *


def ago(seconds):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - seconds))


def trial():
    with Site("--closed-at", ago(7200), ledgers=1) as s:
        spool, file, boot = s.home / "spool", s.home / "1.csv", s.home / "boot_id"
        file.write_text("account,asset,change\nalice,BTC,500\n")
        boot.write_text(f"{uuid.uuid4()}\n")
        s.up()
        tool("faketime", "--exclude-monotonic", "-f", "-1h", BIN, "spool", "add", spool, file, "--id", 1)
        CONTROL or tool("mount", "--bind", boot, "/proc/sys/kernel/random/boot_id")
        must("spool", "drain", spool, "-c", s.x)
        s.stream(2, 3, "--stored").level()
        answer = json.loads(must("prove", "-c", s.c, "alice", "BTC", "--at", ago(1800), "--json").stdout)
        if answer["balance"] != "1000":
            return f"for half an hour before the credit, `--at` proves {answer['balance']} BTC, and not 1000"


isolate()
judge(trial)
