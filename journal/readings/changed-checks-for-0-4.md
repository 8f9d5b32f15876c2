# The checks that changed for 0.4

A reader who wrote none of the code compared each test, scenario, excuse and planted patch of `76499c28` with its form at `d6713913`.
Nothing was compiled or run, so every time below is derived from constants. New tests and moved imports were left out, and so was the
simulator's excuse for forks, in `forks.rs` and `observer.rs`, which had a reader of its own.

No edited test was loosened to pass. The one loss of strictness is in tests that nobody edited.

## Finds

Each is given as it was found, before any mend.

| | Find | Smallest mend |
|---|---|---|
| 1 | `prove` now falls back to an older cosigned root, so its success no longer shows that the newest batch is cosigned. `Site::under_load` failed if cosigning paused for 5 s during a rotation, an upgrade or a change of members, and now passes. So does the last line of `an_auditor_that_changes_its_key_counts_once_throughout`. The same holds in `commands/members.rs`, `signing_key.rs`, `balancer.rs` and `packaging/test`. | Have the tests' `succeeds` and `json` refuse the fallback's warning. |
| 2 | Promise 4 says that a server which is in touch and up to date does not say `stale`. Asked with `cosigned=true`, it does whenever it answers under an older root. The mark is right, and the promise does not allow for it. | Say what the mark means for that question. |
| 3 | A look at the anchor now waits up to 200 ms for a write, inside the same round of 500 ms. With reads of 300 ms and slower writes, a level server says `stale`, where the known limit was 450 ms. With the leader cut off from the anchor, the limit can be 250 ms. | State the lower limit, until a round allows for that wait. |
| 4 | `Trees::front` takes the first file that parses. One with a damaged header, or of another history, hides another follower's sound copy, even if its owner is named with `--absent`. `restore` then refuses without naming it, and `--accept-gap` does not help. | Check the link, the signature and the anchored hash for each holder in turn. |
| 5 | The PostgreSQL trigger counts from a transaction's ninth change. With `--max-rows` under 8, one that no batch can hold commits, and `follow` stops. The recipe's page states where counting starts. | Start with no room if the limit is under 8. |

## Verdicts

| Check | Change | Verdict |
|---|---|---|
| Eight tests in `operations/`, and `lose_provers_tree` | They also lose `last-batches/` | As strict. It restores each premise, that nobody has the delta, and the refusals are unchanged. |
| The known bug `restore-ignores-an-auditors-tree` | Removed for a regular test | Sound for a folder that is here or is copied here. A running auditor elsewhere is not asked. No test has a thief's batch in such a folder. |
| `ranges.rs` and `replacing_auditors.rs` in `commands/` | A failed `prove` is now a stale receipt of batch 1 | As strict for the new behaviour: both pin the older batch, and the second still needs a refusal of the named one. |
| `machine/tests.rs`, two tests | The cancel comes after a slot is taken | Stricter: it must also not come before. |
| `auditor/damage.rs` | `.segment` picks files; a report of repair is expected only without leaves | Unchanged for records, and run again for leaves. |
| `prover/tests/mod.rs`, `holds.rs` | `spare_roots = 0` | The old window, so as strict. Only one new test and `test_api.py` check its edge with the default. |
| `test_api.py` | 126 batches for 110; two calls need the administrator | As strict, and the exchange's key must now get 403. |
| `prover/tests/ranges.rs` | A start awaits a root, and not readiness | Setup only. A new test holds readiness to more. |
| `balancer.rs` | Settings come from `packaging/`, and not the manual | The same assertions, on what is now shipped. |
| `rights.rs`, `rosters.rs`, `rotation.rs`, `offline.rs`, `backup.rs`, `rpc/routes.rs` | `admin/` is a member, and is copied | As strict or stricter. |
| `released.rs`, `released_log.rs`, `released_store.rs` | More releases; `anchor/births` is removed after unpacking | As strict. Unpacking makes copies, which an upgrade in place does not. |
| `disasters.rs` | Versions are left out of the runbook's lines | As strict: the lines had none before. |
| `cluster/rules.rs`, `slow_clock.rs`, inline tests | New types and fields | The same assertions. |
| `page-receipts.test.ts`, `page-trust.test.ts` | A cosigned header under an unlisted key fails as `retired key` | Still a failure, and `untrusted` has new cases. |
| The PostgreSQL faults | A new `sed` for the new `entries.sql`; upgrades use each release's own files | As strict, and closer to a real upgrade. |
| Six planted patches | Paths and context | The same bugs. |
| The simulator's shape | Auditors hold leaves in three seeds of five, and for larger slices in a fourth | It draws no random number, and no limit changed. Auditors with records get fewer seeds, but other roles always have records. |
| The simulator's `cached` | It pins auditors to records | Needed to keep its count of 12. |
| Torture | Dismissals use the administrator's key | The same faults and checks. |
| The load generator | It leaves a silent server, and whole checks use `cosigned=true` | `passed` is unchanged, and each batch must still be cosigned. Late auditors now show as stale answers and not as slow checks, so read both figures. |
| `scripts/`, `nextest.toml` | More parts | None is dropped, and no test is retried. |
| `guarantees.md`, on private keys | The administrator's key for the exchange's | Stronger. For its other change, see find 3. |

## Whether released programs relied on `prove` failing

The manual of `76499c28` does not promise it. A `stale` receipt already came with exit code 0, so a script had to read that field.
`old-evidence.md` says that a batch under a higher demand is "not yet cosigned". No receipt is given for that batch, and the warning has those words.
A script that took success to mean that the newest batch is cosigned must now name the batch, as the changelog says. Find 1 shows that such scripts are easy to write.

## Whether `restore` can take a wrong batch from `last-batches/`

No such history was found.

- A folder cannot raise the target. Batches are taken only up to the furthest that a witness, the store or the anchor knows of.
- Each must follow the header before it, under a trusted key, and each slice must match its table.
- One under a stolen key is taken only as far as `seen` or the anchor reaches, and the chain must then have that very header.
- A batch that an earlier restore gave up fails against the anchor, `seen`, or any witness of its rival, in the trial round.

The folder is no witness itself. A later signed header there does not stop a restore, if its owner is named with `--absent` and nobody else shows one.
