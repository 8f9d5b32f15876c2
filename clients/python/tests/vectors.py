"""Reads the conformance vectors."""

import json
from pathlib import Path
from typing import Any

FOLDER = Path(__file__).resolve().parents[3] / "conformance" / "v1"

Case = dict[str, Any]


def load_cases(pattern: str) -> list[Case]:
    cases = [
        json.loads(line)
        for path in sorted(FOLDER.glob(f"{pattern}.jsonl"))
        for line in path.read_bytes().splitlines()
    ]
    assert cases, f"no vectors match {pattern} in {FOLDER}"
    return cases


def case_name(case: Case) -> str:
    return str(case["name"])


def first_step(pattern: str, name: str) -> Case:
    [case] = [case for case in load_cases(pattern) if case["name"] == name]
    step: Case = case["steps"][0]
    return step
