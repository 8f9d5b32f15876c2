"""The bytes of `docs/ledger-api.md`, made as it says to make them."""

import hmac
import struct
import zlib
from hashlib import sha256

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

CHANGES, BALANCES = 1, 2
ONE = 10**18

Row = tuple[str, str, int]


def sized(text: str) -> bytes:
    return bytes([len(text.encode())]) + text.encode()


def encode_row(account: str, asset: str, units: int) -> bytes:
    amount = abs(units).to_bytes((abs(units).bit_length() + 7) // 8)
    return sized(account) + sized(asset) + bytes([len(amount) + 0x80 * (units < 0)]) + amount


def request(
    id: int,
    ticket: int,
    term: int,
    rows: list[Row],
    after: tuple[int, int] | None = None,
    kind: int = CHANGES,
) -> bytes:
    encoded = [encode_row(*row) for row in rows]
    chunks = [b"".join(encoded[first : first + 512]) for first in range(0, len(rows), 512)]
    table = struct.pack(">BI", kind, len(rows))
    table += b"".join(struct.pack(">I", len(chunk)) + sha256(chunk).digest() for chunk in chunks)
    front = b"RBRQ" + struct.pack(">BQQQ", 1, id, ticket, term)
    front += (struct.pack(">BQQ", 1, *after) if after else bytes(17)) + sha256(table).digest()
    return front + struct.pack(">I", zlib.crc32(front)) + table + b"".join(chunks)


def credential(ledger: bytes, secret: bytes, key: Ed25519PrivateKey, account: str) -> bytes:
    proof_key = hmac.digest(secret, account.encode(), "sha256")
    key_id = sha256(key.public_key().public_bytes_raw()).digest()[:8]
    signed = b"RBK\x01" + ledger + sha256(proof_key).digest() + key_id + sized(account)
    return b"RBU\x01" + proof_key + signed + key.sign(signed)
