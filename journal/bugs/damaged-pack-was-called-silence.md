# A damaged pack of cosignatures was called silence

**Found by** a model that tested the store through the commands.

**How it showed** `prove` said `there is no answer from the store`, though the store had answered with a damaged pack.

**Cause** The reason for the doubt was dropped, and the store listed among the silent nodes.

**Fix** The message gives that reason, which names the object.

**Test** `crates/history/tests/past/offline.rs`, `a_damaged_pack_of_cosignatures_is_named`.
