"""MinIO's disk and every server's are put back to one snapshot. The exchange uses curl. In the control MinIO's disk stays as it is."""
from lib import *


def trial():
    with Site(bucket=True) as s:
        folders = ["m"] if CONTROL else ["m", "minio"]
        s.up().stream(1, 3, "--stored").level().kill(*s.nodes, "minio")
        for name in folders:
            copy(s.home / name, s.home / "snapshot" / name)
        s.start_minio()
        first = saved(s.up().put(4, "alice,BTC,500\n"))
        s.level().kill(*s.nodes, "minio")
        for name in folders:
            copy(s.home / "snapshot" / name, s.home / name)
        s.start_minio()
        s.start(*s.names)
        return fork(first, s.put(4, "alice,BTC,-900\n"))


judge(trial)
