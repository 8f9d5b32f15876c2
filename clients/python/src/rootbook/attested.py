"""Attested headers, on which receipts and statements rest (spec section 6)."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from .cosignatures import Cosignature
from .headers import SignedHeader
from .keyring import Keyring
from .signatures import key_id, signature_holds
from .strict_json import array, hex_bytes
from .trust import Trust
from .wire import decode


@dataclass(frozen=True, slots=True)
class Attested:
    """A header that has passed. `keyring` is the trust file's, after the handovers."""

    header: SignedHeader
    keyring: Keyring
    cosignatures: Sequence[Cosignature]
    cosigners: int


def verify_attested(trust: Trust, document: Mapping[str, object]) -> Attested:
    """Checks the fields `header`, `handovers` and `cosignatures` of a JSON object."""
    header = decode(SignedHeader.read, hex_bytes(document["header"]))
    cosignatures = [
        decode(Cosignature.read, hex_bytes(item)) for item in array(document["cosignatures"])
    ]
    cosigners = trust.check_cosignatures(header, cosignatures)

    def is_confirmed(key: bytes) -> bool:
        return (
            cosigners >= 1
            # The whole key: a thief who found one with its id could sign the header again.
            and key == header.next_key
            and key_id(key) == header.key_id
            and signature_holds(key, header.message, header.signature)
        )

    keyring = trust.keyring.after_handovers(
        (decode(SignedHeader.read, hex_bytes(item)) for item in array(document["handovers"])),
        is_confirmed,
    )
    keyring.check_header(header)
    return Attested(header, keyring, cosignatures, cosigners)
