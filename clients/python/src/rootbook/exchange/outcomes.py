"""The three ways in which a submit ends."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import NoReturn


class _Outcome:
    def __bool__(self) -> NoReturn:
        raise TypeError("an outcome is not true or false: match Saved, Rejected and Unknown")


@dataclass(frozen=True)
class Saved(_Outcome):
    """The root is published, and a majority of nodes holds the batch durably."""

    batch: int
    root: bytes


@dataclass(frozen=True)
class Rejected(_Outcome):
    """Nothing changed, and nothing that this submit sent can ever apply.

    `details` has the code's own fields, such as `row`, which counts from 0.

    `breaches` has the first 2,000 limits that the batch breaks, all of which an approval waives.
    If a limit's rejection has none, the node does not know them, and a new submit lists them.
    """

    code: str
    details: Mapping[str, object] = field(default_factory=dict)
    breaches: tuple["Rejected", ...] = field(default=(), compare=False)


@dataclass(frozen=True)
class Unknown(_Outcome):
    """It may be saved yet. Submit the same rows again, or call `outcome`."""

    why: str


Outcome = Saved | Rejected | Unknown
