"""level.py ROOTBOOK CLUSTER SECONDS SKIP: waits until every node whose name does not match SKIP is level."""

import json
import re
import subprocess
import sys
import time
from typing import Any

LEVEL_WITHIN_BATCHES = 4


def is_level(node: dict[str, Any], newest: int) -> bool:
    # A keeper holds no batch.
    batch = newest if node["role"] == "keeper" else node.get("batch") or 0
    return bool(node["state"] == "ready" and batch + LEVEL_WITHIN_BATCHES >= newest)


def main(rootbook: str, cluster: str, seconds: str, skip: str) -> None:
    began = time.time()
    while True:
        asked = subprocess.run([rootbook, "status", "-c", cluster, "--json"], capture_output=True, check=False)
        status = json.loads(asked.stdout or "{}")
        newest = status.get("batch") or 0
        nodes = [node for node in status.get("nodes", []) if not re.fullmatch(skip, node["name"])]
        behind = [node for node in nodes if not is_level(node, newest)]
        if (nodes and not behind) or time.time() > began + float(seconds):
            break
        time.sleep(1)
    print(f"after {time.time() - began:.0f} s: batch {newest}, stored {status.get('stored')}, {len(behind)} behind")
    for node in behind[:12]:
        print(node["name"], node["state"], node.get("batch"), (node.get("detail") or "")[:160])
    sys.exit(bool(behind or not nodes))


if __name__ == "__main__":
    main(*sys.argv[1:])
