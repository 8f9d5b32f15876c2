# Making the control record the only truth: what is left

Four causes lay behind most bugs in members, keys and trust files at 0.4.0. This says how far each has been removed, and what the rest needs.

| Cause | Done | Left |
|---|---|---|
| Past terms had three homes | [They follow from the record](past-terms.md), by two pure functions with a seeded test | 1 to 3 |
| A file meant that a change was under way | The authority, the signing key, proposals and `join` go by the record | 4 to 6 |
| Facts bypassed the record | The next signing key. Former members, their keys and their names | 7 to 9 |
| There were three ways to follow the chain | `records_at` serves `join`, commands and the approver | 10 to 12 |

1. **Two files are still written before their record, in one copy.** `drops_a_certifier` could note a term with the same demands, which `note_earlier_terms` now skips. `keep_unended_trust` could go if an urgent revocation left the terms *open*, as a proposal does.
2. **Nothing bounds the batch at which one person says that terms ended.** A far one keeps the terms that were in force, until the next rise cuts it back. A signed header in the record would bound it. One person can also end earlier terms too soon, for members; the published files keep them.
3. **`revoke` still mixes decisions with calls.** `without_auditor` and `list_newcomer` need only the roster, the trust file and the slicing, so they can become pure first. The seeded test could then drive real enrolments and replacements, where it now edits trust files and calls `make_room`. It has no kills, refusals or key changes, and the simulator's operator still uses no signers, proposals, tokens or `--replaces`.
4. **A repeat of `add` or `renew` writes over the key that an interrupted run's record may list.** Keeping a leftover key is not safe as it stands, since a machine that `move` replaced may have it. Have the repeat first take the next number with a record that changes nothing, if it finds such a leftover.
5. **`move`, `put_in_use` and `vouch_for_public_ports` act before their record.**
6. **An interrupted change can land after a command that changed nothing.** Commands that set a value now take the number. The others, such as a repeated `remove`, do not.
   A repeat of `control sign` for an unpin, after a later record, exits 0 and does nothing.
7. **`max-rows`, `dismiss` and the route of `ledger remove` need no signer.** Each needs an order in the record, which the leader checks as it does the signing key. The order must be carried forward or be the newest, as an unpin's is.
8. **`control signers` takes keys that nobody holds.** A record that changes the signers could be signed by enough of the *new* ones too. That would also catch a lost key of two, before it ends all changes.
9. **The commands name files in fixed sentences.** One function needs the roster and each member's answer, and an auditor's report does not yet say whether it follows records.
10. **`keep_asking` has its own fallback,** and a record that cannot be saved is in force only for its roster and its word on links.
11. **The desk follows no records,** and those in its folder have the limits. It needs the auditors' form, so `Role` must give way to "may see the limits" in `Records`. `pin`, `retention`, `max-rows`, `dismiss` and `reconcile` can call `ClusterFolder::follow` as it is.
12. **After a restore that lost a record, auditors refuse every roster.** One that follows records can now be given a new token. Nothing names it, since its report lacks its newest record. For the others, `restore` must name the lost roster as an ancestor.

## The version

`signing_key`, `other_groups` and `then_revokes` are optional, and members of 0.4.0 pass over them. A field that a command of 0.4.0 must not drop also goes in `with_lowest_version`. Every rule about them is silent on a record that lacks them, so stored chains verify as before.
2, 7 and 8 can be added in the same way, as long as new members accept no record that those of 0.4.0 refuse.
