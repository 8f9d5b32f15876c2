"""The tokens that proof servers demand where links expire."""

import hmac
import struct
from collections.abc import Sequence

from ..wire import preamble

_DAY_MS = 86_400_000
_ACCOUNT_BYTES = 128


def token_of(
    secret: bytes, ledger: bytes, issued_ms: int, account: bytes, tags: Sequence[bytes]
) -> bytes:
    def keyed(message: bytes, key: bytes = secret) -> bytes:
        return hmac.digest(key, message, "sha256")

    issued = struct.pack(">Q", issued_ms)
    day_key = keyed(b"\xff\x03" + ledger + struct.pack(">Q", issued_ms // _DAY_MS))
    seal = keyed(b"\xff\x04" + ledger + issued + account)[:16]
    mask = b"".join(keyed(b"\xff\x05" + seal + bytes([block])) for block in range(4))
    padded = account.ljust(_ACCOUNT_BYTES, b"\xff")
    hidden = bytes(byte ^ other for byte, other in zip(padded, mask, strict=True))
    seal_mark, *marks = (keyed(issued + part, day_key)[:10] for part in (seal, *tags))
    front = preamble("W") + issued + seal + hidden + seal_mark
    return front + struct.pack(">H", len(marks)) + b"".join(marks)
