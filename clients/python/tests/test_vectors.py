import pytest
from vectors import Case, case_name, load_cases

from rootbook import Trust, verify_evidence
from rootbook.conform import Responder


@pytest.mark.parametrize("case", load_cases("**/*"), ids=case_name)
def test_every_step_gets_the_expected_answer(case: Case) -> None:
    responder = Responder()
    for step in case["steps"]:
        answer, expected = responder.answer(step["request"]), step["expect"]
        if expected == "refused":
            assert list(answer) == ["refused"]
        elif "halted" in expected:
            keyring = Trust.from_json(case["steps"][0]["request"]["trust"]).keyring
            fault = verify_evidence(keyring, bytes.fromhex(str(answer["halted"])))
            assert fault.removeprefix("bad slice: ") == expected["halted"]["fault"]
        else:
            assert answer == expected
