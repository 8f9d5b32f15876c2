"""A verifier and an auditor for the Rootbook protocol, version 1.

The exchange's side is in `rootbook.exchange`.
"""

from .account_statements import (
    VerifiedAccountStatement,
    verify_account_statement,
    verify_account_statement_file,
)
from .errors import Refused
from .evidence import verify_evidence
from .proofs import verify_proof
from .receipts import VerifiedReceipt, verify_joint_receipt, verify_receipt
from .statements import VerifiedStatement, verify_statement
from .trust import Trust

__all__ = [
    "Refused",
    "Trust",
    "VerifiedAccountStatement",
    "VerifiedReceipt",
    "VerifiedStatement",
    "verify_account_statement",
    "verify_account_statement_file",
    "verify_evidence",
    "verify_joint_receipt",
    "verify_proof",
    "verify_receipt",
    "verify_statement",
]
