# Ten contradictions in the manual

A model listed the manual's promises, and found ten places where pages disagreed. Each was held against the code. "Tried" means on real processes.

| The pages said | The code | Settled by |
|---|---|---|
| Nobody need act once faults end, but some steps need a person. The promises hold through any faults, but assume that most disks are sound. | The units gave up after ten failures. `data/unjudged`, `dismiss` and dead proof servers do need a person. | [Mending the units](bugs/units-give-up-after-ten-failures.md). The other three, and each way to lose most disks, are known issues with scripts. |
| Nothing is assumed of followers' disks, yet the rollback check and `restore` rely on them, and an auditor's must not be put back. | They matter only once most ledger disks are old or lost, or the exchange lies. | The guarantees say so. |
| Receipts verify for ever, but some fail under a newer trust file. | Each verifies with the file of its day. A newer one rightly withdraws what a thief could have signed. | The README and the operator's guide name the file and the stolen case. Raising `--require` stays [a known issue](bugs/stricter-trust-file-fails-old-receipts.md). |
| `outcome` is certain and a rejection final, but `outcome` ignores rows, ids are reused, and a restore loses fences. | `outcome` is about an id, and a rejection about a submit. Tried: a restore keeps fences only if a log survives. | The exchange's guide says the first. The second is [a known issue](bugs/restore-without-a-log-forgets-rejections.md). |
| Clients of 0.3.0 work unchanged, but cannot parse `id_too_high`. | Tried: 0.3.0's `submit` saves a batch, and says `unknown` for such an id, which is safe. | The changelog points to its own exceptions, and gives the step. |
| Exit 2 is an unknown outcome, and also an unreadable file. Exit 1 is a rejection, and also a failure. | Tried: `submit`, `outcome`, `stream` and `spool drain` exit 2 for a missing file or folder. That is right, since the id may be saved. | The reference says so. |
| Seven days can be rebuilt, but deltas get half of the free disk, and pins can fail. | Tried: small disks lose them. A pin that [waits for room](bugs/daily-pin-without-room-is-lost.md) keeps its deltas. | [A known issue](bugs/small-disks-drop-the-last-week.md). |
| `openapi.yaml` differs from the other pages on a halted proof server, on who may call four routes, and on retrying a 400. | A halted server proves its sound roots as `stale`, and is not ready. Tried: the reference has the routes' rights as they are. A damaged submit gets 400, and works again. | Correcting `openapi.yaml`. |
| An unsigned `rootbook-seen` is always ignored, or not if it is later and under an unknown key. | That one halts the node, rightly, since old folders lack newer keys. | Correcting `openapi.yaml`. The clients' page also said that this header stands in for servers that are down, which it does not. |
| The ledger keeps no account names, but rows enter its log. | Tried: a submitted name is in `data/raft/` and in no other file. The threat model has ledger nodes learn everything. | The guides say that the tree has none, and the operator's that the log does. |
