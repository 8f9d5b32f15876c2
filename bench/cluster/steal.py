"""Leaves a process a third of its time, as a busy host does, until SIGTERM. Usage: steal.py PID"""

import os
import signal
import sys
import time

STOPPED_S = 0.004
RUNNING_S = 0.002

pid = int(sys.argv[1])
signal.signal(signal.SIGTERM, lambda *_: sys.exit())
try:
    while True:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(STOPPED_S)
        os.kill(pid, signal.SIGCONT)
        time.sleep(RUNNING_S)
finally:
    os.kill(pid, signal.SIGCONT)
