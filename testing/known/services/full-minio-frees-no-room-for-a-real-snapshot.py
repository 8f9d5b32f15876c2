"""MinIO's disk fills under a ledger of 200,000 entries, and the operator shortens the retention. The anchor is in etcd.
In the control the ledger has 200 entries, so that its snapshot is small, and the disk is just as full."""

from lib import *


def fill(disk):
    with (disk / "ballast").open("wb", buffering=0) as ballast:
        for _ in range(10):
            with contextlib.suppress(OSError):
                while True:
                    ballast.write(bytes(4096))
            time.sleep(0.3)


def trial():
    with Site() as site:
        in_memory(site, "2g")
        disk = site.home / "minio"
        disk.mkdir()
        tool("mount", "-t", "tmpfs", "-o", "size=120m", "tmpfs", disk)
        site.start_minio()
        site.init("--store", "s3://books/main", "--anchor", f"etcd://{site.start_etcd()[0]}/books", "--slice-bits", 4, ledgers=1,
                  accounts=200 if CONTROL else 200_000).up().save(300)
        need(wait(lambda: names_in("main/recent/reserve/whole") and any("/256/" in it or "/257/" in it or "/193/" in it or "/192/" in it
                                                                        for it in names_in("main/recent/small-blocks/")), 60), "not packed")
        time.sleep(3)
        fill(disk)
        must("retention", "-c", site.c, "--keep", "5s", "--drop-older")
        if not wait(lambda: time.sleep(1) or json.loads(must("retention", "-c", site.c, "--json").stdout)["from"], 200):
            said = [line for line in site.log("ledger-1").splitlines() if 'chore="floor"' in line]
            return f"200 s later nothing has expired, and {len(names_in('main/recent/reserve/0'))} pieces of the reserve are unspent: {said[-1:]}"


own_mounts()
judge(trial)
