"""The bucket takes 0.4 s for each request. Batches are saved, and the operator pins one. In the control it takes 0.1 s."""

from lib import *


def trial():
    with Site() as site:
        in_memory(site, "2g")
        site.start_minio()
        cable = Cable(PORT + 80, f"127.0.0.1:{PORT + 70}")
        os.environ["AWS_ENDPOINT"] = f"http://{cable.address}"
        site.init("--store", "s3://books/main", "--slice-bits", 2).up().save(10)
        for batch in 1, 2, 3:
            must("pin", "-c", site.c, "--batch", batch)
        time.sleep(8)
        cable.delay = 0.1 if CONTROL else 0.4
        site.save(2)
        if (pinned := run("pin", "-c", site.c, "--batch", 4)).returncode:
            return pinned.stderr


own_mounts()
judge(trial)
