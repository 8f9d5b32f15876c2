"""Somebody's word that an account's statement has every change (spec section 7)."""

from dataclasses import dataclass
from typing import Literal, NamedTuple, Self

from .attested import Attested
from .errors import require
from .signatures import signature_holds
from .trust import Trust
from .wire import Reader


class Signer(NamedTuple):
    """`name` is "exchange", a delegate's key in hex, or an open auditor's name."""

    kind: Literal["exchange", "delegate", "auditor"]
    name: str


@dataclass(frozen=True, slots=True)
class _Mandate:
    ledger: bytes
    delegate: bytes
    last_batch: int
    key_id: bytes
    message: bytes
    signature: bytes

    @classmethod
    def read(cls, reader: Reader) -> Self:
        start = reader.offset
        reader.preamble("M")
        return cls(
            ledger=reader.take(32),
            delegate=reader.take(32),
            last_batch=reader.uint(8),
            key_id=reader.take(8),
            message=reader.since(start),
            signature=reader.take(64),
        )


@dataclass(frozen=True, slots=True)
class ListSignature:
    subject: bytes
    key: bytes
    message: bytes
    signature: bytes
    mandate: _Mandate | None

    @classmethod
    def read(cls, reader: Reader) -> Self:
        start = reader.offset
        reader.preamble("L")
        return cls(
            subject=reader.take(32),
            key=reader.take(32),
            message=reader.since(start),
            signature=reader.take(64),
            mandate=_Mandate.read(reader) if reader.flag() else None,
        )

    def signer(self, subject: bytes, trust: Trust, closing: Attested) -> Signer | None:
        """Refuses a signature that is not on `subject`. Gives None for a stranger's."""
        require(
            self.subject == subject and signature_holds(self.key, self.message, self.signature),
            "a signature is not for this statement: a line, an asset or the period was changed",
        )
        # What the trust file says of a key outweighs any mandate.
        for known in closing.keyring.keys:
            if known.key == self.key:
                return Signer("exchange", "exchange") if known.certifies else None
        if auditor := trust.auditors.get(self.key):
            counts = auditor.is_open and not auditor.is_revoked
            return Signer("auditor", auditor.name) if counts else None
        mandate = self.mandate
        is_delegate = (
            mandate is not None
            and (mandate.ledger, mandate.delegate) == (closing.header.ledger, self.key)
            and closing.header.batch <= mandate.last_batch
            and closing.keyring.has_certified(mandate.key_id, mandate.message, mandate.signature)
        )
        return Signer("delegate", self.key.hex()) if is_delegate else None
