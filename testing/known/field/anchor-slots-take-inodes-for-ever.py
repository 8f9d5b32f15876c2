"""With the shortest of retentions, 300 batches are saved to a MinIO, and then 300 more. What the bucket keeps for each batch beyond
its retention is counted in inodes, under `anchor/`.

The control has the anchor in etcd, which drops old slots.
"""

from lib import *


def save(site, ids):
    for id in ids:
        saved(site.put(id, "u1,BTC,1\n", 30))


def trial():
    books = "account,asset,balance\n" + "".join(f"u{n},BTC,1000\n" for n in range(200))
    with Site(bucket=True, etcd=CONTROL, apart=False, ledgers=1, books=books) as site:
        site.up()
        must("retention", "-c", site.c, "--keep", "1s", "--drop-older")
        folder = site.home / "minio/books/main/anchor"
        save(site, range(1, 301))
        before = len(list(folder.rglob("*")))
        save(site, range(301, 601))
        floor = lambda: json.loads(must("retention", "-c", site.c, "--json").stdout)["from"]
        need(wait(lambda: floor() >= 300, 120), "nothing expired")
        time.sleep(10)
        files = list(folder.rglob("*"))
        each, size = (len(files) - before) / 300, sum(it.stat().st_blocks for it in files) * 512 / 600
        if each > 0.5 and any(it.name == "010" for it in files):
            return (f"history starts at batch {floor()}, and every batch's slot is still there: {each:.1f} inodes and {size / 1000:.1f} kB each, "
                    f"or {each * 63.1:.0f} million inodes and {size * 0.0631:.0f} GB a year on each drive")


judge(trial)
