"""The ways in which a check can fail."""


class Refused(Exception):
    """The input is invalid or damaged, and nothing has changed."""


class Halted(Exception):
    """The ledger signed something wrong, and `evidence` shows it."""

    def __init__(self, fault: str, evidence: bytes) -> None:
        super().__init__(fault)
        self.fault = fault
        self.evidence = evidence

    def __reduce__(self) -> tuple[object, ...]:
        return (Halted, (self.fault, self.evidence))


class StateDamaged(Exception):
    """Replay failed but its evidence is unfounded, so the auditor's own state is wrong."""


def require(condition: object, otherwise: str) -> None:
    if not condition:
        raise Refused(otherwise)
