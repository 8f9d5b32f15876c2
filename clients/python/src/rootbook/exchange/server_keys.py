"""Which ledger nodes there are, and which keys they may have."""

import ssl
from contextlib import suppress
from typing import Any

from ..roster import Roster, authority_keys, is_signed, key_in
from .folder import Folder, Node


class UnlistedKey(ssl.SSLCertVerificationError):
    """Its holder has a retired key, or else a newer one than the roster here."""


class ServerKeys:
    def __init__(self, folder: Folder) -> None:
        self._folder = folder
        self._stamp: tuple[int, ...] = ()
        self._file = ""
        self._learned: str | None = None
        self._roster = Roster(0, frozenset())
        self._read_file()

    @property
    def edition(self) -> int:
        return self._roster.edition

    def ledger_nodes(self) -> list[Node]:
        self._read_file()
        return self._folder.ledger_nodes(self._learned)

    def tls(self) -> ssl.SSLContext:
        """Sends nothing to a server whose key is not listed under the name that we call."""
        check = self._check

        class Checked(ssl.SSLObject):
            def do_handshake(self) -> None:
                super().do_handshake()
                self._peer = self.server_hostname or "", key_in(self.getpeercert(True) or b"")
                check(*self._peer)

            def write(self, data: Any) -> int:
                # A connection may outlast its key.
                check(*self._peer)
                return super().write(data)

        context = self._folder.tls()
        context.sslobject_class = Checked
        return context

    def learn(self, roster: bytes) -> None:
        """Takes up a later roster, if the authority has signed it, until the file changes."""
        is_true = is_signed(roster, authority_keys(self._folder.read("ca.pem").encode()))
        if is_true and (offered := Roster.read(roster.decode())).edition > self.edition:
            self._roster, self._learned = offered, roster.decode()

    def _check(self, name: str, key: str) -> None:
        self._read_file()
        if (name, key) not in self._roster.listed:
            raise UnlistedKey(f"the roster does not list the key {key} for {name}")

    def _read_file(self) -> None:
        # It may be half copied.
        with suppress(OSError, ValueError, KeyError, TypeError):
            found = (self._folder.path / "roster.toml").stat()
            if (stamp := (found.st_ino, found.st_size, found.st_ctime_ns)) != self._stamp:
                if (text := self._folder.read("roster.toml")) != self._file:
                    self._roster, self._file, self._learned = Roster.read(text), text, None
                self._stamp = stamp
