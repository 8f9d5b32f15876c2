"""The asset list (spec section 4)."""

from collections.abc import Sequence

from .entries import check_asset
from .errors import Refused, require
from .headers import SignedHeader
from .wire import Reader, decode, digest, preamble

_MAX_ASSETS = 65_536


def read_assets(reader: Reader) -> list[bytes]:
    reader.preamble("A")
    count = reader.uint(4)
    require(count <= _MAX_ASSETS, "there are too many assets")
    names = [check_asset(reader.take(reader.uint(1))) for _ in range(count)]
    require(len(set(names)) == count, "an asset is repeated")
    return names


def encode_assets(names: Sequence[bytes]) -> bytes:
    body = b"".join(bytes([len(name)]) + name for name in names)
    return preamble("A") + len(names).to_bytes(4) + body


def assets_of(header: SignedHeader, encoded: bytes) -> list[bytes]:
    """Decodes the list that `header` names, and refuses any other."""
    require(digest(encoded) == header.assets, "the asset list is not the header's")
    names = decode(read_assets, encoded)
    require(len(names) == header.asset_count, "the asset list has another count than the header")
    return names


def extended_assets(a: SignedHeader, b: SignedHeader, encoded: bytes) -> list[bytes] | None:
    """`b`'s list, or None if the ledger signed a bad one. Refuses bytes that it did not sign."""
    require(digest(encoded) == b.assets, "the asset list is not the header's")
    try:
        names = assets_of(b, encoded)
    except Refused:
        return None
    return names if digest(encode_assets(names[: a.asset_count])) == a.assets else None
