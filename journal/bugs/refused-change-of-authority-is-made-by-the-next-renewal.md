# A refused change of authority was made by the next renewal

**Found by** a model that tested members and keys at 0.4.0.

**How it showed** `certificates add --authority` failed on a relay that was down. A later `renew` replaced the authority, which cut off the submitting machine and the outside auditors.

**Cause** `next-ca-key.pem` was written first, and its presence meant that a change was under way. Likewise `retire` wrote over the old key before its record, so after a refusal every draft had other authorities, and no key could be shut out while the anchor was away.

**Fix** The authority is the key that the record lists last. A draft copies the list, and only `add --authority` and `retire` edit it. The old key goes once a record has dropped it.

**Test** `a_refused_change_of_authority_is_not_made_by_a_renewal`, in `crates/rootbook/tests/operations/leftovers.rs`.

**Cost** None. `renew` still finishes a change that `add --authority` did record.
