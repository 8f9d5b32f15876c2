"""Each request to the bucket takes 1.5 s, and all succeed. Batches are saved, and the proof server is level and in touch.
In the control they take 0.3 s."""

import json
import socket
import threading
import time
import urllib.request

from lib import CONTROL, S3_PORT, SPARE_PORT, Gate, Site, judge, need


def trial():
    delay, saved, answers = 0, [], []

    def watch(data):
        if data.startswith((b"PUT /", b"GET /", b"HEAD /")):
            time.sleep(delay)

    def submit():
        while time.monotonic() < end:
            if (answer := site.submit(4 + len(saved))).get("outcome") == "saved":
                saved.append(answer["batch"])

    with Site(bucket=True) as site:
        Gate(socket.create_server(("127.0.0.1", SPARE_PORT), backlog=256), S3_PORT, watch)
        site.variables = {name: {"AWS_ENDPOINT": f"http://127.0.0.1:{SPARE_PORT}"} for name in site.ledgers}
        site.up().stream(1, 3, "--stored").level()
        delay, end = 0.3 if CONTROL else 1.5, time.monotonic() + 50
        (writer := threading.Thread(target=submit)).start()
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        while time.monotonic() < end:
            body = json.dumps({"tags": ["00" * 32]}).encode()
            answer = json.load(opener.open(site.members["prover-1"]["public_url"] + "/v1/proofs", body, 10))
            if saved and answer["batch"] >= saved[-1]:
                answers.append(answer["stale"])
            time.sleep(0.1)
        writer.join()
        need(len(saved) > 4 and answers, f"only {len(saved)} batches were saved")
        if sum(answers) > len(answers) // 20:
            return f"{len(saved)} batches were saved in 50 s, and {sum(answers)} of {len(answers)} answers at the newest root said stale"


judge(trial)
