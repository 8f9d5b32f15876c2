"""Replacing a small file with one write and one sync, where a rename takes two syncs.

The rest is done beforehand: the file's name is made durable, and so is a copy of its bytes. A power
cut can tear the write at the end of a sector, and the copy then gives what was there before.
"""

import os
import weakref
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from ..store import sync_folder

_SECTORS = (slice(0, 512), slice(512, 1024))
_HASH_DIGITS = 64


class Overwrite:
    """A file that may be overwritten once."""

    def __init__(self, path: Path, copy: Path, check: Callable[[bytes], object]) -> None:
        """`check` raises unless the file is whole, since a torn one needs the copy as it is."""
        self._path = path
        # Held open, so that no other file gets its inode.
        self._file = os.open(path, os.O_WRONLY)
        weakref.finalize(self, os.close, self._file)
        self._copied = path.read_bytes()
        check(self._copied)
        with os.fdopen(_open_unshared(copy), "wb") as file:
            file.write(self._copied)
            file.truncate()
            os.fsync(file.fileno())
        sync_folder(path.parent)

    def finish(self, new: bytes) -> bool:
        """Whether `new` is now durable there. It writes nothing if the file has changed."""
        is_unchanged = (
            _is_only_name(self._path, self._file)
            and len(new) == len(self._copied)
            and self._path.read_bytes() == self._copied
        )
        if not is_unchanged or os.pwrite(self._file, new, 0) < len(new):
            return False
        getattr(os, "fdatasync", os.fsync)(self._file)
        return True


def is_torn_from(damaged: bytes, copy: bytes) -> bool:
    """Whether `damaged` has one of the two sectors of `copy`, and another header's beside it.

    Each sector differs from one header to the next, so no later write can then have been synced.
    """
    return (
        len(damaged) == len(copy)
        and any(damaged[sector] == copy[sector] for sector in _SECTORS)
        and sum(one != other for one, other in zip(damaged, copy, strict=True)) > _HASH_DIGITS
        and not damaged.rstrip().strip(b"0123456789abcdefABCDEF")
    )


def create(path: Path) -> int:
    """A file that root makes goes to the folder's owner, who could not read it otherwise."""
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
    if os.geteuid() == 0:
        with suppress(OSError):
            owner = path.parent.stat()
            os.fchown(descriptor, owner.st_uid, owner.st_gid)
    return descriptor


def _is_only_name(path: Path, descriptor: int) -> bool:
    """A snapshot that is made of links must not change with the file."""
    own = os.fstat(descriptor)
    return own.st_nlink == 1 and os.path.samestat(own, path.lstat())


def _open_unshared(path: Path) -> int:
    with suppress(OSError):
        if path.lstat().st_nlink == 1:
            return os.open(path, os.O_WRONLY | os.O_NOFOLLOW)
    path.unlink(missing_ok=True)
    return create(path)
