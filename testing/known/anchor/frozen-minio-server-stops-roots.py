"""MinIO runs on four servers, and one that the nodes do not call freezes. The other three still take writes.
In the control it is killed after 40 s, as the known issue advises."""
from four_servers import OnFourServers
from lib import *

# MinIO gives up a silent peer within about 30 s. This is time for that, and for two of its slow reads.
SECONDS = 100


def trial():
    with OnFourServers(bucket=True, apart=False, disk="size=2g") as s:
        s.up().stream(1, 5, "--stored")
        server = s.servers["minio-3"]
        server.send_signal(signal.SIGSTOP)
        os.waitpid(server.pid, os.WUNTRACED)
        if CONTROL:
            s.put(6, "alice,BTC,1\n", 40)
            s.kill("minio-3")
        answer = s.put(6, "alice,BTC,1\n", SECONDS)
        need(s3_put("/books/other", "", "--max-time", 3), "MinIO takes no write")
        if answer["outcome"] != "saved":
            return f"MinIO takes writes, and no batch was saved in {SECONDS} s"


isolate()
judge(trial)
