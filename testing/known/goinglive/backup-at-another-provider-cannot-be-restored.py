"""The backup goes to a bucket on a second server, with keys of its own, and verifies there. A restore must then be able to use it: in
place with either set of variables, or once every object is downloaded to a folder. With --control the backup goes to a folder."""

import re
from lib import *

OTHER = f"http://127.0.0.1:{SPARE_PORT}"


def get(path):
    done = subprocess.run(["curl", "-fsS", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3", "-u", f"{S3_KEY}:{S3_SECRET}",
                           "-H", f"x-amz-content-sha256: {hashlib.sha256().hexdigest()}", OTHER + path], capture_output=True)
    need(done.returncode == 0, done.stderr)
    return done.stdout


def trial():
    with Site(bucket=True) as s:
        (s.home / "elsewhere/copy").mkdir(parents=True)
        s.spawn_minio("elsewhere", f"127.0.0.1:{SPARE_PORT}", s.home / "elsewhere")
        need(wait(lambda: answers(SPARE_PORT, "/minio/health/cluster"), 40), "the second MinIO did not start")
        s.up().stream(1, 5, "--stored")
        there, folder = os.environ | {"AWS_ENDPOINT": OTHER}, s.home / "downloaded"
        place = folder if CONTROL else "s3://copy/main"
        must("backup", "-c", s.c, place, env=there)
        must("backup", "--verify", place, "--trust", s.c / "trust.json", env=there)
        for name in [] if CONTROL else need(re.findall("<Key>main/(.*?)</Key>", get("/copy?list-type=2").decode()), "no objects"):
            (folder / name).parent.mkdir(parents=True, exist_ok=True)
            (folder / name).write_bytes(get(f"/copy/main/{name}"))
        ways = {"with the store's variables": (place, os.environ), "with the backup's": (place, there), "downloaded": (folder, os.environ)}
        drills = {way: run("restore", "-c", s.c, "--drill", source, env=variables) for way, (source, variables) in ways.items()}
        if all(drill.returncode for drill in drills.values()):
            return "the backup verifies, and no restore can use it. " + " ".join(f"[{way}] {drill.stderr[:170]}" for way, drill in drills.items())


judge(trial)
