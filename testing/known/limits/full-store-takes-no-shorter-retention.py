#!/usr/bin/env python3
"""The disk of a folder store is full, and the operator shortens the retention to make room. In the control, it still has some."""
import contextlib
from lib import *


def trial():
    if "OWN_MOUNTS" not in os.environ:
        os.execvpe("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
    with tempfile.TemporaryDirectory() as disk, contextlib.ExitStack() as stack:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "tmpfs", disk], check=True)
        stack.callback(subprocess.run, ["umount", disk])
        s = stack.enter_context(Site("--store", f"{disk}/store"))
        s.up().stream(1, 200)
        if not CONTROL:
            with contextlib.suppress(OSError):
                Path(disk, "other").write_bytes(bytes(8 << 20))
        if (done := run("retention", "-c", s.c, "--keep", "2s")).returncode:
            need("the store is full" in done.stderr, done.stderr)
            return "a full store refuses the command that would make room in it"


judge(trial)
