# A reading of the exchange's side

`exchange.md`, `ledger-api.md`, `files.md`, the commands for batches, the first promise and the header's time were held against the
submitter, the spool, the file reader, the ledger's intake, judge, fences and clocks, and the Python package. So were the tests that
had been rewritten since 0.3.0. Of `reconcile`, only the comparison was read.

## Finds

Each gave a wrong answer. None lost data.

| What went wrong | Why no test saw it | Fix |
|---|---|---|
| Another writer saved id 1 with other rows, and 2 with the very rows of ours, as two empty batches are. Our 1 was rejected, our 2 was a repeat, and our 3 was saved behind the stop. | The other writer took only one id. | The ledger remembers its newest 64 rejected submits. A repeat behind one joins them, and nothing is saved behind any. |
| A submit was never answered, and its file was then spoilt. With the ledger out of reach, `submit` said `rejected` of a saved id. One power cut can do all three. | The first submit was always answered. | `submit` notes the id in `exchange/sent` before it sends. |
| Another user's file was read at once, though rows were still being added. The last line break shows nothing where a writer flushes whole rows. | The file in the test had no writer. | Such a file must have stood still for 2 s. The wait does not move its close time. |
| `spool add` of a batch that was there but not whole dropped its stated close time. | Repeats were of whole batches. | It keeps the time. |
| With an old `trust.json` at the top, `signing-key retire` gave every node a file in which stolen keys could certify again. Any other change publishes the same way. | The test that demanded a refusal there had been rewritten to try only `add`. | No change publishes a file that revives a ledger key which a folder's copy has ended. |

## Options

| Set aside | Why |
|---|---|
| A fence on ids below the last saved one | The next saved batch drops it, and the verdict would differ from 0.3.0's, on which old logs depend. |
| Follow only submits that the ledger has seen saved | Two writers can hold the same ticket and rows. And a node that has just upgraded knows none. |
| Name a rejected submit without its ticket | A late copy of an old attempt would end a fresh pipeline. |
| `exchange/sent` without a sync | It would be lost in the very power cut that it is for. The sync was not timed. Only the command pays it. |
| Refuse another user's file | Exporter and submitter are often different users. A file that is 2 s old waits for nothing, so a backlog does not grow. |

## Suspicions that did not hold

- A spool that falls back to `saved/` for one of a batch's files cannot send other rows, since the checksum must match.
- `init` takes its default time before the load, not after.
- No mix of decimal marks, joined files or quotes that was traced by hand changed a row in silence.
- The stopped clock of the ledger's test harness shows what the one that it replaced showed: zero.

## What is left

- Another user's writer that stalls for over 2 s between two rows does not show. The kernel will not say, and only a checksum closes that.
- `exchange/sent` knows nothing of other machines, the libraries, or a folder that cannot be written. Then `rejected` is true of that call only, and says so.
- A rejection passes through a repeat only if it reached the log. One for a full disk does not. Python's queue does not name its predecessor's
  ticket, so it keeps only its own promise: a batch is saved behind the rows of the one before.
- An old `trust.json` can still revive a revoked auditor, or a ledger key if no newer copy is in the folder.
