"""The trust file, and the cosignatures that it requires (spec section 6)."""

import re
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Self

from .cosignatures import Cosignature
from .errors import require
from .headers import SignedHeader
from .keyring import Keyring, LedgerKey
from .strict_json import array, boolean, fields, hex_bytes, parse, text, u64

_FROM_BATCH = re.compile("from-batch-([0-9]{1,19})")
_NEEDED_FROM = re.compile("needed-from-batch-([0-9]{1,19})")


@dataclass(frozen=True, slots=True)
class TrustedAuditor:
    name: str
    key: bytes
    is_open: bool
    groups: frozenset[str]
    last_batch: int | None

    @property
    def first_batch(self) -> int:
        """Before it, its seat was another auditor's."""
        return max(self._batches_in(_FROM_BATCH), default=0)

    @property
    def due_from(self) -> int:
        """Where it must begin, however late it starts."""
        return max([self.first_batch, *self._batches_in(_NEEDED_FROM)])

    @property
    def has_needed_from(self) -> bool:
        return bool(self._batches_in(_NEEDED_FROM))

    def _batches_in(self, pattern: re.Pattern[str]) -> list[int]:
        return [int(match[1]) for match in map(pattern.fullmatch, self.groups) if match]

    @property
    def is_revoked(self) -> bool:
        """In an earlier trust file every key has a last batch."""
        return self.last_batch is not None and "ends-with-this-file" not in self.groups


@dataclass(frozen=True, slots=True)
class Requirement:
    at_least: int
    open_only: bool = False
    group: str | None = None

    def admits(self, auditor: TrustedAuditor) -> bool:
        return self.group is None or self.group in auditor.groups

    def counts(self, auditor: TrustedAuditor, cosignature: Cosignature) -> bool:
        return self.admits(auditor) and (
            not self.open_only or (auditor.is_open and cosignature.is_open)
        )


@dataclass(frozen=True, slots=True)
class Trust:
    keyring: Keyring
    auditors: Mapping[bytes, TrustedAuditor]
    requirements: tuple[Requirement, ...]

    @classmethod
    def load(cls, path: str | Path) -> Self:
        return cls.from_json(parse(Path(path).read_bytes()))

    @classmethod
    def from_json(cls, value: object) -> Self:
        file = fields(value, {"version", "ledger", "ledger_keys", "auditors", "require"})
        require(u64(file["version"]) == 1, "the trust file is not version 1")
        keys = tuple(map(_ledger_key, array(file["ledger_keys"])))
        require(len({known.key for known in keys}) == len(keys), "a ledger key is listed twice")
        listed = list(map(_auditor, array(file["auditors"])))
        auditors = {auditor.key: auditor for auditor in listed}
        require(len(auditors) == len(listed), "an auditor's key is listed twice")
        requirements = tuple(map(_requirement, array(file["require"])))
        return cls(Keyring(hex_bytes(file["ledger"], 32), keys), auditors, requirements)

    def first_batch_of(self, key: bytes) -> int:
        """The first batch that this auditor's key may cosign."""
        return self.auditors[key].first_batch if key in self.auditors else 0

    def due_from(self, key: bytes) -> int | None:
        """Refuses a file from before that key's enrolment. One with no auditors only lists keys."""
        if not self.auditors:
            return None
        require(key in self.auditors, "its trust file lacks its key: copy in that of its enrolment")
        return self.auditors[key].due_from

    def auditor_at(self, key: bytes, batch: int) -> TrustedAuditor | None:
        """The auditor with that key, if its cosignature counts for the batch."""
        auditor = self.auditors.get(key)
        if auditor is None or batch < auditor.first_batch:
            return None
        return auditor if auditor.last_batch is None or batch <= auditor.last_batch else None

    def check_cosignatures(
        self,
        header: SignedHeader,
        cosignatures: Sequence[Cosignature],
        also: Sequence[Requirement] = (),
    ) -> int:
        """Refuses unless every requirement is met. Returns the number of cosigners."""
        counted = []
        for cosignature in cosignatures:
            cosignature.check(header)
            if auditor := self.auditor_at(cosignature.key, header.batch):
                counted.append((auditor, cosignature))

        def fewest_names(requirement: Requirement) -> int:
            names: list[set[str]] = [set() for _ in range(header.slice_count)]
            for auditor, cosignature in counted:
                if requirement.counts(auditor, cosignature):
                    for number in cosignature.slices:
                        names[number].add(auditor.name)
            return min(map(len, names))

        for requirement in (*self.requirements, *also):
            found = fewest_names(requirement)
            require(found >= requirement.at_least, f"{found} cosigners do not meet {requirement}")
        return fewest_names(Requirement(at_least=0))


def parse_form(value: object) -> bool:
    """True for the open form."""
    require(value in ("open", "blind"), "a form is open or blind")
    return value == "open"


def _last_batch(entry: Mapping[str, object]) -> int | None:
    value = entry.get("last_batch")
    return None if value is None else u64(value)


def _ledger_key(value: object) -> LedgerKey:
    entry = fields(value, {"key"}, {"last_batch", "certifies"})
    last_batch, certifies = _last_batch(entry), boolean(entry.get("certifies", True))
    require(certifies or last_batch is not None, "a stolen key needs a last_batch")
    return LedgerKey(hex_bytes(entry["key"], 32), last_batch, certifies)


def _auditor(value: object) -> TrustedAuditor:
    entry = fields(value, {"name", "key", "form"}, {"groups", "last_batch"})
    return TrustedAuditor(
        name=text(entry["name"]),
        key=hex_bytes(entry["key"], 32),
        is_open=parse_form(entry["form"]),
        groups=frozenset(map(text, array(entry.get("groups", [])))),
        last_batch=_last_batch(entry),
    )


def _requirement(value: object) -> Requirement:
    entry = fields(value, {"at_least"}, {"open", "group"})
    group = entry.get("group")
    return Requirement(
        at_least=u64(entry["at_least"]),
        open_only=boolean(entry.get("open", False)),
        group=None if group is None else text(group),
    )
