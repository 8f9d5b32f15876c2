"""The default layout on one machine: the store is a folder beside the nodes. The disk fills, and the operator pins a batch
before shortening the retention, which disasters.md says that a full disk takes. In the control the disk has room."""

from lib import *


def trial():
    with Site() as site:
        disk = site.home / "disk"
        disk.mkdir()
        tool("mount", "-t", "tmpfs", "-o", "size=800m", "tmpfs", disk)
        site.at_end.append(lambda: subprocess.run(["umount", "--lazy", disk]))
        site.c = disk / "c"
        site.init("--slice-bits", 2).up().save(150)
        need(wait(lambda: stored(site) == 150, 30), "not stored")
        if not CONTROL:
            with (disk / "ballast").open("wb", buffering=0) as ballast:
                for _ in range(30):
                    with contextlib.suppress(OSError):
                        while True:
                            ballast.write(bytes(4096))
                    time.sleep(0.3)
        pinned = run("pin", "-c", site.c, "--batch", 7)
        shortened = run("retention", "-c", site.c, "--keep", "1h", "--drop-older")
        if pinned.returncode or shortened.returncode:
            return f"pin exits {pinned.returncode}, then retention --keep exits {shortened.returncode}: {(shortened.stderr or pinned.stderr)[:300]}"


own_mounts()
judge(trial)
