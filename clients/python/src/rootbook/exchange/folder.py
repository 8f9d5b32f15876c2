"""What the exchange keeps in its part of a cluster folder."""

import base64
import fcntl
import logging
import os
import ssl
import tempfile
import time
import tomllib
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

from ..errors import Refused, require
from ..headers import SignedHeader
from ..signatures import key_id, signature_holds
from ..store import sync_folder
from ..strict_json import array, hex_bytes, text
from ..trust import Trust
from ..wire import decode

log = logging.getLogger(__name__)

_LOCK_SECONDS = 5.0
_BEFORE_ED25519_KEY = bytes.fromhex("302a300506032b6570032100")


@dataclass(frozen=True, slots=True)
class Node:
    name: str
    address: str


class Folder:
    def __init__(self, cluster: str | os.PathLike[str]) -> None:
        self.path = Path(cluster).absolute() / "exchange"

    def read(self, name: str) -> str:
        """Without the byte-order mark that some editors add."""
        return (self.path / name).read_text("utf-8-sig")

    def ledger_nodes(self) -> list[Node]:
        members = self._members("ledger")
        with self._roster_faults():
            require(members, "it lists no ledger node")
            return [Node(text(one.get("name")), text(one.get("address"))) for one in members]

    def public_url(self) -> str | None:
        urls = (member.get("public_url") for member in self._members("prover"))
        return next((text(url) for url in urls if url is not None), None)

    def tls(self) -> ssl.SSLContext:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        try:
            context.load_verify_locations(self.path / "ca.pem")
            context.load_cert_chain(self.path / "cert.pem", self.path / "key.pem")
        except OSError as error:
            raise OSError(f"ca.pem, cert.pem or key.pem in {self.path}: {error}") from error
        return context

    def own_key(self) -> str:
        """In hex, as the roster lists it."""
        certificate = self.read("cert.pem").partition("-----BEGIN CERTIFICATE-----")[2]
        encoded = base64.b64decode(certificate.partition("-----END")[0])
        return encoded.partition(_BEFORE_ED25519_KEY)[2][:32].hex()

    def seen(self) -> SignedHeader | None:
        """A damaged file is an error. It may have held the only sign of a rolled-back ledger."""
        try:
            kept = self._header_in("seen")
        except (OSError, ValueError, Refused) as error:
            raise OSError(f"cannot use {self.path / 'seen'}: {error}") from error
        # The Rust code's draft, which a power cut can leave whole and not yet renamed.
        with suppress(OSError, ValueError, Refused):
            if stranded := self._header_in(".seen.next"):
                return later(kept, stranded)
        return kept

    def _header_in(self, name: str) -> SignedHeader | None:
        try:
            written = self.read(name)
        except FileNotFoundError:
            return None
        return self._if_ours(decode(SignedHeader.read, hex_bytes(written.strip())))

    def _if_ours(self, header: SignedHeader) -> SignedHeader | None:
        """A key that the trust file lacks may be newer than the file, so its header is kept."""
        try:
            keyring = Trust.load(self.path.parent / "trust.json").keyring
        except FileNotFoundError:
            return header
        signers = [known.key for known in keyring.keys if key_id(known.key) == header.key_id]
        holds = (signature_holds(key, header.message, header.signature) for key in signers)
        require(not signers or any(holds), "its signature is wrong")
        return header if header.ledger == keyring.ledger else None

    def keep_seen(self, header: SignedHeader) -> None:
        """Never fails: the batch is saved whether or not its header can be kept."""
        try:
            with self._lock_seen():
                if later(self.seen(), header) is header:
                    self._write_seen(header)
        except OSError as error:
            log.warning("cannot write %s: %s", self.path / "seen", error)

    def _write_seen(self, header: SignedHeader) -> None:
        descriptor, staged = tempfile.mkstemp(prefix=".seen-", dir=self.path)
        try:
            with os.fdopen(descriptor, "w") as file:
                print(header.encoded.hex(), file=file, flush=True)
                os.fsync(descriptor)
            Path(staged).replace(self.path / "seen")
        finally:
            Path(staged).unlink(missing_ok=True)
        sync_folder(self.path)

    @contextmanager
    def _lock_seen(self) -> Iterator[None]:
        """Goes on without the lock in the end, since its holder may be paused."""
        deadline = time.monotonic() + _LOCK_SECONDS
        with ExitStack() as held:
            with suppress(OSError):
                lock = held.enter_context((self.path / ".seen.lock").open("a"))
                while time.monotonic() < deadline:
                    with suppress(BlockingIOError):
                        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                        break
                    time.sleep(0.001)
            yield

    def _members(self, role: str) -> list[dict[str, object]]:
        with self._roster_faults():
            members = array(tomllib.loads(self.read("roster.toml")).get("members", []))
        return [one for one in members if isinstance(one, dict) and one.get("role") == role]

    @contextmanager
    def _roster_faults(self) -> Iterator[None]:
        """`Refused` would say of a batch that its rows are at fault."""
        try:
            yield
        except (ValueError, Refused) as error:
            raise OSError(f"{self.path / 'roster.toml'} is not a roster: {error}") from error


def later(kept: SignedHeader | None, new: SignedHeader) -> SignedHeader:
    """Which header to show the ledger. Another ledger's would protect nothing."""
    return kept if kept and kept.ledger == new.ledger and kept.batch >= new.batch else new
