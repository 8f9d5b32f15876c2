"""From an account, an asset and an amount to what the tree commits to (spec section 2)."""

import hmac
import re

from .errors import Refused, require
from .wire import digest

_ASSET = re.compile(rb"[A-Z0-9._-]{1,20}")


def parse_account(text: str) -> bytes:
    try:
        account = text.encode()
    except UnicodeEncodeError as error:
        raise Refused("the account is not valid UTF-8") from error
    return check_account(account)


def check_account(account: bytes) -> bytes:
    require(1 <= len(account) <= 128, "an account is 1 to 128 bytes")
    try:
        account.decode()
    except UnicodeDecodeError as error:
        raise Refused("the account is not valid UTF-8") from error
    return account


def parse_asset(text: str) -> bytes:
    # Upper-casing the bytes, since str.upper maps some other letters onto ASCII ones.
    return check_asset(text.encode("ascii", "replace").upper())


def check_asset(asset: bytes) -> bytes:
    require(_ASSET.fullmatch(asset), "an asset is 1 to 20 characters of A-Z 0-9 . _ -")
    return asset


def proof_key_of(secret: bytes, account: bytes) -> bytes:
    return hmac.digest(secret, account, "sha256")


def nonce_of(proof_key: bytes, asset: bytes) -> bytes:
    return digest(b"\x02" + proof_key + asset.ljust(20, b"\0"))


def tag_of(nonce: bytes, asset: bytes, account: bytes) -> bytes:
    return digest(b"\x03" + nonce + bytes([len(asset)]) + asset + account)


def path_of(tag: bytes) -> bytes:
    return digest(tag)


def value_hash_of(tag: bytes, amount: int, asset: bytes) -> bytes:
    return digest(tag[:16] + amount.to_bytes(16) + asset)
