import io
import json

import pytest
from vectors import Case, case_name, first_step, load_cases

from rootbook import Refused, Trust, changes, verify_account_statement_file

VECTORS = "optional/account-statements"


@pytest.fixture(autouse=True)
def _small_pieces(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(changes, "_PIECE_BYTES", 7)


def verdict(request: Case, content: str) -> object:
    trust = Trust.from_json(request["trust"])
    earlier = Trust.from_json(request.get("opening_trust", request["trust"]))
    try:
        verified = verify_account_statement_file(trust, io.BytesIO(content.encode()), earlier)
    except Refused:
        return "refused"
    return {"ok": verified.to_json()}


@pytest.mark.parametrize("case", load_cases(VECTORS), ids=case_name)
def test_a_file_read_in_pieces_gets_the_vectors_verdict(case: Case) -> None:
    [step] = case["steps"]
    content = "\ufeff" + json.dumps(step["request"]["statement"], indent=1).replace("\n", "\r\n")
    assert verdict(step["request"], content) == step["expect"]


def test_the_lines_are_not_kept_and_must_still_be_json() -> None:
    request = first_step(VECTORS, "statement: every asset")["request"]
    content = json.dumps(request["statement"])
    document, lines = changes.read_without_changes(io.BytesIO(content.encode()))
    assert (document, lines.count) == (request["statement"] | {"changes": []}, 5)
    for old, new in [
        ('}, {"asset": "ETH"', '} {"asset": "ETH"'),
        ('"changes": [', '"changes": [,'),
        ('"changes": [', '"changes": [], "changes": ['),
        ('"version"', '"changes": [], "version"'),
    ]:
        assert verdict(request, content.replace(old, new, 1)) == "refused"
    assert verdict(request, content[: content.index("time_ms")]) == "refused"
