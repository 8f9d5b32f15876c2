"""The slices' trees, shared out among processes, since one interpreter hashes on one core.

Each of those runs `serve`, which reads pickled calls from its parent and answers them in turn.
"""

import os
import pickle
import signal
import subprocess
import sys
import weakref
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import IO, Any, Self

from .errors import Halted, Refused, StateDamaged
from .evidence import bad_slice_evidence, verify_evidence
from .keyring import Keyring
from .published import PublishedBatch
from .replay import BrokenRule, SliceDelta, SliceState, load_piece
from .slices import Slice
from .tree import relax_cycle_collector

_VERDICTS = (Halted, StateDamaged, Refused)


@dataclass(frozen=True, slots=True)
class Step:
    """What every slice needs to go from one batch to the next. `assets` is None if blind."""

    keyring: Keyring
    last: PublishedBatch
    published: PublishedBatch
    assets: Sequence[bytes] | None

    def replay(self, number: int, data: bytes, before: SliceState) -> SliceState:
        try:
            return SliceDelta.decode(data, number, self.published, self.assets).replay(before)
        except BrokenRule as rule:
            evidence = bad_slice_evidence(
                self.last, self.published, number, data, before, self.assets
            )
            try:
                fault = verify_evidence(self.keyring, evidence)
            except Refused as unfounded:
                raise StateDamaged(f"slice {number}: {unfounded}") from rule
            raise Halted(fault, evidence) from rule


class _Shard:
    """Some of the slices. A call's failure is raised by the next `wait`."""

    def __init__(self) -> None:
        self.states: dict[int, SliceState] = {}
        self._staged: dict[int, SliceState] = {}
        self._failure: Exception | None = None

    def load(self, piece: Slice, published: PublishedBatch, assets: Sequence[bytes] | None) -> None:
        self.states[piece.number] = load_piece(piece, published, assets)

    def stage(self, step: Step, slices: Mapping[int, bytes]) -> None:
        self._staged = {n: step.replay(n, data, self.states[n]) for n, data in slices.items()}

    def commit(self) -> None:
        self.states |= self._staged

    def call(self, method: str, *arguments: object) -> None:
        self.wait()
        try:
            getattr(self, method)(*arguments)
        except _VERDICTS as failure:
            self._failure = failure

    def close(self) -> None:
        self.states, self._staged = {}, {}

    def wait(self) -> None:
        failure, self._failure = self._failure, None
        if failure:
            raise failure


class _Process:
    """A `_Shard` in another process, which ends when it is closed or this process ends."""

    def __init__(self) -> None:
        # However this package was found, the other process must run the same one.
        folders = os.pathsep.join(str(Path(folder).absolute()) for folder in sys.path)
        process = subprocess.Popen(
            [sys.executable, "-P", "-c", f"import {__name__} as shards; shards.serve()"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env=os.environ | {"PYTHONPATH": folders},
        )
        assert process.stdin
        assert process.stdout
        self.pid, self._calls, self._answers = process.pid, process.stdin, process.stdout
        self._is_called = False
        self.close = weakref.finalize(self, _end, process)

    def call(self, method: str, *arguments: object) -> None:
        self.wait()
        self._is_called = True
        # Its answer is then missing too.
        with suppress(BrokenPipeError):
            _send((method, arguments), self._calls)

    def wait(self) -> None:
        if not self._is_called:
            return
        try:
            failure = pickle.load(self._answers)
        except (EOFError, pickle.UnpicklingError) as error:
            raise StateDamaged(f"process {self.pid}, which held some slices, has ended") from error
        self._is_called = False
        if failure:
            raise failure


def _end(process: "subprocess.Popen[bytes]") -> None:
    with suppress(BrokenPipeError), process:
        process.kill()


def _send(message: object, pipe: IO[bytes]) -> None:
    pickle.dump(message, pipe)
    pipe.flush()


class Shards:
    """With one process, that is this one."""

    def __init__(self, processes: int = 1) -> None:
        self.batches: dict[int, int] = {}
        """The batch that each slice is at."""
        self._count = processes
        # Each begins with its first piece, so a join that gets none starts no process.
        self._shards: dict[int, _Shard | _Process] = {}

    @classmethod
    def of(cls, states: Mapping[int, SliceState]) -> Self:
        shards, shard = cls(), _Shard()
        shard.states |= states
        shards._shards[0] = shard
        shards.batches = {number: state.batch for number, state in states.items()}
        return shards

    def load(self, piece: Slice, published: PublishedBatch, assets: Sequence[bytes] | None) -> None:
        """An invalid piece is refused by a later call, or by `wait`."""
        place = piece.number % self._count
        if place not in self._shards:
            self._shards[place] = _Process() if self._count > 1 else _Shard()
        self._shards[place].call("load", piece, published, assets)
        self.batches[piece.number] = piece.batch

    def replay(self, step: Step, slices: Mapping[int, bytes]) -> None:
        """Moves on every slice that is before the step's batch, or none."""
        batch = step.published.header.batch
        due = [number for number in slices if self.batches[number] < batch]
        self.wait()
        for place, shard in self._shards.items():
            shard.call("stage", step, {n: slices[n] for n in due if n % self._count == place})
        self.wait()
        for shard in self._shards.values():
            shard.call("commit")
        self.batches |= dict.fromkeys(due, batch)

    def close(self) -> None:
        for shard in self._shards.values():
            shard.close()

    def wait(self) -> None:
        """Hears every process out, so that damage in one hides no evidence from another."""
        failures: list[Exception] = []
        for shard in self._shards.values():
            try:
                shard.wait()
            except _VERDICTS as failure:
                failures.append(failure)
        if failures:
            raise min(failures, key=lambda failure: not isinstance(failure, Halted))


def serve() -> None:
    # A terminal or a service manager signals the whole group, and the parent must be first to go.
    for stop in (signal.SIGINT, signal.SIGTERM):
        signal.signal(stop, signal.SIG_IGN)
    relax_cycle_collector()
    shard = _Shard()
    with suppress(EOFError, pickle.UnpicklingError, BrokenPipeError):
        while True:
            call: tuple[str, tuple[Any, ...]] = pickle.load(sys.stdin.buffer)
            failure = None
            try:
                getattr(shard, call[0])(*call[1])
            except _VERDICTS as verdict:
                failure = verdict
            _send(failure, sys.stdout.buffer)
    # Freeing millions of nodes one by one would take seconds.
    os._exit(0)
