"""The headers that an auditor holds, and the faults that headers alone can show."""

from collections.abc import Iterable

from .errors import Halted
from .evidence import Fault, encode_evidence
from .headers import SignedHeader
from .keyring import Keyring

_HEADERS_HELD = 100_000


class Chain:
    def __init__(self, keyring: Keyring, accepted: Iterable[SignedHeader] = ()) -> None:
        """`accepted` are from before a join. They show forks, but introduce no key."""
        self.keyring = keyring
        self._held = {header.batch: header for header in accepted}

    def observe(self, header: SignedHeader) -> None:
        """Refuses an untrusted header, and halts on a fork with a held one."""
        self.keyring.check_header(header)
        held = self._held.get(header.batch)
        if held is not None and held.hash != header.hash:
            raise halt(Fault.FORK, held.encoded, header.encoded)

    def hold(self, header: SignedHeader) -> None:
        self._held[header.batch] = header
        self._held.pop(header.batch - _HEADERS_HELD, None)
        self.keyring = self.keyring.after(header)


def check_link(a: SignedHeader, b: SignedHeader) -> None:
    if not b.follows(a):
        raise halt(Fault.BROKEN_LINK, a.encoded, b.encoded)


def halt(fault: Fault, *parts: bytes) -> Halted:
    return Halted(fault.label, encode_evidence(fault, *parts))
