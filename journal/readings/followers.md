# A reading of the followers

Read: the three auditors' ways of signing again, the logbook and restore, the board, the relay, roots on disk, the proof server's
freshness and routing, trust and the keyring, enrolling and revoking, the ports' limits, and the page's links and files.

## Finds

Each had a test that failed first. None gave a wrong answer.

| What went wrong | Lost | Why no test saw it | Fix |
|---|---|---|---|
| The Rust and TypeScript auditors kept only 100 unsent cosignatures, where 0.3.0 kept 8,192. A hub of 0.3.0 cannot say what it lacks, so it never got the rest of a quick backlog. | Cosignatures | The two tests of this had been changed to wait for a mock hub to ask. | 8,192 again. The tests assert what they first did, against a hub that cannot ask. |
| A bad sector in an old file of cosignatures failed every later post. Files are written oldest first, so no later cosignature was filed either. One in the newest file stopped the node from starting. | Cosignatures, once 65,536 wait | The tests flipped bits, and never failed a read. | An unreadable page is damage like any other. |
| The Python auditor asked `Path.exists` about its evidence and its repair mark. That takes a link in a loop for absence, and from Python 3.14 on any error. | A halt could be forgotten | No test had such a file. | It reads the file, and only "not found" is none. |

The test that a server with too few roots proves those that it has had gone with the cut-short window. The behaviour is still needed, for
segments that 0.3.0 folded, so it has a test again.

## Suspicions that did not hold

These were settled by reading.

- An auditor signs again only from a stretch's `since`, and only headers that hash back from one that it accepted. A change of form or range begins a new stretch.
- A proof from disk holds no window, but each run that it reads keeps its own slots from being reused.
- The trail reaches the oldest provable batch after a failed install, a dropped waiting segment, and an install in the middle of a fold.
- No real key is retired at batch 0, which now means "only certifies", since genesis hands over to nobody.
- The monitor's unit still mounts `trust.json` as a single file, but the monitor uses nothing in it that changes.

## Where a proof server's memory goes

Release 0.3.0, a million entries, 130 batches of 50,000, `memory_mib = 780`, 32 cores. One run each, in MiB resident, from `smaps`.

| | The mapping of 1 GiB, taken to be the allocator's | Other anonymous memory, taken to be the slabs | Mapped files |
|---|---|---|---|
| At the start | 374 | 6 | 68 |
| After the batches | 708 | 836 | 69 |
| Restarted | 671 | 622 | 69 |
| Restarted with `MIMALLOC_PURGE_DELAY=0` | 431 | 596 | 69 |

So about half is the allocator's, which the budget does not count. It is on huge pages, and keeps what is freed for five minutes. Nothing was changed.

## What is left

None of these was reproduced here. [The second reading](followers-again.md) took them up.

- With key ranges, a holder that takes over `routing.timeout_ms` for a root on disk gives the user 503.
- A hub notes which batches an auditor has cosigned, and not under which header. After an auditor has followed a thief for over 256 batches,
  boards keep those, and proof servers drop its true cosignatures until the ledger gets that far.
- An auditor that cannot read `stretches` waits for its disk at its next new start, as it does for `accepted`.
