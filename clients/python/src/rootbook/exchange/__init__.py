"""The exchange's side: submitting batches, and issuing proof keys (clients/README.md)."""

from .blocking import Exchange, OpenBatch
from .issuer import Issuer
from .outcomes import Outcome, Rejected, Saved, Unknown
from .rows import Amount, Balances, Changes
from .submitter import AsyncExchange, AsyncOpenBatch

__all__ = [
    "Amount",
    "AsyncExchange",
    "AsyncOpenBatch",
    "Balances",
    "Changes",
    "Exchange",
    "Issuer",
    "OpenBatch",
    "Outcome",
    "Rejected",
    "Saved",
    "Unknown",
]
