"""The bytes of `clients/README.md`, made as it says to make them."""

import hmac
import struct
import zlib
from hashlib import sha256

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

CHANGES, BALANCES = 1, 2
PLAIN, PACKED = 0, 1
ONE = 10**18
POWERS = [0, 9, 10, 12, 14, 16, 18]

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


def checked(letter: bytes, layout: str = "", *fields: int | bytes) -> bytes:
    head = letter + struct.pack(f">{layout}", *fields)
    return head + struct.pack(">I", zlib.crc32(head))


def opening(id: int, term: int, submit: bytes, kind: int = CHANGES) -> bytes:
    return checked(b"O", "BQQB16s", 1, id, term, kind, submit)


def chunk_frame(first_row: int, count: int, encoding: int, chunk: bytes) -> bytes:
    head = checked(b"R", "IIBI32s", first_row, count, encoding, len(chunk), sha256(chunk).digest())
    return head + chunk


def closing(ticket: int, rows: int, chunks: list[bytes], after: int) -> bytes:
    table = struct.pack(">BI", CHANGES, rows)
    table += b"".join(struct.pack(">I", len(chunk)) + sha256(chunk).digest() for chunk in chunks)
    return checked(b"C", "QI32s9xBQQ33x", ticket, rows, sha256(table).digest(), 1, after, ticket)


def plain(rows: list[Row]) -> bytes:
    return b"".join(encode_row(*row) for row in rows)


def packed(rows: list[Row]) -> bytes:
    def index(number: int) -> bytes:
        return bytes([number]) if number < 128 else (0x8000 + number - 128).to_bytes(2)

    out = b""
    accounts: list[bytes] = []
    assets: list[str] = []
    for account, asset, units in rows:
        if (name := account.encode()) in accounts:
            out += index(128 + accounts.index(name))
        else:
            out += index(len(name) - 1)
            accounts.append(name)
        if asset in assets:
            out += index(assets.index(asset))
        else:
            out += index(len(assets)) + sized(asset)
            assets.append(asset)
        scale = max(n for n, power in enumerate(POWERS) if units % 10**power == 0)
        digits = abs(units) // 10 ** POWERS[scale]
        length = (digits.bit_length() + 7) // 8
        out += bytes([0x80 * (units < 0) + 17 * scale + length]) + digits.to_bytes(length)
    for length in sorted({len(name) for name in accounts}):
        group = b"".join(name for name in accounts if len(name) == length)
        out += b"".join(column(group[place::length]) for place in range(length))
    return out


def column(found: bytes) -> bytes:
    if len(set(found)) == 1:
        return found[:1]
    for marker, digits in ((b"\xfe", b"0123456789abcdef"), (b"\xff", b"0123456789ABCDEF")):
        if set(found) <= set(digits):
            return marker + bytes.fromhex(found.decode() + "0" * (len(found) % 2))
    return b"\xfd" + found


def credential(ledger: bytes, secret: bytes, key: Ed25519PrivateKey, account: str) -> bytes:
    proof_key = hmac.digest(secret, account.encode(), "sha256")
    key_id = sha256(key.public_key().public_bytes_raw()).digest()[:8]
    signed = b"RBK\x01" + ledger + sha256(proof_key).digest() + key_id + sized(account)
    return b"RBU\x01" + proof_key + signed + key.sign(signed)


def token(ledger: bytes, secret: bytes, issued_ms: int, account: str, tags: list[bytes]) -> bytes:
    """As `docs/spec.md` says."""
    time, name = issued_ms.to_bytes(8), account.encode()
    day = (issued_ms // 86_400_000).to_bytes(8)
    day_key = hmac.digest(secret, b"\xff\x03" + ledger + day, "sha256")
    seal = hmac.digest(secret, b"\xff\x04" + ledger + time + name, "sha256")[:16]
    mask = [hmac.digest(secret, b"\xff\x05" + seal + bytes([n]), "sha256") for n in range(4)]
    hidden = int.from_bytes(name.ljust(128, b"\xff")) ^ int.from_bytes(b"".join(mask))
    first, *marks = (hmac.digest(day_key, time + x, "sha256")[:10] for x in [seal, *tags])
    front = b"RBW\x01" + time + seal + hidden.to_bytes(128) + first
    return front + len(marks).to_bytes(2) + b"".join(marks)
