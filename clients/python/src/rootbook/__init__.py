"""A verifier and an auditor for the Rootbook protocol, version 1.

The exchange's side is in `rootbook.exchange`.
"""

from .errors import Refused
from .evidence import verify_evidence
from .proofs import verify_proof
from .receipts import VerifiedReceipt, verify_joint_receipt, verify_receipt
from .statements import VerifiedStatement, verify_statement
from .trust import Trust

__all__ = [
    "Refused",
    "Trust",
    "VerifiedReceipt",
    "VerifiedStatement",
    "verify_evidence",
    "verify_joint_receipt",
    "verify_proof",
    "verify_receipt",
    "verify_statement",
]
