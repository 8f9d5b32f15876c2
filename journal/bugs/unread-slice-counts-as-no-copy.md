# A slice that only failed to be read counted as no copy

**Found by** a model that tested the core. It made three finds.

| Find | How it showed | Cause |
|---|---|---|
| `unread-slice-lets-a-pins-last-copy-go` | `can-stop` agreed for the last holder of a pin, and replacing its disk lost the pin. | A catalog listed only the slices known to be sound, and only those were looked for elsewhere. |
| `unread-base-makes-an-auditor-deny-its-history` | After a passing read error, an auditor reported no history, and `can-stop` agreed. | The same. |
| `unreadable-slice-keeps-a-pins-others-uncopied` | A new proof server never got the slices after one with a bad sector. | The holder did not note a failure to serve a slice, so it went on offering it. |

A model that reviewed the fix found two holes in it. A head dropped the unread slices of all but its last worker (`split-ledger-hides-an-unread-slice`).
A slice that failed to open at a start was taken for no file (`slice-unopened-at-start-lets-a-pin-go`). Both are mended, and have the tests
`a_head_lists_the_unread_slices_of_all_its_workers` and `a_slice_that_cannot_be_opened_at_a_start_is_not_forgotten`.

**Fix.** A catalog lists unread slices apart. They count as something to lose, and never as a copy. A failure to serve a slice marks it as any other failed read does.

**Tests.** `crates/rootbook/tests/commands/past/bases.rs`, `a_slice_that_cannot_be_read_holds_up_no_other_and_keeps_its_server_needed`.
`crates/history/src/beginning.rs`, `a_pin_with_an_unread_slice_is_claimed_but_not_relied_on`.

**Cost.** A server whose only copy of a slice stays unreadable must be stopped before it can be removed. A slice that is known to be corrupt still counts for nothing, since it cannot be copied.
