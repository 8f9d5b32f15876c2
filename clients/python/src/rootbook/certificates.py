"""Certificates, which bind an account to its proof key (spec section 7)."""

from dataclasses import dataclass
from typing import Self

from .entries import check_account
from .wire import Reader


@dataclass(frozen=True, slots=True)
class Certificate:
    ledger: bytes
    proof_key_hash: bytes
    key_id: bytes
    account: bytes
    message: bytes
    signature: bytes

    @classmethod
    def read(cls, reader: Reader) -> Self:
        start = reader.offset
        reader.preamble("K")
        ledger, proof_key_hash, key_id = reader.take(32), reader.take(32), reader.take(8)
        account = check_account(reader.take(reader.uint(1)))
        return cls(ledger, proof_key_hash, key_id, account, reader.since(start), reader.take(64))
