"""What the exchange keeps in its part of a cluster folder."""

import base64
import os
import ssl
import tomllib
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from ..errors import Refused, require
from ..roster import key_in
from ..strict_json import array, text
from .fence_notes import FenceNotes
from .seen import Seen


@dataclass(frozen=True, slots=True)
class Node:
    name: str
    address: str


class Folder:
    def __init__(self, cluster: str | os.PathLike[str]) -> None:
        self.path = Path(cluster).absolute() / "exchange"
        seen = Seen(self.path)
        self.seen, self.keep_seen = seen.read, seen.keep
        self.prepare_seen = seen.prepare
        self.fences = FenceNotes(self.path)

    def read(self, name: str) -> str:
        """Without the byte-order mark that some editors add."""
        return (self.path / name).read_text("utf-8-sig")

    def ledger_nodes(self, later_roster: str | None = None) -> list[Node]:
        members = self._members("ledger", later_roster)
        with self._roster_faults():
            require(members, "it lists no ledger node")
            listed = {text(one.get("name")): text(one.get("address")) for one in members}
        own = self._own_addresses()
        return [Node(name, own.get(name, address)) for name, address in listed.items()]

    def public_urls(self) -> list[str]:
        urls = (member.get("public_url") for member in self._members("prover"))
        return [text(url) for url in urls if url is not None]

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
        pem = (self.path / "cert.pem").read_bytes()
        certificate = pem.partition(b"-----BEGIN CERTIFICATE-----")[2]
        return key_in(base64.b64decode(certificate.partition(b"-----END")[0]))

    def _own_addresses(self) -> dict[str, str]:
        try:
            lines = tomllib.loads(self.read("addresses.toml"))
            return {name: text(address) for name, address in lines.items()}
        except FileNotFoundError:
            return {}
        except (ValueError, Refused) as error:
            path = self.path / "addresses.toml"
            raise OSError(f"{path} is not a list of addresses: {error}") from error

    def _members(self, role: str, roster: str | None = None) -> list[dict[str, object]]:
        with self._roster_faults():
            members = array(tomllib.loads(roster or self.read("roster.toml")).get("members", []))
        return [one for one in members if isinstance(one, dict) and one.get("role") == role]

    @contextmanager
    def _roster_faults(self) -> Iterator[None]:
        """`Refused` would say of a batch that its rows are at fault."""
        try:
            yield
        except (ValueError, Refused) as error:
            raise OSError(f"{self.path / 'roster.toml'} is not a roster: {error}") from error
