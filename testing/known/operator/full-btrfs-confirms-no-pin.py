"""The default layout on one machine, on Btrfs. Something else fills the disk, and the operator pins a batch. In the control the disk
is ext4, which writes over a file in place. It needs `mkfs.btrfs`."""
from lib import *


class OnAnImage(Site):
    def mount(self, place, kind):
        image = self.home / "image"
        tool("truncate", "-s", "800M", image)
        tool(f"mkfs.{kind}", "-q", *(("-m", 0) if kind == "ext4" else ()), image)
        tool("mount", "-o", "loop", image, place)
        self.mounts.append(place)


def trial():
    with OnAnImage(apart=False, disk="ext4" if CONTROL else "btrfs") as s:
        s.up().stream(1, 150, "--stored")
        with (s.c.parent / "ballast").open("wb", buffering=0) as ballast:
            for _ in range(30):
                with contextlib.suppress(OSError):
                    while True:
                        ballast.write(bytes(4096))
                with contextlib.suppress(OSError):
                    os.fsync(ballast.fileno())
                time.sleep(0.3)
        if (pinned := run("pin", "-c", s.c, "--batch", 7)).returncode:
            return f"`pin` exits {pinned.returncode}: {pinned.stderr}"


isolate()
judge(trial)
