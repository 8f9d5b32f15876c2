"""The auditor's data folder: what must outlive the process."""

import fcntl
import os
from pathlib import Path

from .errors import Refused
from .headers import SignedHeader
from .wire import decode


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

    def close(self) -> None:
        self._lock.close()

    def last_header(self) -> SignedHeader | None:
        if not self._header_path.exists():
            return None
        try:
            return decode(SignedHeader.read, self._header_path.read_bytes())
        except Refused as error:
            raise Refused(f"{self._header_path} is damaged: {error}") from error

    def save_header(self, header: SignedHeader) -> None:
        self._replace_durably(self._header_path, header.encoded)

    def repair_limit(self) -> int | None:
        """The batch that a repair under way must not pass without replaying the next."""
        return int(self._repair_path.read_text()) if self._repair_path.exists() else None

    def begin_repair(self, limit: int) -> None:
        self._replace_durably(self._repair_path, b"%d\n" % limit)

    def end_repair(self) -> None:
        self._repair_path.unlink(missing_ok=True)
        sync_folder(self.folder)

    def evidence(self) -> bytes | None:
        return self.evidence_path.read_bytes() if self.evidence_path.exists() else None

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


def sync_folder(folder: Path) -> None:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
