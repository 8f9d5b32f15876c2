"""What befalls the cluster, and what its operator then does by the manual."""

import json
import re
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random
from typing import get_args

from gate import Part, Trouble
from stage import EVERYBODY, LEDGERS, SERVERS, Stage

# The recorder's clock and ours agree only to a few milliseconds.
MARGIN_SECONDS = 0.05


def outage(stage: Stage, part: Part, trouble: Trouble, seconds: float) -> None:
    """A folder can only go away, as if it were unmounted."""
    place = stage.folder / part
    is_away = not stage.gate or trouble in ("refusing", "silent")
    if stage.gate:
        stage.gate.begin(part, trouble)
    else:
        place.rename(place.with_suffix(".away"))
    time.sleep(MARGIN_SECONDS)
    with stage.fault(f"{part}-{'away' if is_away else trouble}", []):
        time.sleep(seconds)
    time.sleep(MARGIN_SECONDS)
    if stage.gate:
        stage.gate.end(part)
    else:
        place.with_suffix(".away").rename(place)


def kill_s3(stage: Stage, part: Part, seconds: float) -> None:
    with stage.fault(f"kill s3-{part}", []):
        stage.end([f"s3-{part}"])
        time.sleep(seconds)
        stage.start_s3(part)


def strike(stage: Stage, kind: str, names: list[str], seconds: float) -> None:
    with stage.fault(kind, names):
        if kind == "pause":
            stage.signal(names, signal.SIGSTOP)
            time.sleep(seconds)
            stage.signal(names, signal.SIGCONT)
            return
        stage.end(names)
        if kind == "wipe":
            wipe(stage, names)
        time.sleep(seconds)
        stage.start(names)


def wipe(stage: Stage, names: list[str]) -> None:
    for name in names:
        shutil.rmtree(stage.cluster / name / "data", ignore_errors=True)


def storm(stage: Stage, random: Random, until_seconds: float) -> None:
    """Up to four faults at once. Only one ledger node ever loses its disk in one storm."""
    wipeable = [random.choice(LEDGERS), "relay-1", "prover-1"]
    while stage.now() < until_seconds * 1e6:
        with ThreadPoolExecutor() as pool:
            faults = []
            victims = [[name] for name in random.sample(EVERYBODY, 2)]
            for names in [EVERYBODY] if random.random() < 0.08 else victims:
                kinds = ["kill", "pause"] + ["wipe"] * 2 * all(it in wipeable for it in names)
                kind = random.choice(kinds)
                faults.append(pool.submit(strike, stage, kind, names, random.uniform(0.1, 4)))
            for part, chance in (("store", 0.7), ("anchor", 0.3)):
                seconds = random.uniform(0.3, 5)
                draw = random.random()
                if draw < 0.08 and f"s3-{part}" in stage.processes:
                    faults.append(pool.submit(kill_s3, stage, part, seconds))
                elif draw < chance:
                    trouble = random.choice(get_args(Trouble))
                    faults.append(pool.submit(outage, stage, part, trouble, seconds))
            for fault in faults:
                fault.result()
        time.sleep(random.uniform(0.2, 2))
    stage.await_whole()


def outages_alone(stage: Stage) -> None:
    """Each is long enough for a root or a proof that waited for its end to show."""
    outages: list[tuple[Part, Trouble]] = [
        ("store", "silent"),
        ("store", "slow"),
        ("store", "full"),
        ("anchor", "silent"),
    ]
    for part, trouble in outages:
        # The recorder too must see the cluster whole.
        time.sleep(3)
        outage(stage, part, trouble, 10)
        stage.await_whole()


def lag(stage: Stage) -> None:
    """Followers fall behind every cache, and come back while the store is away."""
    with ThreadPoolExecutor() as pool:
        away = pool.submit(strike, stage, "kill", ["auditor-1", "auditor-2", "prover-2"], 35)
        time.sleep(33)
        outage(stage, "store", "refusing", 10)
        away.result()
    stage.await_whole()


def put_everything_back(stage: Stage) -> None:
    """Every node's disk and the exchange's folder go back to one snapshot. The store does not."""
    snapshot = stage.folder / "snapshot"
    with stage.fault("roll-back", EVERYBODY):
        stage.signal(EVERYBODY, signal.SIGSTOP)
        time.sleep(0.5)
        subprocess.run(["cp", "-a", "--sparse=always", stage.cluster, snapshot], check=True)
        stage.signal(EVERYBODY, signal.SIGCONT)
        stage.await_whole()
        time.sleep(8)
        stage.end(EVERYBODY)
        stage.tell("disk_loss", stage.now())
        for name in [*EVERYBODY, "exchange"]:
            (stage.cluster / name).rename(snapshot / f"{name}.later")
            (snapshot / name).rename(stage.cluster / name)
        shutil.rmtree(snapshot)
        stage.start(EVERYBODY)
        time.sleep(12)
        stage.say(stage.rootbook("status").stdout)
        stage.end(LEDGERS)
        restore(stage)
        stage.start(LEDGERS)
    stage.await_whole()


def lose_every_server(stage: Stage) -> None:
    """The store was away for the last seconds, so only the exchange has those batches."""
    with stage.fault("wipe", SERVERS), ThreadPoolExecutor() as pool:
        away = pool.submit(outage, stage, "store", "refusing", 3)
        time.sleep(1.5)
        stage.end(SERVERS)
        stage.tell("disk_loss", stage.now())
        wipe(stage, SERVERS)
        away.result()
        restore(stage)
        stage.start(SERVERS)
    stage.await_whole()


def restore(stage: Stage) -> None:
    """Gives each file that a refusal names. Of several submits of an id, it tries the last first."""
    files: dict[int, list[Path]] = {}
    while True:
        began = stage.now()
        ended = stage.rootbook("restore", *(f"--batch={files[id][-1]}" for id in sorted(files)))
        span = {"began": began, "ended": stage.now()}
        command = {"span": span, "exit": ended.returncode, "output": ended.stdout}
        stage.tell("command", {"purpose": "Restore", **command})
        if ended.returncode == 0:
            return
        refusal = json.loads(ended.stdout)["error"]
        if wrong := re.search(r"not the rows of batch \d+, id (\d+)", refusal):
            files[int(wrong[1])].pop()
            continue
        named = re.search(r"\(ids? ([^)]*)\) with --batch", refusal)
        assert named and not files, refusal
        ids = [int(id) for id in re.findall(r"\d+", named[1])]
        id = ids[-1]
        while id >= ids[0]:
            files[id] = sorted(stage.sent.glob(f"{id}-*"), key=lambda file: file.stat().st_mtime)
            id = int(files[id][-1].name.split("-")[1])


def upgrade(stage: Stage) -> None:
    def run(*flags: str) -> None:
        line = [stage.options.rootbook, "upgrade", "-c", stage.cluster, *stage.places(), *flags]
        subprocess.run(line, env=stage.variables, check=True)

    with stage.fault("upgrade", SERVERS):
        run("--ahead")
        stage.end(SERVERS, signal.SIGTERM)
        run()
        stage.install(stage.options.rootbook)
        stage.shrink_caches()
        stage.start(SERVERS)
    stage.await_whole()
