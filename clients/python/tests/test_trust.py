import pytest
from vectors import first_step

from rootbook import Refused, Trust, verify_receipt


def test_an_auditor_counts_from_its_first_batch() -> None:
    request = first_step("receipts", "receipt: a balance")["request"]

    def batch_verified_with(*groups: str) -> int:
        request["trust"]["auditors"][1]["groups"] = list(groups)
        verdict = verify_receipt(Trust.from_json(request["trust"]), request["receipt"])
        return verdict.batch

    assert batch_verified_with("from-batch-2", "from-batch-+3", "from-batch-3\n") == 2
    with pytest.raises(Refused, match="1 cosigners do not meet"):
        batch_verified_with("from-batch-1", "from-batch-3")


def test_a_file_says_where_an_auditor_must_begin_unless_it_is_from_before_its_enrolment() -> None:
    file = first_step("receipts", "receipt: a balance")["request"]["trust"]

    def due_with(*groups: str) -> int | None:
        file["auditors"][1]["groups"] = list(groups)
        return Trust.from_json(file).due_from(bytes.fromhex(file["auditors"][1]["key"]))

    assert due_with() == due_with("from-batch-0") == 0
    assert due_with("from-batch-0", "needed-from-batch-0") == 0
    assert due_with("from-batch-4", "needed-from-batch-9") == 9
    with pytest.raises(Refused, match="lacks its key"):
        Trust.from_json(file).due_from(bytes(32))
