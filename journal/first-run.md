# A first run from the manual alone

Each job was done once from the README and `docs/`, without the source, with the usual slips: files in the wrong order, a
step left out, a link cut short. That covered the user's page in Chromium, the spool, reconciling, Python, pins and totals,
enrolment, both rotations, a restore after losing every ledger disk, and a rolling upgrade from `3c95cb9`. No balance,
root or total was wrong. These got in the way.

| Found | Cause | Now |
|---|---|---|
| A pin made at 15:56 on 5 January 2027 with `--keep 7years` ended at 09:56 on 5 January 2034. | The parser's year was 365.25 days. | Periods count by the calendar. |
| `--at` refused `+01:00`, and said only "timestamp format is invalid". | It took UTC alone. | Any zone, and the message has examples. |
| A user could not run `prove`. | Users get a link, and it took only a bare key. Leaving the key out was reported as a missing `--cluster`. | It takes the link, and names the right flag. |
| `signing-key use` before `add` announced a handover. | The ledger accepts its own key, so that the step can be repeated. | It says that no key is changing. |
| After an enrolment without `--open`, each way of mending it was refused with the roster's or trust file's own complaint. | A revoked key stays in the trust file. | The refusals name the next step. |
| The runbook's upgrade loop stopped at `auditor-1`, on the runbook's own cluster. | It is the only open auditor, and the trust file demands one. | The runbook says to enrol two. |
| `init --hosts` said to run `up`, which starts only this machine's nodes. | | It says to copy the folders. |

`--at 2026-12-31` is still refused. Reading it as midnight would give the books of 30 December to somebody who wants the
year's end, and reading it as the day's end would surprise somebody who types `2027-01-01`.

## A second run, before 0.3.0

The same again, with a replaced ledger machine, a restart that waited for witnesses, restores from a backup, a surviving disk and a
stopped node's folder, and the Python and TypeScript auditors. No balance, root or total was wrong.

| Found | Cause | Now |
|---|---|---|
| Behind a proxy, Python's `Issuer` gave `http://web1:7004/#…&key=…`, which the command refuses. | The rule had been put in the command alone. | It refuses too. Rust's `link` has no default address, and is unchanged. |
| During the wait for witnesses, a submit gave up with "the leader is ledger-2". | A client reports the last refusal, and only the leader's had the cause. | Every waiting node's has it, so each client gains. |
| The demo's receipt was for an empty entry, so its forgery was refused for its form, before any hash. | It always took the first entry. | It takes the first that has a balance. |
| No fixture held `board/N.cosignatures`, the fences' new fields, or any evidence. | | `0.3` does. With those cosignature files removed, its pin has no receipt. |
