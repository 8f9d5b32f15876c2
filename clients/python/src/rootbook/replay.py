"""One slice's state: loading it from a piece, and the rules of step 7 (spec sections 4 and 5).

Throughout, `assets` is the batch's asset list for the open form, and None for the blind one.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Self

from . import tree
from .errors import Refused, require
from .published import PublishedBatch
from .slices import ASSET_INDEX, Changes, Slice
from .totals import adjust_totals, totals_match
from .tree import EMPTY
from .wire import digest


class BrokenRule(Exception):
    """A slice breaks the rule of step 7 that this names."""


@dataclass(frozen=True, slots=True)
class SliceState:
    batch: int
    top: tree.Node
    entries: int
    blinder: bytes
    totals: Mapping[int, int]


def load_piece(
    piece: Slice, published: PublishedBatch, assets: Sequence[bytes] | None
) -> SliceState:
    """Refuses a piece that is not valid against `published`."""
    header = published.header
    require(piece.batch == header.batch, "the piece is of another batch")
    require(piece.number < header.slice_count, "the piece's slice does not exist")
    changes = Changes.from_records(piece.records, assets)
    if changes is None:
        raise Refused("the piece names an unknown asset")
    require(EMPTY not in changes.leaves, "the piece has a delete")
    require(changes.are_ordered_within(piece.number, header.slice_bits), "the piece is disordered")
    row = published.rows[piece.number]
    top = tree.build(changes.leaves, header.slice_bits)
    require(
        (tree.hash_of(top), len(changes.leaves)) == (row.hash, row.entries),
        "the piece does not give the slice's hash and count",
    )
    totals = {}
    if assets is not None:
        totals = adjust_totals({}, piece.records, ())
        require(totals_match(row.totals, piece.blinder, totals), "the piece has other totals")
    return SliceState(piece.batch, top, row.entries, piece.blinder, totals)


@dataclass(frozen=True, slots=True)
class SliceDelta:
    """A slice of a delta that keeps the rules which need no earlier state."""

    published: PublishedBatch
    source: Slice
    changes: Changes
    is_open: bool

    @classmethod
    def decode(
        cls, data: bytes, number: int, published: PublishedBatch, assets: Sequence[bytes] | None
    ) -> Self:
        try:
            source = Slice.decode(data, is_open=assets is not None)
        except Refused as error:
            raise BrokenRule("malformed") from error
        if (source.batch, source.number) != (published.header.batch, number):
            raise BrokenRule("malformed")
        changes = Changes.from_records(source.records, assets)
        if changes is None:
            raise BrokenRule("unknown asset")
        if not changes.are_ordered_within(number, published.header.slice_bits):
            raise BrokenRule("disordered")
        return cls(published, source, changes, assets is not None)

    def update_tree(self, top: tree.Node) -> tuple[tree.Node, list[bytes]]:
        depth = self.published.header.slice_bits
        return tree.update(top, depth, self.changes.paths, self.changes.leaves)

    def check_no_ops(self, displaced: Sequence[bytes]) -> None:
        for old, new in zip(displaced, self.changes.leaves, strict=True):
            if old[tree.HASH] == new[tree.HASH]:
                raise BrokenRule("no-op")

    def settle(self, before: SliceState, top: tree.Node, displaced: Sequence[bytes]) -> SliceState:
        """Checks the rules after no-op. If open, the displaced leaves must carry their records."""
        source, row = self.source, self.published.rows[self.source.number]
        if self.is_open:
            for old, record in zip(displaced, source.records, strict=True):
                if old != EMPTY and old[tree.OPEN_RECORD][ASSET_INDEX] != record[ASSET_INDEX]:
                    raise BrokenRule("other asset")
            if digest(self.changes.encode_blind(source.batch, source.number)) != row.blind:
                raise BrokenRule("blind digest")
        entries = before.entries + displaced.count(EMPTY) - self.changes.leaves.count(EMPTY)
        if (tree.hash_of(top), entries) != (row.hash, row.entries):
            raise BrokenRule("subtree")
        totals = {}
        if self.is_open:
            totals = adjust_totals(before.totals, source.records, open_records_of(displaced))
            if not totals_match(row.totals, source.blinder, totals):
                raise BrokenRule("totals")
        return SliceState(source.batch, top, entries, source.blinder, totals)

    def replay(self, before: SliceState) -> SliceState:
        top, displaced = self.update_tree(before.top)
        self.check_no_ops(displaced)
        return self.settle(before, top, displaced)


def open_records_of(leaves: Sequence[bytes]) -> list[bytes]:
    return [leaf[tree.OPEN_RECORD] for leaf in leaves if leaf != EMPTY]
