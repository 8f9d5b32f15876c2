"""A ledger that recomputes everything straight from the spec's formulas, to test against."""

from dataclasses import dataclass
from hashlib import sha256

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from rootbook.keyring import Keyring, LedgerKey

LEDGER_ID = b"\x11" * 32
FIRST_KEY = Ed25519PrivateKey.from_private_bytes(b"\x22" * 32)
KEYRING = Keyring(LEDGER_ID, (LedgerKey(FIRST_KEY.public_key().public_bytes_raw()),))
ASSET_LIST = b"RBA\x01\0\0\0\x01\x03BTC"
SLICE_BITS = 2
SLICES = range(1 << SLICE_BITS)
ZEROS = bytes(32)

# From an account's number to its amount of the one asset.
Balances = dict[int, int]


def h(data: bytes) -> bytes:
    return sha256(data).digest()


def subtree(entries: list[bytes], depth: int) -> bytes:
    """Each entry is a path, then a value hash."""
    if len(entries) <= 1:
        return h(b"\x00" + entries[0]) if entries else ZEROS
    sides = (
        [entry for entry in entries if entry[depth // 8] >> (7 - depth % 8) & 1 == bit]
        for bit in (0, 1)
    )
    return h(b"\x01" + b"".join(subtree(side, depth + 1) for side in sides))


def _tag(account: int) -> bytes:
    return h(account.to_bytes(8))


def _blind_record(account: int, amount: int) -> bytes:
    value = _tag(account)[:16] + amount.to_bytes(16) + b"BTC"
    return h(_tag(account)) + (h(value) if amount else ZEROS)


def _within(balances: Balances, number: int) -> list[tuple[int, int]]:
    inside = (
        item for item in balances.items() if h(_tag(item[0]))[0] >> (8 - SLICE_BITS) == number
    )
    return sorted(inside, key=lambda item: h(_tag(item[0])))


def _blinder(batch: int, number: int) -> bytes:
    return h(f"{batch}/{number}".encode())


def encode_slice(form: str, batch: int, number: int, balances: Balances) -> bytes:
    items = _within(balances, number)
    fields = batch.to_bytes(8) + bytes([number]) + len(items).to_bytes(8)
    if form == "blind":
        return b"RBB\x01" + fields + b"".join(_blind_record(*item) for item in items)
    records = (_tag(account) + b"\0\0" + amount.to_bytes(16) for account, amount in items)
    return b"RBO\x01" + fields + _blinder(batch, number) + b"".join(records)


def _table_row(batch: int, number: int, delta: Balances, balances: Balances) -> bytes:
    items = _within(balances, number)
    total = sum(amount for _, amount in items)
    totals = b"RBN\x01" + (b"\0\0\0\x01\0\0" + total.to_bytes(32) if total else bytes(4))
    digests = (h(encode_slice(form, batch, number, delta)) for form in ("open", "blind"))
    return (
        (b"".join(digests) if batch else ZEROS * 2)
        + subtree([_blind_record(*item) for item in items], SLICE_BITS)
        + len(items).to_bytes(8)
        + h(b"\x04" + _blinder(batch, number) + h(totals))
    )


@dataclass(frozen=True)
class Batch:
    published: bytes
    root: bytes
    delta: Balances
    balances: Balances

    @property
    def header(self) -> bytes:
        return self.published[:361]


class ModelLedger:
    def __init__(self, entries: int = 40) -> None:
        self.batches: list[Batch] = []
        self.handovers = b""
        self._key = FIRST_KEY
        self.publish({account: account + 1 for account in range(entries)})

    def publish(
        self, delta: Balances, unlisted: Balances | None = None, hand_over: bool = False
    ) -> None:
        """`unlisted` changes reach the root but not the delta, as in a fraud."""
        batch = len(self.batches)
        last = self.batches[-1] if batch else None
        merged = (last.balances if last else {}) | delta | (unlisted or {})
        balances = {account: amount for account, amount in merged.items() if amount}
        root = subtree([_blind_record(*item) for item in balances.items()], 0)
        table = b"RBS\x01" + b"".join(_table_row(batch, n, delta, balances) for n in SLICES)
        next_key = Ed25519PrivateKey.generate() if hand_over else self._key
        header = (
            b"RBH\x01"
            + LEDGER_ID
            + batch.to_bytes(8) * 3
            + (h(last.header[:297]) + last.root if last else ZEROS * 2)
            + root
            + bytes([SLICE_BITS])
            + h(table)
            + (1).to_bytes(4)
            + h(ASSET_LIST)
            + ZEROS
            + h(self._key.public_key().public_bytes_raw())[:8]
            + next_key.public_key().public_bytes_raw()
        )
        signed = header + self._key.sign(header)
        self.batches.append(Batch(signed + table, root, delta, balances))
        if hand_over:
            self.handovers, self._key = self.handovers + signed, next_key

    def piece(self, form: str, batch: int, number: int) -> bytes:
        return encode_slice(form, batch, number, self.batches[batch].balances)

    def slices(self, form: str, batch: int) -> list[bytes]:
        return [encode_slice(form, batch, number, self.batches[batch].delta) for number in SLICES]
