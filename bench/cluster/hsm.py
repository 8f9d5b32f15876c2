#!/usr/bin/env python3
"""What a signing key in an HSM adds to a root. It uses a new token of SoftHSM's, unless
ROOTBOOK_HSM_MODULE and its two companions name a real one. ROOTBOOK names the command."""

import os
import subprocess
import tempfile
from pathlib import Path

from limits import ROUNDS, roots


def use_soft_hsm(folder: Path) -> None:
    (folder / "tokens").mkdir()
    (folder / "conf").write_text(f"directories.tokendir = {folder}/tokens\n")
    (folder / "pin").write_text("made-up")
    os.environ.update(
        SOFTHSM2_CONF=str(folder / "conf"),
        ROOTBOOK_HSM_MODULE="/usr/lib/softhsm/libsofthsm2.so",
        ROOTBOOK_HSM_TOKEN="bench",
        ROOTBOOK_HSM_PIN_FILE=str(folder / "pin"),
    )
    line = "softhsm2-util --init-token --free --label bench --pin made-up --so-pin made-up"
    subprocess.run(line.split(), stdout=subprocess.DEVNULL, check=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        if "ROOTBOOK_HSM_MODULE" not in os.environ:
            use_soft_hsm(Path(scratch))
        for _ in range(ROUNDS):
            print(f"p50/p99: file {roots('', '')}, HSM {roots('--hsm', '')}")
