"""Runs after the other files."""

from contract import DOCUMENTED, PROVOKED

# These need a disk that is full or stuck, which the ledger's own tests have.
NEED_A_BAD_DISK = {
    ("getOutcome", 507),
    ("changeSigningKey", 507),
    ("changeSigningKey", 429),
    ("raiseMaxRows", 507),
    ("raiseMaxRows", 429),
}


def test_every_documented_status_was_provoked() -> None:
    assert DOCUMENTED - PROVOKED == NEED_A_BAD_DISK
