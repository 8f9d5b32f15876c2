"""The auditor's data folder: what must outlive the process."""

import fcntl
import os
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Self

from .errors import Refused, require
from .headers import SignedHeader
from .wire import Reader, decode_joined, digest, preamble

_STRETCHES_KEPT = 64
_HEADERS_KEPT = 100
_MARK = b"audited\x02"
_CHECKSUM_BYTES = 32


@dataclass(frozen=True, slots=True)
class Stretch:
    """The batches from `since` to `last`, which were replayed without a break."""

    is_open: bool
    slices: range
    since: int
    last: SignedHeader

    @classmethod
    def read(cls, reader: Reader) -> Self:
        is_open, slices = reader.flag(), range(reader.uint(1), reader.uint(1) + 1)
        return cls(is_open, slices, reader.uint(8), SignedHeader.read(reader))

    @property
    def scope(self) -> bytes:
        return bytes([self.is_open, self.slices[0], self.slices[-1]]) + self.since.to_bytes(8)


class Store:
    def __init__(self, folder: Path) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        sync_folder(folder.resolve().parent)
        self.folder = folder
        self.evidence_path = folder / "evidence.bin"
        self._header_path = folder / "last-header.bin"
        self._repair_path = folder / "repairing"
        self._roster_path = folder / "last-roster.toml"
        self._unconfirmed_path = folder / "unconfirmed"
        # Two processes on one folder could each cosign a side of a fork.
        self._lock = (folder / "lock").open("w")
        try:
            fcntl.flock(self._lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            self._lock.close()
            raise Refused(f"another auditor is using {folder}") from error
        self.headers, self.stretches = self._load()

    def close(self) -> None:
        self._lock.close()

    def claim(self, key: bytes) -> None:
        """The stretches here are signed again, which only the key that replayed them may do."""
        path, mine = self.folder / "owner", key.hex().encode() + b"\n"
        owner = _read_if_there(path)
        if owner != mine:
            require(
                owner is None or not self.headers,
                f"an auditor with another key has run in {self.folder}: start on an empty folder",
            )
            self._replace_durably(path, mine)

    def last_header(self) -> SignedHeader | None:
        return self.headers[-1] if self.headers else None

    def _load(self) -> tuple[tuple[SignedHeader, ...], tuple[Stretch, ...]]:
        try:
            return _decode(self._header_path.read_bytes())
        except FileNotFoundError:
            return (), ()
        except Refused as error:
            self.close()
            raise Refused(f"{self._header_path} is damaged: {error}") from error

    def save(self, newest: Stretch) -> None:
        """Makes its last header the last accepted one."""
        earlier = [stretch for stretch in self.stretches if stretch.scope != newest.scope]
        stretches = (*earlier, newest)[-_STRETCHES_KEPT:]
        older = [header for header in self.headers if header.batch < newest.last.batch]
        headers = (*older, newest.last)[-_HEADERS_KEPT:]
        self._replace_durably(self._header_path, _encode(headers, stretches))
        self.headers, self.stretches = headers, stretches

    def mark_if_empty(self) -> bool:
        """Whether this folder began empty, and has not been level with the ledger since.

        A relay that lags can fill it, but the folder before may have held later headers.
        """
        if not self.headers:
            self._replace_durably(self._unconfirmed_path, b"")
        return _read_if_there(self._unconfirmed_path) is not None

    def unmark(self) -> None:
        self._unconfirmed_path.unlink(missing_ok=True)
        sync_folder(self.folder)

    def repair_limit(self) -> int | None:
        """The batch that a repair under way must not pass without replaying the next."""
        stored = _read_if_there(self._repair_path)
        return None if stored is None else int(stored)

    def begin_repair(self, limit: int) -> None:
        self._replace_durably(self._repair_path, b"%d\n" % limit)

    def end_repair(self) -> None:
        self._repair_path.unlink(missing_ok=True)
        sync_folder(self.folder)

    def evidence(self) -> bytes | None:
        return _read_if_there(self.evidence_path)

    def save_evidence(self, evidence: bytes) -> None:
        self._replace_durably(self.evidence_path, evidence)

    def roster(self) -> bytes | None:
        return _read_if_there(self._roster_path)

    def save_roster(self, roster: bytes) -> None:
        self._replace_durably(self._roster_path, roster)

    def _replace_durably(self, path: Path, data: bytes) -> None:
        staged = path.with_suffix(".new")
        with staged.open("wb") as file:
            file.write(data)
            file.flush()
            os.fsync(file.fileno())
        staged.replace(path)
        sync_folder(self.folder)


def _encode(headers: Sequence[SignedHeader], stretches: Sequence[Stretch]) -> bytes:
    parts = [_MARK, bytes([len(headers)]), *(header.encoded for header in headers)]
    body = b"".join(parts + [stretch.scope + stretch.last.encoded for stretch in stretches])
    return body + digest(body)


def _decode(stored: bytes) -> tuple[tuple[SignedHeader, ...], tuple[Stretch, ...]]:
    # The first version has one header, and no mark, count or checksum.
    count = 1
    if not stored.startswith(preamble("H")):
        body, checksum = stored[:-_CHECKSUM_BYTES], stored[-_CHECKSUM_BYTES:]
        require(body.startswith(_MARK) and digest(body) == checksum, "its checksum is wrong")
        count, stored = body[len(_MARK)], body[len(_MARK) + 1 :]
    reader = Reader(stored)
    headers = tuple(SignedHeader.read(reader) for _ in range(count))
    return headers, tuple(decode_joined(Stretch.read, stored[reader.offset :]))


def _read_if_there(path: Path) -> bytes | None:
    """`Path.exists` takes some errors for absence, and from Python 3.14 on all of them."""
    try:
        return path.read_bytes()
    except FileNotFoundError:
        return None


def sync_folder(folder: Path) -> None:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
