"""A ledger of 76499c28 (ROOTBOOK_76499C28) has been upgraded. Its nodes are down, as after a power cut. `split-keys` is killed once the anchor has its control record, before the
cluster folder has, and is repeated until it exits 0. In the control it is not killed. It needs `cc`, for a library that only times the kill."""
import lib
from lib import *

KILLER = r"""
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int has_new_keys;
int fsync(int file) {
    char link[40], path[1024] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    readlink(link, path, sizeof path - 1);
    if (has_new_keys && strstr(path, "/exchange/")) kill(getpid(), SIGKILL);
    has_new_keys |= strstr(path, "/admin") != 0;
    return syscall(SYS_fsync, file);
}
int fdatasync(int file) { return fsync(file); }
"""


def trial():
    new, lib.BIN = lib.BIN, need(os.environ.get("ROOTBOOK_76499C28"), "ROOTBOOK_76499C28 is not set")
    with Site(ledgers=1, apart=False) as s:
        s.up().stream(1, 3).kill(*s.nodes, how=signal.SIGTERM)
        lib.BIN = new
        s.up().stream(4, 5, "--stored").kill(*s.nodes)
        if not CONTROL:
            tool("cc", "-w", "-shared", "-fPIC", "-xc", "-", "-o", s.home / "killer.so", input=KILLER)
            need(run("split-keys", "-c", s.c, env=os.environ | {"LD_PRELOAD": str(s.home / "killer.so")}).returncode < 0, "it was not killed")
        need(wait(lambda: run("split-keys", "-c", s.c).returncode == 0, 20), "no repeat succeeds")
        s.up()
        pin = run("pin", "-c", s.c, "--batch", 2)
        if pin.returncode:
            must("split-keys", "-c", s.c)
            need(run("pin", "-c", s.c, "--batch", 2).returncode, "one more repeat mends it")
            return f"`split-keys` has exited 0 twice, and `pin` says: {pin.stderr}"


judge(trial)
