"""The history fills the disk of a MinIO that keeps versions, and the operator shortens the retention. The anchor is in etcd.
In the control the bucket keeps no versions. It needs curl."""
from lib import *

VERSIONS = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"


class SmallBucket(Site):
    def start_minio(self):
        # `init` tries an object of 64 MiB, so the disk shrinks only afterwards.
        self.mount(self.home / "minio", "size=400m")
        super().start_minio()
        if not CONTROL:
            need(s3_put("/books?versioning=", VERSIONS, "--retry", 5), "the bucket keeps no versions")


def trial():
    with SmallBucket(bucket=True, etcd=True, ledgers=1) as s:
        tool("mount", "-o", f"remount,size={shutil.disk_usage(s.home / 'minio').used + (12 << 20)}", s.home / "minio")
        s.up().stream(1, 3000)
        need(wait(lambda: "wait for the store" in s.table(), 90), "the bucket did not fill")
        time.sleep(8)
        shortened = run("retention", "-c", s.c, "--keep", "5s", "--drop-older")
        if not wait(lambda: s.floor() > 0, 90 if CONTROL else 40):
            return f"40 s later nothing has expired. `retention` exited {shortened.returncode}: {shortened.stderr[:300]}"


isolate()
judge(trial)
