"""Users' proof keys, and the links that carry them."""

import os
import re
from collections.abc import Iterable
from dataclasses import dataclass
from ipaddress import ip_address
from urllib.parse import quote_plus, urlsplit

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from ..entries import parse_account, parse_asset, proof_key_of
from ..errors import Refused, require
from ..identity import load_key
from ..signatures import key_id
from ..strict_json import hex_bytes, u64
from ..trust import Trust
from ..wire import digest, preamble
from .folder import Folder

_MAX_ASSETS = 1000
_SIGNING_KEY = re.compile(r"signing-key-([0-9]+)\.pem")
_URL = re.compile(r"https?://[^/#?\s][^#?\s]*")


@dataclass(frozen=True, slots=True)
class _Certifier:
    trust_version: tuple[int, int, int]
    ledger: bytes
    key: Ed25519PrivateKey
    key_id: bytes


class Issuer:
    """Needs no server, and threads may share it. Keep what it gives out of logs.

    `url` is where users reach a proof server, and by default the first in the roster.
    """

    def __init__(self, cluster: str | os.PathLike[str], url: str | None = None) -> None:
        self._folder = Folder(cluster)
        self._trust_path = self._folder.path.parent / "trust.json"
        self._url = url or self._folder.public_url()
        require(
            self._url is None or _URL.fullmatch(self._url),
            "give an address such as https://proofs.example, with no # or ?",
        )
        try:
            self._secret = hex_bytes(self._folder.read("secret").strip(), 32)
        except (Refused, UnicodeDecodeError):
            raise Refused(f"{self._folder.path / 'secret'} is not 64 hex digits") from None
        self._certifier = self._load_certifier()

    def key(self, account: str) -> str:
        """What `rootbook key` prints. Whoever has it can see all of the account's balances."""
        # A process that outlives `signing-key retire` must stop using a key that may be stolen.
        if self._certifier.trust_version != self._trust_version():
            self._certifier = self._load_certifier()
        by, name = self._certifier, parse_account(account)
        proof_key = proof_key_of(self._secret, name)
        signed = (
            preamble("K") + by.ledger + digest(proof_key) + by.key_id + bytes([len(name)]) + name
        )
        return (preamble("U") + proof_key + signed + by.key.sign(signed)).hex()

    def link(self, account: str, *assets: str, batch: int | None = None) -> str:
        """What `rootbook link` prints. Name every asset that the account holds."""
        if self._url is None:
            raise Refused("the roster has no proof server, so give the Issuer a url")
        require(
            _is_private(self._url),
            f"{self._url} is plain HTTP, which would show balances to others on the network: "
            "give the Issuer an https url",
        )
        key, names = self.key(account), ",".join(_distinct(assets))
        # Browsers' form encoding differs from Python's in these two characters.
        encoded = quote_plus(account, safe="*").replace("~", "%7E")
        return (
            f"{self._url.rstrip('/')}/#account={encoded}"
            + (f"&assets={names}&check={digest(names.encode())[:4].hex()}" if names else "")
            + ("" if batch is None else f"&batch={u64(batch)}")
            # Last, since a key that is cut or has a full stop added is no key.
            + f"&key={key}"
        )

    def _trust_version(self) -> tuple[int, int, int]:
        status = self._trust_path.stat()
        return status.st_ino, status.st_mtime_ns, status.st_size

    def _load_certifier(self) -> _Certifier:
        version, keyring = self._trust_version(), Trust.load(self._trust_path).keyring
        trusted = {known.key for known in keyring.keys if known.certifies}
        numbered = [
            (int(found[1]), path)
            for path in self._folder.path.iterdir()
            if (found := _SIGNING_KEY.fullmatch(path.name))
        ]
        for _, path in sorted(numbered, reverse=True):
            key = load_key(path)
            if (public := key.public_key().public_bytes_raw()) in trusted:
                return _Certifier(version, keyring.ledger, key, key_id(public))
        raise Refused(f"{self._folder.path} has no signing key that trust.json lets certify")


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
