# The commitment and its encodings

**Problem.** Thirty auditors, written by strangers in any language, must reach the same 32 bytes. Each
place where the format allows two readings is a way to diverge, and each field that is trusted but not
hashed is a way to forge. `docs/spec.md` has the result. This is why it looks as it does.

## The tree

It was fixed before any code was written: a binary sparse Merkle tree over SHA-256, with lone leaves
lifted. The figures in this table come from that design work, and were not measured again.

| Option | For | Why not |
|---|---|---|
| Ethereum's Patricia trie | Many implementations. | Three node kinds, inlining and RLP are more ways to diverge, and proofs are several times larger. |
| IAVL, or QMDB's append-only twigs | QMDB writes only sequentially. | The root depends on history, so a dump of the books cannot reproduce it. |
| One leaf an account | About a third of the storage (estimated). | Shows auditors which entries make one portfolio. |
| Sums in inner nodes | A user could check totals alone. | Leaks neighbours' balances, has been forged before, fits no stock library. |
| BLAKE3 | 7 ns a node against 24. | In no browser or standard library. |
| A fresh salt for each write | Hides a return to an old balance. | The root would depend on history. |

## Choices made while writing the bytes down

**Fixed-width big-endian fields, no serialisation library.** Protobuf and CBOR both allow several
encodings of one value unless every implementation polices them. A fixed layout has one by construction,
and a slice can be cut at any record without parsing it.

**A four-byte preamble on everything.** It is the format version and the signatures' domain separator at
once. It starts with `0x52`, so it cannot meet the tree's prefixes `0x00` to `0x04`.

**64 slices, and each is a tree of its own.** The table costs 136 bytes a slice: 8.7 KB a batch beside
2.5 MB of delta. With 16 slices, eight cores would get two tasks each, and one slow task would cost half a
batch's time. The larger gain was not foreseen: once a slice needs nothing from the others, restart, a
follower's join, a ledger node's snapshot and repair after damage are one procedure.

**Assets by index.** With the name in each record, a slice would need nothing else to be read, but records
would vary in length from 50 to 69 bytes. An index keeps them at 50 and lets segments use the same bytes.
The price is one more resource to fetch, and the rule that the list only grows.

**Totals are committed in two steps,** `H(0x04 ‖ blinder ‖ H(totals))`. Every slice needs a fresh blinder
in every batch. In one step, 10,000 assets would mean hashing 64 × 340 KB for an empty batch.

**A blind delete is a value hash of zeros,** not a flag. Records stay at 64 bytes, and there is no flag
whose value could be ignored.

**One proof format for one path or many:** the visited part of the tree, top down. A list of siblings with a
bitmap would save about 55 bytes of 950 for one path, but many paths would need a second format and a
second verifier. The same encoding, with the rule against showing too much relaxed, is the witness in
evidence.

**`rows_mark` is in the header.** "A saved id sent again answers saved if the rows are the same" needs a
digest for every id, for ever. In a table of its own, that would be state which no header vouches for and
which a snapshot must carry. In the header it is signed and replicated with the rest. It has to be keyed,
since a plain digest of a one-row batch could be guessed.

**Each header names the next key.** A change of key needs no message of its own, and a receipt reaches back
to an old trust file by carrying the few headers that changed it.

**Genesis has no delta.** Hashing 300M entries in both forms would produce digests of 34 GB of bytes that
nobody keeps. Pieces are checked by their subtree and totals instead.

**A bad cosignature fails the whole receipt,** even beside enough good ones. Skipping it would be friendlier,
but then a receipt would have bytes that can change without effect, and "flip every bit" could not be tested.

## Wrong guesses

- *The touched paths' proofs are enough to replay a delta.* They are not. When a delete leaves a sibling
  alone, the sibling is lifted if it is a leaf and not otherwise, and its hash does not say which. The witness
  must open it. This is the bug in kroma-network/go-ethereum#82, met again from the other side. Replay reports
  what it needed and did not find, and the builder adds those walks.
- *A proof needs only its own slice.* In a tiny tree, the walk for an absent path can end above the slices,
  on a leaf that was lifted out of another one. `Crown::path_to_prove` exists for that case alone.
- *`verify_strict` is strict about keys.* It refuses keys of small order, and compares `R` as bytes, but its
  documentation leaves unreduced keys to the caller. The spec now states four rules, and the vectors have a case
  for each disagreement that we could construct.
