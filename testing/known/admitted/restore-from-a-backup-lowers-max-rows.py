"""The limit on rows is raised, and a batch uses it. The ledger nodes, the store and the anchor are lost, and the operator restores from a backup,
with a copy of the cluster folder from before. The exchange then sends that batch again. In the control the copy is from afterwards."""
from lib import *

ROWS = "".join(f"user{n},BTC,1\n" for n in range(20))


def trial():
    with Site("--max-rows", 10, bucket=True, etcd=True) as s:
        s.up()
        terms = {path: path.read_bytes() for path in (s.c / "exchange").glob("*.toml")}
        must("max-rows", "-c", s.c, 30, "--now")
        s.copy_out()
        saved(s.submit(1, rows=ROWS))
        s.stream(2, 2, "--stored").level()
        must("backup", "-c", s.c, s.home / "backup")
        s.kill(*s.ledgers, "etcd", "minio")
        shutil.rmtree(s.home / "minio")
        s.start_minio()
        for path, text in ({} if CONTROL else terms).items():
            path.write_bytes(text)
        shutil.rmtree(s.home / "etcd")
        s.start_etcd()
        must("anchor", "found", "-c", s.c, "--lost")
        must("restore", "-c", s.c, s.home / "backup")
        s.copy_out(*s.ledgers)
        s.up()
        if (again := s.submit(1, rows=ROWS)).get("outcome") != "saved":
            return f"id 1 is saved, and its repeat gets {again}"


judge(trial)
