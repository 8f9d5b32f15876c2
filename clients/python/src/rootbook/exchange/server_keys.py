"""Which keys the ledger nodes may have. A certificate never expires, so only the roster ends it."""

import re
import ssl
import tomllib
from contextlib import suppress

from cryptography import x509

from ..signatures import signature_holds
from .folder import Folder, key_in

_FIRST_LINE = re.compile(r"# edition (\d{1,19}), signed ([0-9a-f]{128})\r?\n")
_PURPOSE = b"rootbook roster\0"


class UnlistedKey(ssl.SSLCertVerificationError):
    """Its holder has a retired key, or else a newer one than the roster here."""


class ServerKeys:
    def __init__(self, folder: Folder) -> None:
        self._folder = folder
        self._file = ""
        self._listed: set[tuple[str, str]] = set()
        self.edition = 0
        self._read_file()

    def tls(self) -> ssl.SSLContext:
        """Ends the handshake with a server whose key is not listed under the name that we call."""
        check = self._check

        class Checked(ssl.SSLObject):
            def do_handshake(self) -> None:
                super().do_handshake()
                check(self.server_hostname or "", key_in(self.getpeercert(True) or b""))

        context = self._folder.tls()
        context.sslobject_class = Checked
        return context

    def learn(self, roster: bytes) -> None:
        """Takes up a later roster, if the authority has signed it, until the file changes."""
        text = roster.decode()
        if (line := _FIRST_LINE.match(text)) and int(line[1]) > self.edition:
            signed = _PURPOSE + int(line[1]).to_bytes(8) + roster[line.end() :]
            authorities = x509.load_pem_x509_certificates(self._folder.read("ca.pem").encode())
            keys = (bytes.fromhex(key_in(one.tbs_certificate_bytes)) for one in authorities)
            if any(signature_holds(key, signed, bytes.fromhex(line[2])) for key in keys):
                self._take_up(text)

    def _check(self, name: str, key: str) -> None:
        self._read_file()
        if (name, key) not in self._listed:
            raise UnlistedKey(f"the roster does not list the key {key} for {name}")

    def _read_file(self) -> None:
        # It may be half copied.
        with suppress(OSError, ValueError, KeyError, TypeError):
            if (text := self._folder.read("roster.toml")) != self._file:
                self._take_up(text)
                self._file = text

    def _take_up(self, text: str) -> None:
        roster = tomllib.loads(text)
        listed = {(one["name"], one["key"]) for one in roster["members"]}
        listed |= roster.get("second_keys", {}).items()
        self._listed = {(name, key.lower()) for name, key in listed}
        self.edition = int(line[1]) if (line := _FIRST_LINE.match(text)) else 0
