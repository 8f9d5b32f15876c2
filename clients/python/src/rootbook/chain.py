"""The headers that an auditor holds, and the faults that headers alone can show."""

from collections.abc import Iterable

from .errors import Halted, require
from .evidence import Fault, encode_evidence
from .headers import SignedHeader
from .keyring import Keyring

_HEADERS_HELD = 100_000


class Chain:
    def __init__(self, keyring: Keyring, accepted: Iterable[SignedHeader] = ()) -> None:
        """`accepted` are from before a join. They show forks, but introduce no key."""
        self.keyring = keyring
        self._held = {header.batch: header for header in accepted}
        self._newest = self._held[max(self._held)] if self._held else None

    def observe(self, header: SignedHeader) -> None:
        """Refuses an untrusted header or a thief's, and halts on a fork with a held one."""
        self.keyring.check_header(header)
        held = self._held.get(header.batch)
        if held is not None and held.hash != header.hash:
            require(
                not self._is_a_thiefs(held, header),
                f"a stolen key has signed a second header {header.batch}",
            )
            raise halt(Fault.FORK, held.encoded, header.encoded)
        if self._newest is None or header.batch > self._newest.batch:
            self._newest = header

    def _is_a_thiefs(self, *fork: SignedHeader) -> bool:
        """Whether a stolen key signed either, and the ledger has gone on under another."""
        return self.has_gone_on() and any(self.keyring.is_stolen(header.key_id) for header in fork)

    def has_gone_on(self) -> bool:
        """Whether the newest header seen, which replay may be far from, is under a key in use."""
        return self._newest is not None and self.keyring.is_in_use(self._newest.key_id)

    def hold(self, header: SignedHeader) -> None:
        self._held[header.batch] = header
        self._held.pop(header.batch - _HEADERS_HELD, None)
        self.keyring = self.keyring.after(header)


def check_link(a: SignedHeader, b: SignedHeader) -> None:
    if not b.follows(a):
        raise halt(Fault.BROKEN_LINK, a.encoded, b.encoded)


def halt(fault: Fault, *parts: bytes) -> Halted:
    return Halted(fault.label, encode_evidence(fault, *parts))
