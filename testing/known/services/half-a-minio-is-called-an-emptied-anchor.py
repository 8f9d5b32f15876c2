"""MinIO runs on four servers. One is down for five batches. It comes back as two others go down, and no disk is lost.
In the control the first stays down too, so that MinIO answers 503."""

from lib import *

# MinIO wants its servers off 127.0.0.1. This address exists only in the script's own network.
HOST = "10.9.9.1"


def start_server(site, n):
    env = {"MINIO_ROOT_USER": "madeupkey", "MINIO_ROOT_PASSWORD": "madeupsecret1234", "MINIO_UPDATE": "off", "MINIO_BROWSER": "off",
           "MINIO_CALLHOME_ENABLE": "off", "MINIO_CI_CD": "1", "GOMAXPROCS": "2"}
    site.spawn(f"minio-{n}", os.environ["ROOTBOOK_S3_SERVER"], "server", "--address", f":{PORT + 70 + n}", "--certs-dir", site.home / "certs",
               *(f"http://{HOST}:{PORT + 70 + k}{site.home}/drive-{k}" for k in range(4)), env=env)


def status_of(*request, **more):
    with contextlib.suppress(OSError, http.client.HTTPException):
        return s3(*request, timeout=3, **more)[0]


def trial():
    tool("ip", "addr", "add", HOST, "dev", "lo")
    with Site() as site:
        in_memory(site, "2g")
        for n in range(4):
            start_server(site, n)
        need(wait(lambda: status_of("PUT", "/books") in (200, 409), 90), "MinIO did not start")
        is_on_all = lambda name: status_of("PUT", f"/books/{name}") and all((site.home / f"drive-{n}/books/{name}").exists() for n in range(4))
        need(wait(lambda: is_on_all(os.urandom(4).hex()), 60), "MinIO does not use every drive")
        site.init("--store", "s3://books/main", "--slice-bits", 2).up().save(5)
        need(wait(lambda: stored(site) == 5, 30), "not stored")
        site.stop("minio-3", how=signal.SIGKILL)
        site.save(5)
        need(wait(lambda: stored(site) == 10, 30), "not stored")

        site.stop("minio-1", "minio-2", how=signal.SIGKILL)
        if not CONTROL:
            start_server(site, 3)
        advice = wait(lambda: re.search(r"`rootbook (anchor found .*)`", site.status("ledger-1").get("detail") or ""), 40)
        if not advice:
            need(not site.try_to_save(3), "a batch was saved")
            return None
        return f"the anchor is sound, and `status` says: {advice.string}"


own_network()
judge(trial)
