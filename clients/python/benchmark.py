"""Times the replay of blind batches on a million entries, without the network or the disk.

Its argument is the number of processes, by default 4.
"""

import random
import statistics
import sys
import time
from dataclasses import replace

from rootbook import tree
from rootbook.headers import SignedHeader
from rootbook.keyring import Keyring
from rootbook.published import PublishedBatch, TableRow
from rootbook.shards import Shards, Step
from rootbook.slices import Changes, Slice
from rootbook.wire import ZEROS, decode

SLICE_BITS = 6
ENTRIES_EACH = 1_000_000 >> SLICE_BITS
SIZES = [2_000] * 7 + [50_000] * 15

Batch = tuple[PublishedBatch, list[Changes]]


def make_batches() -> list[Batch]:
    """The first has every entry. Only what replay reads of a header or a table is filled in."""
    chance = random.Random(0)
    paths = [
        sorted(bytes([number << 2 | n % 4]) + chance.randbytes(31) for n in range(ENTRIES_EACH))
        for number in range(1 << SLICE_BITS)
    ]
    blank = decode(SignedHeader.read, b"RBH\x01" + bytes(357))
    tops: list[tree.Node] = [tree.EMPTY for _ in paths]
    batches: list[Batch] = []
    for batch, size in enumerate([ENTRIES_EACH << SLICE_BITS, *SIZES]):
        changed = (sorted(chance.sample(own, size >> SLICE_BITS)) for own in paths)
        slices = [Changes.from_blind([p + chance.randbytes(32) for p in own]) for own in changed]
        tops = [
            tree.update(top, SLICE_BITS, changes.paths, changes.leaves)[0]
            for top, changes in zip(tops, slices, strict=True)
        ]
        rows = tuple(TableRow(ZEROS, ZEROS, tree.hash_of(top), ENTRIES_EACH, ZEROS) for top in tops)
        header = replace(blank, batch=batch, slice_bits=SLICE_BITS)
        batches.append((PublishedBatch(b"", header, rows), slices))
    return batches


def main() -> None:
    tree.relax_cycle_collector()
    (last, pieces), *batches = make_batches()
    shards = Shards(int(sys.argv[1]) if sys.argv[1:] else 4)
    started = time.perf_counter()
    for number, piece in enumerate(pieces):
        shards.load(Slice.decode(piece.encode_blind(0, number), is_open=False), last, None)
    shards.wait()
    print(f"loaded in {time.perf_counter() - started:.1f} s")

    seconds: dict[int, list[float]] = {size: [] for size in SIZES}
    for size, (published, slices) in zip(SIZES, batches, strict=True):
        deltas = {n: own.encode_blind(published.header.batch, n) for n, own in enumerate(slices)}
        started = time.perf_counter()
        shards.replay(Step(Keyring(ZEROS, ()), last, published, None), deltas)
        shards.wait()
        seconds[size].append(time.perf_counter() - started)
        last = published
    for size, taken in seconds.items():
        median, slowest = statistics.median(taken) * 1000, max(taken) * 1000
        print(f"{size} changes: median {median:.0f} ms, slowest {slowest:.0f} ms")


if __name__ == "__main__":
    main()
