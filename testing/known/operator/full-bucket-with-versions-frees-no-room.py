"""The history fills the disk of a MinIO that keeps versions, and the operator shortens the retention. The anchor is in etcd.
In the control the bucket keeps no versions. It needs curl."""
from lib import *
import hashlib

VERSIONS = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"


class SmallBucket(Site):
    def start_minio(self):
        self.mount(self.home / "minio", "size=12m")
        super().start_minio()
        if not CONTROL:
            tool("curl", "-fsS", "--noproxy", "*", "--retry", 5, "--aws-sigv4", "aws:amz:us-east-1:s3", "-u", "madeupkey:madeupsecret1234",
                 "-H", f"x-amz-content-sha256: {hashlib.sha256(VERSIONS.encode()).hexdigest()}", "-H", "content-type: text/xml",
                 "-X", "PUT", "-d", VERSIONS, f"http://127.0.0.1:{S3_PORT}/books?versioning=")


def trial():
    with SmallBucket(bucket=True, etcd=True, ledgers=1) as s:
        s.up().stream(1, 3000)
        need(wait(lambda: "wait for the store" in s.table(), 90), "the bucket did not fill")
        time.sleep(8)
        shortened = run("retention", "-c", s.c, "--keep", "5s", "--drop-older")
        if not wait(lambda: s.floor() > 0, 90 if CONTROL else 40):
            return f"40 s later nothing has expired. `retention` exited {shortened.returncode}: {shortened.stderr[:300]}"


isolate()
judge(trial)
