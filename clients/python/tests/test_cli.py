import json
import subprocess
import sys
from pathlib import Path

import pytest
from vectors import first_step

from rootbook.cli import main

BALANCE = first_step("receipts", "receipt: a balance")
RECEIPT = json.dumps(BALANCE["request"]["receipt"])


def verify(folder: Path, receipt: str) -> int:
    (folder / "trust.json").write_text(json.dumps(BALANCE["request"]["trust"]))
    (folder / "receipt.json").write_text(receipt)
    return main(["verify", str(folder / "receipt.json"), "--trust", str(folder / "trust.json")])


def test_verify_prints_what_holds(tmp_path: Path, capsys: pytest.CaptureFixture[str]) -> None:
    assert verify(tmp_path, RECEIPT) == 0
    assert json.loads(capsys.readouterr().out) == BALANCE["expect"]["ok"]


@pytest.mark.parametrize(
    "receipt",
    ["", "[]", json.dumps(RECEIPT), '{"balance": "999", ' + RECEIPT[1:]],
    ids=["empty", "array", "quoted", "repeated field"],
)
def test_verify_refuses(tmp_path: Path, capsys: pytest.CaptureFixture[str], receipt: str) -> None:
    assert verify(tmp_path, receipt) == 1
    assert capsys.readouterr().err.startswith("refused: ")


def test_a_missing_file_is_not_a_refusal(tmp_path: Path) -> None:
    assert main(["verify", str(tmp_path / "none"), "--trust", str(tmp_path / "none")]) == 2


def test_proof_shows_an_absence(tmp_path: Path, capsys: pytest.CaptureFixture[str]) -> None:
    (tmp_path / "proof").write_text("5242500100\n")
    assert main(["proof", str(tmp_path / "proof"), "--root", "00" * 32, "--path", "ab" * 32]) == 0
    assert json.loads(capsys.readouterr().out) == {"values": [None]}


def test_conform_answers_every_line() -> None:
    lines = ["not json", '{"op": "dance"}', '{"op": "batch"}', json.dumps(BALANCE["request"])]
    command = [sys.executable, "-m", "rootbook", "conform"]
    output = subprocess.check_output(command, input="\n".join(lines), text=True)
    answers = [list(json.loads(line)) for line in output.splitlines()]
    assert answers == [["refused"], ["unsupported"], ["refused"], ["ok"]]
