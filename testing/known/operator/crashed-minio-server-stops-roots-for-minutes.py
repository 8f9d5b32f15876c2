"""MinIO runs on four servers behind a balancer, which turns to another at once. The server in use is killed while it serves a request
for a slot. The other three take writes. In the control the nodes are paused for a moment first, so that it dies with no request."""
from four_servers import PORTS, OnFourServers
from lib import *

BALANCER = SPARE_PORT + 5
SECONDS = 40


def trial():
    balancer = Gate(socket.create_server(("127.0.0.1", BALANCER)), PORTS[0])
    os.environ["AWS_ENDPOINT"] = f"http://127.0.0.1:{BALANCER}"
    with OnFourServers(bucket=True, apart=False, disk="size=2g") as s:
        s.up().stream(1, 5, "--stored")
        id, is_sent = 5, threading.Event()
        balancer.watch = lambda data: data.startswith(b"PUT /books/main/anchor/") and is_sent.set()
        for turn, delay in enumerate((0.004, 0.008, 0.002, 0.012)):
            old, new = turn % 2, 1 - turn % 2

            def crash():
                is_sent.wait()
                time.sleep(delay)
                balancer.to = PORTS[new]
                s.kill(f"minio-{old}")
            id += 1
            is_sent.clear()
            crashing = threading.Thread(target=crash)
            if CONTROL:
                s.pause(*s.nodes)
                time.sleep(2)
                is_sent.set()
                crash()
                s.resume(*s.nodes)
            else:
                crashing.start()
            began = time.monotonic()
            if s.put(id, "alice,BTC,1\n", SECONDS)["outcome"] != "saved":
                need(s3_put("/books/other", "", "--max-time", 5, "--connect-to", f"::127.0.0.1:{BALANCER}"), "MinIO takes no write")
                s.put(id, "alice,BTC,1\n", 150)
                return f"MinIO takes writes, and the next root took {time.monotonic() - began:.0f} s after crash {turn + 1}"
            CONTROL or crashing.join()
            s.start_server(old)
            need(wait(lambda: answers(PORTS[old], "/minio/health/cluster"), 60), "the server did not come back")
            time.sleep(8)
            id += 1
            saved(s.put(id, "alice,BTC,1\n", SECONDS))


isolate()
judge(trial)
