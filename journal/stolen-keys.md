# A stolen retired key

## The problem

`last_batch` ends a key's headers, but the date on a header is whatever its signer writes. So the thief of a retired
key could sign a handover dated before `last_batch`, to a key of their own that had no end. They could also certify
a made-up proof key. Any made-up key finds nothing in the tree, so that is a false absence under a true, cosigned
root. And any member who held the stolen key could halt every ledger node, with a second header for an old batch.

We wrote 17 vectors first. The verifier and auditor, given only the new trust field to parse, failed 8. An 18th came
later, when the new rule left one of the Python client's planted mistakes uncaught.

## Handovers

`signing-key retire` always lists the successor, so a retired key's word on who comes next is never needed. It now
introduces nobody. That needs no new field, and protects the trust files that are already published.

One released vector stood in the way. It retires a key without listing the successor, and expects the handover to
hold. It differs from the attack in one thing: the successor signed the cosigned header, which no thief's key can
have. So that is the one exception.

| Set aside | Why |
|---|---|
| Pin the handover's hash in the trust file | Released verifiers refuse unknown fields, so every ordinary change of key would break them. Published files would stay open. |
| Accept a handover only at exactly `last_batch` | The thief dates it there. |
| Cosign handovers, and carry those cosignatures | Larger receipts for ever, and old handovers have none. |

That exception first matched the successor by the header's `key_id`, which has 8 bytes, and by its signature. But
cosignatures do not cover the signature. A thief who spent about 2^64 work on a key with the same id could sign a true
header again, hand over to that key, and certify a false absence with it. Now the successor must also be the header's
`next_key`, which is whole and cosigned. No bytes change, and every released vector holds. The one honest case that is lost
is a receipt at a batch that itself hands over, under a trust file that was edited to leave out the key that signed it.
A verifier of 0.3.0 stays open to this until it is replaced.

"No thief's key can have" was wrong too. Until the key is retired, auditors follow a thief's handover like any other, and
[their cosignatures then confirmed it for ever](readings/followers-again.md). So the exception no longer holds for a key that is marked as
stolen. An operator whose auditors followed a thief knows that it is. We first allowed the exception only where the trust file lists no key
in use. That would have covered an ordinary `retire` too, but a released vector lists such a key and expects the handover to hold.

That left the thief's chain good after an ordinary `retire`, and in 0.3.0's verifier after any. No rule had to change: [the published file now leaves the key out](trust-files.md).

## Certificates: the operator must say that the key is stolen

A released credential is a proof key and a signature by the old key. The thief can make the same bytes for another
proof key, and only the secret tells which is true. So no offline verifier can accept users' old certificates and
refuse the thief's. One of the two has to give, and we let the operator's knowledge decide: `retire` keeps them, as
its manual promised, and `retire --stolen` writes `"certifies": false`. A released verifier refuses such a file
whole, which is the safe way to fail. **A theft that nobody has noticed still allows a false absence.**

The price of withdrawing is small. The proof key stays the same, balances need no certificate, and an old receipt
for an absence holds again with a new certificate put in it.

| Set aside | Why |
|---|---|
| Count a certificate only up to its key's `last_batch` | A released vector forbids it, every user would need a new key at every change, and the thief keeps all the older roots. |
| Withdraw at every `retire` | It breaks every saved absence and every released verifier on a routine day, so operators would stop changing keys. |
| Certify with a key derived from the secret | An old key leaks with an old disk or backup, and the secret is in the same folder. That key could never be changed. |
| Have proof servers renew certificates | They would learn accounts. |

These were argued, not built.

## A theft that nobody has noticed

We looked again for anything that narrows it with the released receipts and trust files, and found nothing. A verifier
has only the certificate to tie a proof key to an account, and the thief's is the same bytes as the ledger's.
"Nothing" was too strong: the leaf for each account, below, could be an ordinary entry in a reserved asset, which joint receipts already carry. That is not built, and would not help 0.3.0's verifiers.

| Set aside | Why |
|---|---|
| A key that only certifies, kept off the ledger nodes | Header keys would have to stop certifying, and released verifiers refuse `"certifies": false` on a key in use. |
| `retire --stolen` on a schedule | It ends a theft of the old key only, and breaks every saved absence each time. An operator can do it today. |
| A leaf for each account, so that an absence is proved beside a presence | This closes it, for accounts that exist. It changes every root, and tells auditors how many accounts there are. |
| Auditors cosign certificates | They would learn accounts, or vouch blindly for the thief's too. |

## Halts

A ledger node now ignores a differing header under a retired key for a batch that its history holds. An auditor
still halts on one. If it did not, an exchange could disown any fork by retiring the key that signed it.
