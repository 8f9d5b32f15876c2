"""Users' proof keys, and the links that carry them."""

import os
import re
import time
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from ipaddress import ip_address
from pathlib import Path
from urllib.parse import quote_plus, urlsplit

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from ..entries import nonce_of, parse_account, parse_asset, proof_key_of, tag_of
from ..errors import Refused, require
from ..identity import load_key
from ..signatures import key_id
from ..strict_json import hex_bytes, u64
from ..trust import Trust
from ..wire import digest, preamble
from .folder import Folder
from .tokens import token_of

_MAX_ASSETS = 1000
_OTHER_SERVERS = 2
_URL = re.compile(r"https?://[^/#?\s][^#?\s]*")


@dataclass(frozen=True, slots=True)
class _Certifier:
    trust_version: tuple[int, int, int]
    ledger: bytes
    secret: bytes = field(repr=False)
    key: Ed25519PrivateKey
    key_id: bytes


class Issuer:
    """Needs no server, and threads may share it. Keep what it gives out of logs.

    `cluster` is a cluster folder, or a copy of its `issuer/`, which can neither sign a header nor
    submit. `url` is where users reach a proof server, and by default the roster's first three.

    Keys and links have a token while the folder says that links expire. With `tokens` they always
    have one, so a copy of the folder need not be made again when links begin to expire.
    """

    def __init__(
        self, cluster: str | os.PathLike[str], url: str | None = None, *, tokens: bool = False
    ) -> None:
        self._has_tokens = tokens
        self._path = Path(cluster).absolute()
        self._trust_path = self._path / "trust.json"
        urls = [url] if url else _proof_servers(self._path)
        self._url = next(iter(urls), None)
        self._others = list(filter(_is_private, urls[1:]))[:_OTHER_SERVERS]
        require(
            self._url is None or _URL.fullmatch(self._url),
            "give an address such as https://proofs.example, with no # or ?",
        )
        self._certifier = self._load_certifier()

    def key(self, account: str) -> str:
        """What `rootbook key` prints. Whoever has it can see all of the account's balances."""
        key, token = self._credential(account), self._token(account, [])
        return f"token={token}&key={key}" if token else key

    def _token(self, account: str, assets: list[str]) -> str | None:
        notes = (self._path / "issuer/links-expire", self._path / "links-expire")
        if not (self._has_tokens or any(map(os.path.exists, notes))):
            return None
        by, name = self._certifier, parse_account(account)
        proof_key = proof_key_of(by.secret, name)
        tags = [tag_of(nonce_of(proof_key, it), it, name) for it in map(str.encode, assets)]
        return token_of(by.secret, by.ledger, time.time_ns() // 1_000_000, name, tags).hex()

    def _credential(self, account: str) -> str:
        # A process that outlives `retire --stolen` must stop using a key that may be stolen.
        if self._certifier.trust_version != self._trust_version():
            self._certifier = self._load_certifier()
        by, name = self._certifier, parse_account(account)
        proof_key = proof_key_of(by.secret, name)
        signed = (
            preamble("K") + by.ledger + digest(proof_key) + by.key_id + bytes([len(name)]) + name
        )
        return (preamble("U") + proof_key + signed + by.key.sign(signed)).hex()

    def link(self, account: str, *assets: str, batch: int | None = None) -> str:
        """What `rootbook link` prints. Name every asset that the account holds."""
        if self._url is None:
            raise Refused("the folder names no proof server, so give the Issuer a url")
        require(
            _is_private(self._url),
            f"{self._url} is plain HTTP, which would show balances to others on the network: "
            "give the Issuer an https url",
        )
        key, distinct = self._credential(account), _distinct(assets)
        names, token = ",".join(distinct), self._token(account, distinct)
        return (
            f"{self._url.rstrip('/')}/#account={_form_encoded(account)}"
            + (f"&assets={names}&check={digest(names.encode())[:4].hex()}" if names else "")
            + ("" if batch is None else f"&batch={u64(batch)}")
            + "".join(f"&also={_form_encoded(other.rstrip('/'))}" for other in self._others)
            + (f"&token={token}" if token else "")
            # Last, since a key that is cut or has a full stop added is no key.
            + f"&key={key}"
        )

    def _trust_version(self) -> tuple[int, int, int]:
        status = self._trust_path.stat()
        return status.st_ino, status.st_mtime_ns, status.st_size

    def _load_certifier(self) -> _Certifier:
        version, keyring = self._trust_version(), Trust.load(self._trust_path).keyring
        trusted = {known.key for known in keyring.keys if known.certifies}
        for folder, prefix in (
            (self._path / "issuer", "certifying"),
            (self._path, "certifying"),
            # Until `rootbook split-keys`, in a folder of 0.3.0.
            (self._path / "exchange", "signing"),
        ):
            for key in map(load_key, _newest_first(folder, prefix)):
                if (public := key.public_key().public_bytes_raw()) in trusted:
                    secret = _secret(folder, keyring.ledger)
                    return _Certifier(version, keyring.ledger, secret, key, key_id(public))
        raise Refused(f"{self._path} has no signing key that trust.json lets certify")


def _form_encoded(text: str) -> str:
    # Browsers' form encoding differs from Python's in these two characters.
    return quote_plus(text, safe="*").replace("~", "%7E")


def _proof_servers(cluster: Path) -> list[str]:
    try:
        return Folder(cluster).public_urls()
    except FileNotFoundError:
        return []


def _newest_first(folder: Path, prefix: str) -> list[Path]:
    try:
        paths = list(folder.iterdir())
    except FileNotFoundError:
        return []
    names = (re.fullmatch(rf"{prefix}-key-([0-9]+)\.pem", path.name) for path in paths)
    numbered = sorted(((int(found[1]), found[0]) for found in names if found), reverse=True)
    return [folder / name for _, name in numbered]


def _secret(folder: Path, ledger: bytes) -> bytes:
    """Keys from a wrong secret would prove that nobody holds anything."""
    secret = _hex_file(folder / "secret")
    with suppress(FileNotFoundError):  # A folder of 0.3.0 has nothing to check it by.
        require(
            _hex_file(folder / "secret-check") == digest(secret),
            f"{folder / 'secret'} does not match secret-check: copy both from a ledger node",
        )
    with suppress(FileNotFoundError):
        require(
            _hex_file(folder / "secret-ledger") == digest(ledger + secret),
            f"{folder / 'secret'} is not this ledger's secret: "
            "copy the `secret` files from a ledger node",
        )
    return secret


def _hex_file(path: Path) -> bytes:
    try:
        return hex_bytes(path.read_text("utf-8-sig").strip(), 32)
    except (Refused, UnicodeDecodeError):
        raise Refused(f"{path} is not 64 hex digits") from None


def _is_private(url: str) -> bool:
    """Over plain HTTP, anyone on the way can swap the page for one that takes the proof key."""
    try:
        parts = urlsplit(url)
        host = parts.hostname or ""
        return parts.scheme == "https" or host == "localhost" or ip_address(host).is_loopback
    except ValueError:
        return False


def _distinct(assets: Iterable[str]) -> list[str]:
    names = list(dict.fromkeys(parse_asset(asset).decode() for asset in assets))
    require(len(names) <= _MAX_ASSETS, f"a link names at most {_MAX_ASSETS} assets")
    return names
