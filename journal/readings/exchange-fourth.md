# A fourth reading of the exchange's side

This read the fixes of [the third](exchange-third.md) (6c477c1) and the change to `submit_since` (a99e6b4), and ran commands by hand in
a new folder and in one that 0.3.0 had written. It found no regression and no leak, and one wrong answer that those fixes do not reach.

## The find

`restore` accepts a wrong `exchange/secret` in a 0.3.0 folder that has not had `split-keys`, when no ledger node's folder is left.
Nothing there can check it, and that is just when a restore is needed.

To see it: `init` with 0.3.0, submit id 1, `backup`, move `ledger-*` away, put other digits in `exchange/secret`, `restore`, and
submit id 2. It is `saved`, with root `7683003f…`, where a copy with the right secret gives `0a77b343…`. Tags come from the secret, so
the rows go to other entries than the accounts' own. A new folder refuses the same restore.

The third reading's test always had a ledger node's folder. Running `split-keys` while one is still there writes the check that
closes this. A fix needs something else that the secret must reproduce, such as a key that was issued before.

That guess was wrong: the backup already has such a thing. Every slice's totals are signed behind a blinder that comes from the secret. `restore` now
opens them with the secret that it was given, before it changes any key. `a_restore_holds_the_secret_against_the_signed_history` tests that. A ledger
node could do the same at each start, and does not yet: one with a wrong secret halts at the next batch, for disagreeing with the others.

## Suspicions that did not hold

- `secret-check` gives nothing away. The secret is only ever a 32-byte HMAC key, which HMAC does not hash first. In both folders
  each secret has mode 600, and `exchange/` and `issuer/` have 700.
- With ledger nodes' folders at hand, `split-keys` refuses a wrong secret in both, and `key` does in the old one. In the new one
  `key` reads `issuer/`. `split-keys` can be repeated.
- `restore` refuses an old trust file with the exchange's key unchanged, in both. With the newest it restores, and the next id is saved.
- A `submit` that is still reading its file during `certificates use` is saved, and is not taken for one across a restore.
- `Exchange::submit` reads the clock after a restore is noted, so it is never ended for one. That was read, not run.
