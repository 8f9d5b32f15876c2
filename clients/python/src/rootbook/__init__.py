"""A verifier and an auditor for the Rootbook protocol, version 1."""

from .errors import Refused
from .evidence import verify_evidence
from .proofs import verify_proof
from .receipts import VerifiedReceipt, verify_receipt
from .trust import Trust

__all__ = [
    "Refused",
    "Trust",
    "VerifiedReceipt",
    "verify_evidence",
    "verify_proof",
    "verify_receipt",
]
