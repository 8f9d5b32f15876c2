# Changed checks, the feed and packing, reviewed

A model that wrote none of this code read `ed6c38ba..26c17897`, but for the two commits on the control record. It compiled nothing, so it planted no fault and ran no simulator.
The runs are of a debug build of `65101e0a`, on five cores that other work shared, so their times say little.

## The fault

Since [a cosignature goes to three relays](../slow-machines.md#the-decisions), a later relay has only those of the auditors that it feeds. It asks the first two when one batch is wanted, but not for its stream, which is what proof servers copy.
With four relays and eight auditors, [a proof server was cut from the first three](../../testing/known/submitters/proof-server-cut-from-three-relays-gives-no-receipt.py). It stayed level, and four of six new batches gave a user no receipt.
`76499c28` passes, and so does a cut from the last three. In another run one cosignature of eight came at once, and the rest after 4 s, after 8 s, and twice not within 12 s. How they came at last was not traced.

Nothing is lost. A proof server that lacks some could ask a relay that it does reach for that batch, as `prove -c` does.
