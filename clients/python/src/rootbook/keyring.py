"""Which of the ledger's keys are trusted, and for which batches (spec section 6)."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass

from .certificates import Certificate
from .errors import require
from .headers import SignedHeader
from .signatures import key_id, signature_holds


@dataclass(frozen=True, slots=True)
class LedgerKey:
    key: bytes
    last_batch: int | None = None
    certifies: bool = True

    def signs(self, batch: int) -> bool:
        """A `last_batch` of 0 marks a key that only certifies."""
        return self.last_batch != 0 and (self.last_batch is None or batch <= self.last_batch)


@dataclass(frozen=True, slots=True)
class Keyring:
    ledger: bytes
    keys: tuple[LedgerKey, ...]

    def after(self, header: SignedHeader) -> "Keyring":
        """The keyring once a trusted header has introduced its `next_key`."""
        # A thief can date a header as they please, so a retired key names no successor.
        if self._is_retired(header.key_id):
            return self
        return self._with_key(header.next_key)

    def _with_key(self, key: bytes) -> "Keyring":
        # A listed key keeps its last_batch, or a stolen key could lift its own limit.
        if any(known.key == key for known in self.keys):
            return self
        return Keyring(self.ledger, (*self.keys, LedgerKey(key)))

    def after_handovers(
        self,
        handovers: Iterable[SignedHeader],
        is_confirmed: Callable[[bytes], bool] = lambda _: False,
    ) -> "Keyring":
        """`is_confirmed` says of a key that auditors vouch for it, whoever handed over to it."""
        keyring, last_batch = self, -1
        for handover in handovers:
            require(handover.is_handover, "a header among the handovers is not one")
            require(handover.batch > last_batch, "the handovers' batches do not rise")
            last_batch = handover.batch
            if keyring._with_id(handover.key_id):
                keyring.check_header(handover)
                keyring = keyring.after(handover)
                # Auditors may have followed a stolen key's thief before they knew.
                if not keyring.is_stolen(handover.key_id) and is_confirmed(handover.next_key):
                    keyring = keyring._with_key(handover.next_key)
        return keyring

    def is_stolen(self, signer: bytes) -> bool:
        return any(not known.certifies for known in self._with_id(signer))

    def trusts_a_stolen_key_after(self, batch: int) -> bool:
        return any(not known.certifies and known.signs(batch + 1) for known in self.keys)

    def is_in_use(self, signer: bytes) -> bool:
        return bool(self._with_id(signer)) and not self._is_retired(signer)

    def _is_retired(self, signer: bytes) -> bool:
        return any(known.last_batch is not None for known in self._with_id(signer))

    def check_header(self, header: SignedHeader) -> None:
        require(header.ledger == self.ledger, "the header is of another ledger")
        require(
            any(
                known.signs(header.batch)
                and signature_holds(known.key, header.message, header.signature)
                for known in self._with_id(header.key_id)
            ),
            f"header {header.batch} is not signed by a key that is trusted for it",
        )

    def check_certificate(self, certificate: Certificate) -> None:
        require(certificate.ledger == self.ledger, "the certificate is of another ledger")
        require(
            self.has_certified(certificate.key_id, certificate.message, certificate.signature),
            "the certificate is not signed by a trusted key",
        )

    def has_certified(self, signer: bytes, message: bytes, signature: bytes) -> bool:
        return any(
            known.certifies and signature_holds(known.key, message, signature)
            for known in self._with_id(signer)
        )

    def _with_id(self, wanted: bytes) -> list[LedgerKey]:
        return [known for known in self.keys if key_id(known.key) == wanted]
