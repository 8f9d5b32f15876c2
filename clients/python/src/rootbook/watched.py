"""Files that the operator replaces while an auditor runs."""

import logging
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Generic, TypeVar

from .errors import Refused

T = TypeVar("T")

log = logging.getLogger(__name__)


class Watched(Generic[T]):
    """A call gives what the file holds, or what it last held if it is missing or half copied."""

    def __init__(self, path: Path, read: Callable[[bytes], T]) -> None:
        self._path, self._read = path, read
        self._lock = threading.Lock()
        self._content = path.read_bytes()
        self._value = read(self._content)
        self._failure = ""

    def __call__(self) -> T:
        with self._lock:
            try:
                if (content := self._path.read_bytes()) != self._content:
                    self._value, self._content = self._read(content), content
                self._failure = ""
            except (OSError, ValueError, Refused) as error:
                if str(error) != self._failure:
                    log.warning("going on with the earlier %s: %s", self._path, error)
                self._failure = str(error)
            return self._value
