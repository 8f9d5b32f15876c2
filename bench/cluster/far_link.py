"""A long link, for kernels without netem. Run it as root in a network namespace of its own.

Whatever is sent to 10.9.N.2 comes back, later, as if from there. So dialling 10.9.N.2 reaches this
same machine over the link. Usage: far_link.py ROUND_TRIP_MS MBIT_S [N]

LOSS_PERCENT in the environment has it lose that share of packets at random.
"""

import collections
import fcntl
import os
import random
import select
import struct
import subprocess
import sys
import time

TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001
QUEUE_S = 0.05
LOSS = float(os.environ.get("LOSS_PERCENT", "0")) / 100

delay_s, bytes_per_s = float(sys.argv[1]) / 2000, float(sys.argv[2]) * 1e6 / 8
number = sys.argv[3] if len(sys.argv) > 3 else "0"
name = f"far{number}"
tun = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TUN_NO_PI))
subprocess.run(["ip", "address", "add", f"10.9.{number}.1/24", "dev", name], check=True)
subprocess.run(["ip", "link", "set", name, "txqueuelen", "10000", "up"], check=True)

in_flight: collections.deque[tuple[float, bytes]] = collections.deque()
free_at = 0.0
while True:
    wait_s = max(in_flight[0][0] - time.monotonic(), 0) if in_flight else None
    if select.select([tun], [], [], wait_s)[0]:
        packet, now = os.read(tun, 65536), time.monotonic()
        if packet[0] >> 4 == 4 and free_at - now < QUEUE_S and random.random() >= LOSS:
            free_at = max(free_at, now) + len(packet) / bytes_per_s
            # Swapping the two addresses leaves every checksum right.
            back = packet[:12] + packet[16:20] + packet[12:16] + packet[20:]
            in_flight.append((free_at + delay_s, back))
    while in_flight and in_flight[0][0] <= time.monotonic():
        os.write(tun, in_flight.popleft()[1])
