# A third reading of the exchange's side

This read the fixes of [the first](exchange.md) and [the second](exchange-again.md) for anything that worked with 0.3.0 and now
fails, hangs or says `unknown` needlessly. The finds were first made by hand, on a running cluster whose folder 0.3.0 had written.

## Finds

| What went wrong | Harm | Why no test saw it | Fix |
|---|---|---|---|
| With one digit of a 0.3.0 folder's `exchange/secret` changed, `key` issued a key from it. `split-keys` then wrote it to `issuer/` with a check that matched. | Wrong answer | The test's folder was new. | A secret with no check must match a ledger node's copy, if any is in the folder. `split-keys` writes the missing checks. |
| The refusal of an old trust file came after `move` had replaced the node's key, and after `prover add` had made a folder. `certificates` and `restore` wrote in the same order. | A node with a key that no roster lists | The test used `split-keys`, which replaces nothing. | They refuse before they write. |
| A trust file from which a key was removed on purpose was called an old copy, with no way on. | Changes blocked | Nobody edited one. | The message says how. |

## Options

| Set aside | Why |
|---|---|
| Demand that every ledger node's copy match | One damaged node would stop `restore`, which is there to replace it. |
| Check the secret against the genesis header | Its `rows_mark` is zero. |
| Keep `secret-check` private | A user who had been let read the secret would then be refused for its hash. |

## Suspicions that did not hold

- A read-only folder submits, asks and issues as before, with a warning for `sent` and `seen`.
- A rejected id is saved once corrected, through the command and both libraries, with a pipeline behind it too.
- Overlapping submits of one id all say `saved`. Python's submits with no `after` do not share a rejection.
- A copy of `exchange/` goes on submitting after a change of signing key that its trust file lacks.
- Groups, names and requirements that were edited by hand stop neither `auditor enrol`, `prover add` nor `signing-key`.
- `rights.rs` still demands the exact list of the files in `issuer/`.

## What is left

- A copy of 0.3.0's `exchange/` with no ledger node's folder beside it has nothing to check its secret by, until it is copied again
  after `split-keys`. Python's `Issuer` reads only `secret-check`.
- In Rust, one unknown outcome marks a pipeline for as long as its submits overlap. A later one that must wait out its predecessor then
  says `unknown` too. That was read, not run, and sending it again settles it.
- No test has `restore` meet an old trust file.
