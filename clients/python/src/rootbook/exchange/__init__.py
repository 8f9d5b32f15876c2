"""The exchange's side: submitting batches, and issuing proof keys (docs/ledger-api.md)."""

from .blocking import Exchange
from .issuer import Issuer
from .outcomes import Outcome, Rejected, Saved, Unknown
from .rows import Amount, Balances, Changes
from .submitter import AsyncExchange

__all__ = [
    "Amount",
    "AsyncExchange",
    "Balances",
    "Changes",
    "Exchange",
    "Issuer",
    "Outcome",
    "Rejected",
    "Saved",
    "Unknown",
]
