"""The keeper writes a snapshot, in order to let earlier batches expire. Just as it sends the policy that says so, the bucket goes back to before
that snapshot. A merge of blocks takes the same step, but far more batches. The anchor is in etcd. In the control the bucket stays as it is."""
import re

from lib import *


def trial():
    written, has_gone_back = [], threading.Event()

    def watch(data):
        if made := re.match(rb"PUT /(books/main/kept/snapshots/\S+)/manifest", data):
            written.append(made[1].decode())
        elif written and not has_gone_back.is_set() and data.startswith(b"PUT /books/main/forever/policy/"):
            CONTROL or shutil.rmtree(s.home / "minio" / written[0])
            has_gone_back.set()

    with Site(bucket=True, etcd=True, ledgers=1) as s:
        Gate(socket.create_server(("127.0.0.1", SPARE_PORT), backlog=256), S3_PORT, watch)
        s.variables["ledger-1"] = {"AWS_ENDPOINT": f"http://127.0.0.1:{SPARE_PORT}"}
        s.up().stream(1, 200, "--stored")
        must("retention", "-c", s.c, "--keep", "3s", "--drop-older")
        need(has_gone_back.wait(60) and wait(s.floor, 60), "nothing expired")
        if not wait(lambda: run("rebuild", "-c", s.c, "--batch", 150).returncode == 0, 20):
            return f"batch 150 is within the retention, but: {run('rebuild', '-c', s.c, '--batch', 150).stderr}"


judge(trial)
