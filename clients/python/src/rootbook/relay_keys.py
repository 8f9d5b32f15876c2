"""Which keys an auditor's relays may have (spec section 9)."""

import logging
import threading
from contextlib import suppress
from pathlib import Path

from .roster import Roster, authority_keys, is_signed
from .store import Store
from .watched import Watched

log = logging.getLogger(__name__)


class RelayKeys:
    """By the latest signed roster, from a relay or from beside `ca.pem`.

    Release 0.3.0 signs none, and until there is one the authority's certificate is enough.
    """

    def __init__(self, authority: Path, store: Store) -> None:
        self._authorities = Watched(authority, authority_keys)
        self._given, self._store = authority.with_name("roster.toml"), store
        self._lock = threading.Lock()
        self._text, self._roster = b"", Roster(0, frozenset())
        self.learn(store.roster() or b"")

    @property
    def edition(self) -> int:
        return self._roster.edition

    def admits(self, key: str) -> bool:
        roster = self._roster
        return roster.edition == 0 or any(key == listed for _, listed in roster.listed)

    def learn(self, offered: bytes) -> None:
        candidates = [offered]
        with suppress(OSError):
            candidates.append(self._given.read_bytes())
        with self._lock:
            # The one in use too, since a stolen authority may have numbered it highest.
            authorities = self._authorities()
            signed = [text for text in (self._text, *candidates) if is_signed(text, authorities)]
            rosters = {text: Roster.read(text.decode()) for text in signed}
            text = max(rosters, key=lambda text: rosters[text].edition, default=b"")
            self._text, self._roster = text, rosters.get(text, Roster(0, frozenset()))
            try:
                if text and text != self._store.roster():
                    self._store.save_roster(text)
            except OSError as error:
                log.warning("cannot keep the roster: %s", error)
