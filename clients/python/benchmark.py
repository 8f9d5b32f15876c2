"""Times the replay of blind batches on a million entries, without the network or the disk."""

import random
import statistics
import time

from rootbook import tree
from rootbook.slices import Changes

ENTRIES = 1_000_000


def main() -> None:
    tree.relax_cycle_collector()
    chance = random.Random(0)
    paths = sorted(chance.randbytes(32) for _ in range(ENTRIES))
    top = tree.build([tree.make_leaf(path, chance.randbytes(32)) for path in paths])
    for size in (2_000, 50_000):
        seconds = []
        for _ in range(7):
            records = [path + chance.randbytes(32) for path in sorted(chance.sample(paths, size))]
            started = time.perf_counter()
            changes = Changes.from_blind(records)
            top, _ = tree.update(top, 0, changes.paths, changes.leaves)
            seconds.append(time.perf_counter() - started)
        print(f"{size} changes: median {statistics.median(seconds) * 1000:.0f} ms")


if __name__ == "__main__":
    main()
