"""MinIO runs on four servers. One is down for five batches. It comes back as two others go down, and no disk is lost.
In the control the first stays down too, so that MinIO answers 503."""
import re

from lib import *

# MinIO wants its servers off 127.0.0.1. This address exists only in the script's own network.
HOST = "10.9.9.1"
PORTS = S3_PORT, *range(SPARE_PORT, SPARE_PORT + 3)


class OnFourServers(Site):
    def start_server(self, n):
        drives = (f"http://{HOST}:{port}{self.home}/drives/{k}" for k, port in enumerate(PORTS))
        self.spawn_minio(f"minio-{n}", f":{PORTS[n]}", *drives, MINIO_CI_CD="1")

    def start_minio(self):
        self.mount(self.home / "drives", "size=2g")
        for n in range(4):
            self.start_server(n)

        def is_on_all(name):
            s3_put("/books", "", "--max-time", 3)
            return s3_put(f"/books/{name}", "", "--max-time", 3) and all((self.home / f"drives/{n}/books/{name}").exists() for n in range(4))
        need(wait(lambda: is_on_all(os.urandom(4).hex()), 150), "MinIO does not use every drive")


def trial():
    tool("ip", "addr", "add", HOST, "dev", "lo")
    with OnFourServers(bucket=True, apart=False, disk="size=2g") as s:
        s.up().stream(1, 5, "--stored").kill("minio-3")
        s.stream(6, 10, "--stored").kill("minio-1", "minio-2")
        if not CONTROL:
            s.start_server(3)

        def detail():
            code, status = s.call("ledger-1", "GET", "/v1/status", timeout=2)
            return code == 200 and status.get("detail") or ""
        if advice := wait(lambda: re.search(r"`rootbook (anchor found .*)`", detail()), 40):
            return f"the anchor is sound, and `status` says: {advice.string}"
        need(s.put(11, "alice,BTC,1\n", 3)["outcome"] != "saved", "a batch was saved")


isolate()
judge(trial)
