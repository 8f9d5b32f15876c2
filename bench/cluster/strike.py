#!/usr/bin/env python3
"""Runs one ledger node, and strikes it at a close whenever it leads.

Start it on every ledger machine with the same times, beside `bench cluster --start-at`:

    strike.py rootbook c ledger-1 --fault pause --first T --every 5 --count 40

`--first` is a close, by this machine's clock. Faults fall 0 to 8 ms after their close, in turn, so
that they meet each step of the commit. It prints a line for each, and at the end the node's process
id, since the node keeps running. `cut` needs root, `ip`, `--device` and `--peers`.
"""

import argparse
import json
import os
import signal
import socket
import subprocess
import time
from pathlib import Path

LOOK_AHEAD_S = 1.0
OUTAGE_S = 2.0
SINK = "strike-sink"
DELAYS_MS = (0, 2, 4, 6, 8)


def sleep_until(moment: float) -> None:
    time.sleep(max(0.0, moment - time.time()))


class Node:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.pid: int = options.pid or self.start()

    def start(self) -> int:
        folder = os.path.join(self.options.cluster, self.options.name)
        return subprocess.Popen([self.options.rootbook, "node", folder], stdout=subprocess.DEVNULL).pid

    def leads_a_whole_ledger(self) -> bool:
        """A second fault before the last is mended would leave no majority."""
        command = [self.options.rootbook, "status", "--json", "-c", self.options.cluster]
        nodes = json.loads(subprocess.run(command, check=False, capture_output=True).stdout)["nodes"]
        ledger = [node for node in nodes if node["role"] == "ledger"]
        leaders = [node["name"] for node in ledger if node["leader"]]
        return leaders == [self.options.name] and all(node["state"] == "ready" for node in ledger)

    def kill(self) -> None:
        os.kill(self.pid, signal.SIGKILL)
        time.sleep(OUTAGE_S)
        self.pid = self.start()

    def pause(self) -> None:
        os.kill(self.pid, signal.SIGSTOP)
        time.sleep(OUTAGE_S)
        os.kill(self.pid, signal.SIGCONT)

    def cut(self, at: float) -> None:
        """Routes the peers into a dead end. What they send is then dropped too, for coming the wrong way."""
        path_filter = Path(f"/proc/sys/net/ipv4/conf/{self.options.device}/rp_filter")
        setting = path_filter.read_text()
        routes = [f"route add {socket.gethostbyname(peer)} dev {SINK}\n" for peer in self.options.peers]
        subprocess.run(["ip", "link", "add", SINK, "up", "type", "ifb"], check=True)
        try:
            path_filter.write_text("1")
            # Started ahead of time, since starting it takes as long as a commit.
            ip = subprocess.Popen(["ip", "-batch", "-"], stdin=subprocess.PIPE, text=True)
            sleep_until(at)
            ip.communicate("".join(routes))
            if ip.returncode:
                raise SystemExit("ip did not take the routes")
            time.sleep(OUTAGE_S)
        finally:
            subprocess.run(["ip", "link", "del", SINK], check=True)
            path_filter.write_text(setting)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("rootbook")
    parser.add_argument("cluster")
    parser.add_argument("name")
    parser.add_argument("--fault", choices=["kill", "pause", "cut"], required=True)
    parser.add_argument("--first", type=float, required=True, help="Unix time")
    parser.add_argument("--every", type=int, default=5, help="seconds")
    parser.add_argument("--count", type=int, default=40, help="turns; none strikes while a node is down")
    parser.add_argument("--pid", type=int, help="of the node, if it is running already")
    parser.add_argument("--device", help="the network interface to cut")
    parser.add_argument("--peers", nargs="*", default=[], help="every machine to be cut off from")
    options = parser.parse_args()
    if options.fault == "cut" and not (options.device and options.peers):
        parser.error("cut needs --device and --peers")

    node = Node(options)
    for turn in range(options.count):
        close = options.first + turn * options.every
        at = close + DELAYS_MS[turn % len(DELAYS_MS)] / 1000
        sleep_until(close - LOOK_AHEAD_S)
        if not node.leads_a_whole_ledger() or time.time() > close:
            continue
        if options.fault == "cut":
            node.cut(at)
        else:
            sleep_until(at)
            node.kill() if options.fault == "kill" else node.pause()
        print(json.dumps({"fault": options.fault, "node": options.name, "turn": turn}), flush=True)
    print(json.dumps({"pid": node.pid}))


if __name__ == "__main__":
    main()
