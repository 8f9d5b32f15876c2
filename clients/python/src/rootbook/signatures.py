"""Ed25519 with the spec's exact acceptance rules (section 1)."""

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from .wire import digest

FIELD_PRIME = 2**255 - 19
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493

_ORDER_8_Y = 0x7A03AC9277FDC74EC6CC392CFA53202A0F67100D760B3CBA4FD84D3D706A17C7
_SMALL_ORDER_YS = {1, FIELD_PRIME - 1, 0, _ORDER_8_Y, FIELD_PRIME - _ORDER_8_Y}


def key_id(public_key: bytes) -> bytes:
    return digest(public_key)[:8]


def _is_canonical_and_large_order(point: bytes) -> bool:
    # The only other non-canonical encodings put a sign on x = 0, and those have small order.
    y = int.from_bytes(point, "little") % 2**255
    return y < FIELD_PRIME and y not in _SMALL_ORDER_YS


def signature_holds(public_key: bytes, message: bytes, signature: bytes) -> bool:
    if not (
        len(public_key) == 32
        and len(signature) == 64
        and _is_canonical_and_large_order(public_key)
        and _is_canonical_and_large_order(signature[:32])
        and int.from_bytes(signature[32:], "little") < GROUP_ORDER
    ):
        return False
    try:
        # OpenSSL refuses points off the curve and checks the cofactorless equation.
        Ed25519PublicKey.from_public_bytes(public_key).verify(signature, message)
    except (InvalidSignature, ValueError):
        return False
    return True
