"""A site whose MinIO has four servers. The nodes call the first. Call `isolate` before."""

from lib import *

# MinIO wants its servers off 127.0.0.1. This address exists only in the script's own network.
HOST = "10.9.9.1"
PORTS = S3_PORT, *range(SPARE_PORT, SPARE_PORT + 3)


class OnFourServers(Site):
    def start_server(self, n):
        drives = (f"http://{HOST}:{port}{self.home}/drives/{k}" for k, port in enumerate(PORTS))
        self.spawn_minio(f"minio-{n}", f":{PORTS[n]}", *drives, MINIO_CI_CD="1")

    def start_minio(self):
        tool("ip", "addr", "add", HOST, "dev", "lo")
        self.mount(self.home / "drives", "size=2g")
        for n in range(4):
            self.start_server(n)

        def is_on_all(name):
            s3_put("/books", "", "--max-time", 3)
            return s3_put(f"/books/{name}", "", "--max-time", 3) and all((self.home / f"drives/{n}/books/{name}").exists() for n in range(4))
        need(wait(lambda: is_on_all(os.urandom(4).hex()), 150), "MinIO does not use every drive")
