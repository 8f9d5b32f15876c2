"""The auditor's data folder: what must outlive the process."""

import fcntl
import os
from dataclasses import dataclass
from pathlib import Path
from typing import Self

from .errors import Refused
from .headers import SignedHeader
from .wire import Reader, decode_joined

_STRETCHES_KEPT = 64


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
        # Two processes on one folder could each cosign a side of a fork.
        self._lock = (folder / "lock").open("w")
        try:
            fcntl.flock(self._lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            self._lock.close()
            raise Refused(f"another auditor is using {folder}") from error
        self._last_header, self.stretches = self._load()

    def close(self) -> None:
        self._lock.close()

    def last_header(self) -> SignedHeader | None:
        return self._last_header

    def _load(self) -> tuple[SignedHeader | None, tuple[Stretch, ...]]:
        try:
            stored = self._header_path.read_bytes()
            header = SignedHeader.read(Reader(stored))
            return header, tuple(decode_joined(Stretch.read, stored[len(header.encoded) :]))
        except FileNotFoundError:
            return None, ()
        except Refused as error:
            self.close()
            raise Refused(f"{self._header_path} is damaged: {error}") from error

    def save(self, newest: Stretch) -> None:
        """Makes its last header the last accepted one."""
        earlier = [stretch for stretch in self.stretches if stretch.scope != newest.scope]
        stretches = (*earlier, newest)[-_STRETCHES_KEPT:]
        encoded = b"".join(stretch.scope + stretch.last.encoded for stretch in stretches)
        self._replace_durably(self._header_path, newest.last.encoded + encoded)
        self._last_header, self.stretches = newest.last, stretches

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

    def _replace_durably(self, path: Path, data: bytes) -> None:
        staged = path.with_suffix(".new")
        with staged.open("wb") as file:
            file.write(data)
            file.flush()
            os.fsync(file.fileno())
        staged.replace(path)
        sync_folder(self.folder)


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
