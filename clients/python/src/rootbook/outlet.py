"""A log that a reader who stops reading cannot hold up."""

import logging
import os
import queue
import threading
import time
from contextlib import suppress

_LINES_QUEUED = 10_000
_LAST_WORDS_SECONDS = 2


class Outlet(logging.Handler):
    """Writes to a descriptor from a thread of its own. Dropped lines are counted in their place."""

    def __init__(self, descriptor: int) -> None:
        super().__init__()
        self._descriptor = descriptor
        self._lines: queue.Queue[str] = queue.Queue(_LINES_QUEUED)
        self._dropped = 0
        threading.Thread(target=self._write, name="log", daemon=True).start()

    def emit(self, record: logging.LogRecord) -> None:
        notice = f"{self._dropped} lines were dropped, since nobody was reading\n"
        try:
            self._lines.put_nowait(f"{notice if self._dropped else ''}{self.format(record)}\n")
            self._dropped = 0
        except queue.Full:
            self._dropped += 1

    def flush(self) -> None:
        deadline = time.monotonic() + _LAST_WORDS_SECONDS
        while self._lines.unfinished_tasks and time.monotonic() < deadline:
            time.sleep(0.01)

    def _write(self) -> None:
        while True:
            unwritten = self._lines.get().encode(errors="backslashreplace")
            # Not through `sys.stderr`, whose lock the interpreter takes as it exits.
            with suppress(OSError):
                while unwritten:
                    unwritten = unwritten[os.write(self._descriptor, unwritten) :]
            self._lines.task_done()
