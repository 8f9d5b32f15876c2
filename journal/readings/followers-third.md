# A third reading of the followers

Read: the [second reading's](followers-again.md) fixes, the store's trail and its proofs from disk, and how the Python and TypeScript
auditors cosign again.

## The find

A bad sector in `accepted` or `blinders` kept a follower waiting for ever. It gave no wrong answer and lost nothing. The tests of repair
flipped bits, and the two that failed a read expected the wait.

Both files are now read record by record when a whole read fails. A recent header's other copy stands in for it, and the file is written
afresh. A blinder that is lost is asked of the ledger if evidence needs it.

| Option | Why not, or why |
|---|---|
| Set the file aside, as for `stretches` | The node would forget what it cosigned, and could accept a fork. |
| Pass over every slot that cannot be read | The same, if the whole disk fails for a moment. |
| **Wait only if neither copy can be read** | Chosen. The copies are 64 KiB apart, so one sector or page never takes both. |

We first let a rewrite pass over any slot, since the recent headers are in memory by then. But a rewrite follows a failed write, and an
outage that ended just after the reads would have cost every milestone. So it has the same rule.

## Suspicions that did not hold

These were settled by reading.

- Refusing a stolen key's handover costs no honest receipt. `signing-key add` makes no further key until `retire` has listed the newest,
  so the trust file lists every key that signed. The three verifiers have the same rule.
- Holders of key ranges mix with those of 0.3.0. An old holder ignores `heartbeat_ms`, and an old asker sends none and never gets 202.
- With the default `keep_batches`, a proof server that lags by any number of batches still has cosignatures for the newest 100.
- A proof from disk is checked against the signed root before it leaves. The trail reaches the oldest provable batch after a leap too.
- The Python and TypeScript auditors cosign again only from a stretch's `since`, and only headers that hash back from its last.
  A join from later pieces has a later `since`, so no stretch spans a gap.

## What is left

- After a `retire` without `--stolen`, receipts that auditors cosigned for a thief still verify. The manual of 0.3.0 did not say so, but its
  vector "a certificate by a retired key" has just that shape: a retired key's handover to a cosigned signer, and another key in use.
  No verifier can pass it and refuse the thief.
- A follower waits for its disk if neither copy of a recent header can be read, or if `unjudged` or `evidence` cannot.
- With `keep_batches` under 200, a proof server that falls far behind may drop cosignatures of some of the newest 100 batches.
