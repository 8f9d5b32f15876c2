# Unpinned pins pile up where the archives hold less than a day

**Status:** fixed

**Found by** a model that reviewed [the check in `unpin`](unpin-ends-a-pin-that-no-base-replaces.md), which brought the bug.

**How it showed** With a small `keep_bytes` on every archive and no fault, five unpinned pins each stayed on every node for eight days, though their deltas went in seconds.

**Cause** No earlier pin leads to the batch, so `unpin` rightly makes it a base. That order ends by `keep_ms`, while the deltas end by size, and no order shortens a base.

**Considered, and not built**

- Keep no base if the archives begin after the earlier pin. Large archives look the same after a restore or a lost relay, so that would bring the loss back.
- Let a second `unpin` end the base. Orders for a base merge to the latest end, so that needs a new kind of order on every node.
- Let each node end a base whose next delta no archive has. That is the likely fix, but it is a new way to delete the only base, and there was no time to test it.

**Meanwhile** A pin goes at once if it is unpinned after its deltas have gone. The manual now says how long the others stay.

**Since fixed** by [the store](../bugs-that-the-store-closed.md): no batch depends on a pin, so it goes when it ends.
