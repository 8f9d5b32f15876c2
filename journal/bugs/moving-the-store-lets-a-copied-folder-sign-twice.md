# Moving the store let a copied folder sign a batch twice

**Found by** a model that tested the suspicions left by the last release.

**How it showed** A machine with the default store was copied at batch 3, and the original saved batch 4. Started as it was, the copy waited for `dismiss anchor`. After `anchor found`, with or without `--store`, it started unasked and signed another batch 4.

**Cause** Only a start asked whether the anchor's files are copies, and it asked that of the anchor in use. `anchor found` made a new one, which is no copy, and whose witnesses were all in the copy.

**Fix** `anchor found` asks the same of the anchor that it closes, before it writes anything. The way on is the start's: run the nodes there and `dismiss anchor`. No node starts on an anchor that a killed run has closed, so there the word is `--lost`.

**Not chosen** A flag that gives the word to `anchor found`. The start also hears the witnesses, and `dismiss` refuses while any member is ahead.

**Test** `a_copied_anchor_is_replaced_only_after_the_operators_word` in `crates/rootbook/tests/operations/stale_anchors.rs`.

**Cost** A trial folder that is taken to its real machine needs one start there before its store is moved.
