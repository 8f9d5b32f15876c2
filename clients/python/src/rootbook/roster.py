"""Which keys the members have. A certificate never expires, so only the roster ends it."""

import re
import tomllib
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Self

from cryptography import x509

from .signatures import signature_holds

MAX_ROSTER_BYTES = 2 << 20

_FIRST_LINE = re.compile(r"# edition (\d{1,19}), signed ([0-9a-f]{128})\r?\n")
_PURPOSE = b"rootbook roster\0"
_BEFORE_ED25519_KEY = bytes.fromhex("302a300506032b6570032100")


def key_in(certificate: bytes) -> str:
    """From DER, in hex."""
    return certificate.partition(_BEFORE_ED25519_KEY)[2][:32].hex()


def authority_keys(pem: bytes) -> tuple[bytes, ...]:
    certificates = x509.load_pem_x509_certificates(pem)
    return tuple(bytes.fromhex(key_in(one.tbs_certificate_bytes)) for one in certificates)


def is_signed(roster: bytes, authorities: Iterable[bytes]) -> bool:
    if not (line := _FIRST_LINE.match(roster.decode(errors="replace"))):
        return False
    signed = _PURPOSE + int(line[1]).to_bytes(8) + roster[line.end() :]
    return any(signature_holds(key, signed, bytes.fromhex(line[2])) for key in authorities)


@dataclass(frozen=True, slots=True)
class Roster:
    edition: int
    """Later ones are higher, and an unsigned one has 0."""
    listed: frozenset[tuple[str, str]]
    """Each key in hex, after its member's name."""

    @classmethod
    def read(cls, text: str) -> Self:
        roster = tomllib.loads(text)
        listed = {(one["name"], one["key"]) for one in roster["members"]}
        listed |= roster.get("second_keys", {}).items()
        edition = int(line[1]) if (line := _FIRST_LINE.match(text)) else 0
        return cls(edition, frozenset((name, key.lower()) for name, key in listed))
