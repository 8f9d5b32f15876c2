"""Times a blind delta's worth of bytes over far_link.py, every 500 ms, from due to received.

Usage: far_bursts.py CONGESTION_CONTROL [trickle]
"""

import socket
import sys
import threading
import time

BURST_BYTES, BURSTS, WARM_UP = 3_200_000, 120, 20
TRICKLE_BYTES = 4 if "trickle" in sys.argv else 0

listener = socket.create_server(("10.9.0.1", 0))
receiver = socket.create_connection(("10.9.0.2", listener.getsockname()[1]))
sender = listener.accept()[0]
sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, sys.argv[1].encode())
sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
due = [time.monotonic() + burst / 2 for burst in range(BURSTS)]


def send() -> None:
    for time_due in due:
        time.sleep(max(time_due - time.monotonic(), 0))
        sender.sendall(bytes(BURST_BYTES))
        for tenth in range(1, 1 + TRICKLE_BYTES):
            time.sleep(max(time_due + tenth / 10 - time.monotonic(), 0))
            sender.sendall(bytes(1))


threading.Thread(target=send).start()
times_ms = []
for time_due in due:
    receiver.recv(BURST_BYTES, socket.MSG_WAITALL)
    times_ms.append(round(1000 * (time.monotonic() - time_due)))
    receiver.recv(TRICKLE_BYTES, socket.MSG_WAITALL)
steady = sorted(times_ms[WARM_UP:])
print(*sys.argv[1:], "median", steady[len(steady) // 2], "worst", steady[-1], "ms")
