# Tests that failed now and then

One process test failed in CI after it had passed here, so the whole suite was searched for others.

## What finds them

CPU load alone found little, since it slows every process alike. Most failures came with a small library, loaded with `LD_PRELOAD` and not kept, that delayed processes unevenly:

- half of all node starts, by up to 1.2 to 2 s;
- in some rounds, one sync in 40 by up to 0.1 to 0.4 s, and one command in 8 by up to 0.4 s.

Whole runs, on a machine with 32 cores and a load average of mostly 200 to 500, while the code was changing:

| Tests | Runs |
|---|---|
| `commands`, `operations`, `bench` | 11, 10, 6 |
| `crash`, `leaks`, `ranges`, `splitting`, `overload`, `torture` | 3, 3, 3, 7, 3, 2 |
| The cluster tests of the ledger and of Raft, with no delays | 12, 4 |
| The other crates' tests but the model checks, with no delays | 4 to 6 each |
| Python, OpenAPI | 3, 3 |
| TypeScript, PostgreSQL, interop, the status page, the outside check | 1 each |

Most had their folders in memory. None was held to a few cores.

## Failures that were seen

| Test | Cause | Change |
|---|---|---|
| `every_batch_applies_once_through_kills_of_the_leader…` | Two ledger nodes can save a batch while the third is starting, and that one then needs both. | It waits for all three. |
| `an_outage_longer_than_the_feed_keeps…`, `lost_deltas_are_fetched_again…` | [A bug in the product](bugs/own-history-gets-no-base-after-a-gap.md). | Fixed. |
| `each_node_is_split_and_split_anew_under_load` | It split the next node at the first yes from `can-stop`, while the last one's workers were not ready. | It asks until `split` gives neither of those two refusals. |
| `a_surviving_disks_older_deltas…` | One wait of 60 s had to cover a hundred batches and ten backups. | The hundred come first. |
| Python's `test_slow_tickets_never_end_a_submit…` | It took the fence to be under 0.3 s old, which a slow `outcome` undoes. | The delay adds the time that `outcome` took. |
| `a_pin_that_waits_for_room_keeps_its_deltas…` | Ledger nodes now write ordered pins, so the deltas were held only for a moment. | The ledger node has no room either. |
| `a_batch_becomes_a_receipt…` | A task may log a line between `stopped` and the exit. | The node ends its tasks before it writes that line. |
| `outcome_ends_a_submit_whose_task_has_not_run_yet` | On a real clock, slow round trips could not show that the submit came first, so it was rightly unknown. | With a second before `outcome` it must be fenced. With none it may be unknown, and must not apply. |
| `a_change_from_an_old_copy_of_the_folder…` | [A bug in the product](bugs/offered-roster-overwrites-a-newer-file.md), and a copy of files that came and went. | Fixed. The copy leaves out the nodes' data. |
| `a_relay_that_follows_a_ledger_node_that_is_cut_off…`, `a_relay_that_has_not_finished_copying…` | `can-stop` refused, as it must, but gave another reason first. Which one was not recorded. | It must refuse each time, until it gives the expected reason. |

## Found by reading

- **Ports.** The tests in `bench.rs` let `init` pick at random, all at the same moment, so two could get the same. The others' ports were in the range from which `init` picks for the clients' tests. Every Rust test now takes its own from 20000 to 31999, and the outside check from 32100 up.
- **Pauses.** A process runs on after `SIGSTOP` is sent, until one of its threads takes it. The Rust, Python and OpenAPI tests now wait until it has stopped.
- **`restore --timeout`** of 3 or 4 s had to cover the start of the followers, or a relay's noticing that the ledger was gone. The tests in `backup.rs` wait for those first.
- **`a_time_in_the_middle_of_a_backlog…`** left its last batch out of the gaps that it measured. Its branch for a starved machine took any exit 2, and now takes only the refusal for an idle ledger.
- **A lock** that a test took on a data folder could live on in another test's child.

A test that fails now prints its own nodes' logs and keeps its folder.

## Earlier changes that were checked

| Change | Verdict |
|---|---|
| 8713b25e, the split tests | As strict. Only a refusal from `can-stop` is repeated, it changes nothing, and each expected answer must still come. |
| 9351c0a7, the added node | Stricter. |
| `a_server_that_cannot_save_an_extension…` | As strict. The first pin still ends before the one whose end is awaited. |
| The ledger harness's `start_all` | Only a precondition. The process tests still submit during a first start. |
| `a_generator_of_proofs_alone_catches…` | Narrower. It now also runs with the default `sync_ms`, where the server cannot tell what is pinned and its refusals must count as failed proofs. |

## Not explained

- `a_monitor_that_slept…` did not fail again. Nor did `a_later_pin_never_shortens…`, `a_split_that_would_stop…` or `every_form_and_shape…`, which had been mended.
- **Open:** `a_folder_and_followers_of_the_release…` failed in 3 of the last 5 rounds, at load averages near 400 or above. Each time the auditor, which is of 0.3.0, last wrote `accepted` about 5 s after the batch, too late for `prove`, and within seconds of a change of the roster. It runs at a lower priority, so it may have been starved, but the three delays are alike enough to suggest a timer.
- Once a `submit` printed `saved` and then ended by a signal, with nothing on standard error or in the kernel's log.
- `the_override_starts_a_cluster…`, `roots_that_reach_no_relay…` and `every_ledger_node_and_relay_is_replaced…` failed once each while the disk was saturated and the load average was near 800. That run was cut short and its output was not kept. They passed 12, 12 and 4 runs of their own, and every later round.

## Five failures in one run on an overloaded machine

| Test | Cause | Change |
|---|---|---|
| The outside check: "relay-2 gives 0 of 54 headers" | Its changes of members outlasted its load, so the last look came before that relay was listed. Nine of ten copies failed so when run at once, while `curl` got every header from that relay. | The look waits for the operator, whose kills are no longer skipped. No limit moved. |
| `no_caller_stops_roots…` | A peak of memory read 1 MiB lower the second time, and the subtraction overflowed. | It saturates. |
| `a_ledger_node_that_was_added_since_the_snapshot…` | Its set-up had come to put the store back, beside a node that stayed new. If that node's log wins, the ledger waits for `anchor found`. That is a real cost of the anchor, which the guarantees state. | It runs with either store, and allows that wait only with the old one. |
| `a_listing_goes_on_past_a_page` | Unconfirmed: a write failed just after MinIO began to answer reads. It did not recur in 24 runs. | The server counts as ready once it takes a write, and the test shows the error. |
| TypeScript's `delivers every cosignature…` | Unconfirmed: 120 syncs in turn, on a disk that other suites saturate. | None. Keeping its files in memory was undone, since that eases its timing. |

The next run, also overloaded, had two more. The set-up of `two_histories` copied the ledger's disk before it knew of any auditor, so nobody was left to dismiss: it now waits for that mark.
The OpenAPI suite got a documented 503 from the one leader that it holds on to: its cluster now has longer election time-outs.

## Two causes that were shown

| Test | Cause | Change |
|---|---|---|
| TypeScript's `delivers every cosignature…` | [242 blocking syncs in 30 s](bugs/typescript-auditor-syncs-each-batch-of-a-backlog.md). | The auditor saves a backlog together. |
| OpenAPI's `test_json_lines_in_chunks…` | A leader whose sync takes a second hands over, whatever the election time-outs, and the test holds on to one leader. With the leader's syncs delayed by 1.3 s it got "this node does not lead the term" in 2 of 2 runs, and passed without. The first failure's log was not at hand. | `test_rejected_is_final_for_a_call_that_comes_late` later got the same answer in CI. The suite's cluster now has a `slow_disk_ms` of a minute, beside its longer election time-outs. Its assertions are the same, and Raft's own tests cover the hand-over. |

## A search after `a_survivor_stores_a_delta_that_only_a_relay_has` failed

That was [a bug in the product](bugs/replay-never-looks-at-its-archive-again.md). The suites then ran beside other work, to find more. No test was changed for these.

| Conditions | Failed | Likely cause |
|---|---|---|
| Load average of up to 400 | None | |
| The disk saturated 96% of the time. The run was cut short | `a_late_disk_undoes_neither…`, `a_new_auditor_starts_though_nothing…` | An auditor took 59 s to move its files. On an idle machine the tests take 4 and 12 s. |
| Uneven delays as above, folders in memory, a load average of 600 and a fraction of the cores | `survivors_that_missed_the_last_batches…` | A starved survivor was silent for seconds, so `restore` refused. |
| The same | Python's `test_it_starts_again_from_pieces_when_its_batch_is_gone` | Starvation, by guess. It passed 72 further runs, in 1.6 s at most. |

In the next run of CI, beside other work, `a_range_is_added_and_a_machine_is_lost_under_load` failed as it once had before. Its roots fell 30 s behind, so the run ended before the last five were cosigned. Nothing was wrong.
Syncs that were delayed by up to 130 ms did not make it fail. One core that it shared with 24 busy loops did, with the same late roots and changes of leader. It now runs alone, and is otherwise unchanged.

## Roots beside proofs on a MinIO of four

`roots_go_on_beside_proofs_on_a_minio_of_four` passed in one whole run and failed in the next, with a median root of 4.7 s against its limit of 3. It started with the heaviest tests, and `uptime` gave a load of 160 soon after. 23 of its 24 roots were late, and 1,725 of 12,000 proofs said `stale`.

The steps that touch no bucket were slow too: the leader's seal took 291 ms at the median and 3.5 s at worst, and the lead changed hands. The slot took about 730 ms more, so batches queued. Roots did not stop, as they did before the fix.

It now runs alone, with its limits and its load unchanged. **A share of the product is not ruled out.** A write that takes over 150 ms has its slot read, and on MinIO a reader makes a writer sleep. A control without proofs on an equally slow MinIO would settle that.

Later in that run, at a load of about 140, two clusters side by side gave median roots of 52 ms with proofs and 44 without, and no late root. So load alone does not bring it on. A reviewer found the test as strict for the old fault, but objected to running it alone before it is shown wrong, and asks for a loaded test that compares both. That is still owed.

## A follower that was named absent

`a_follower_that_is_named_absent_need_not_be_dismissed_too` failed once, and had found a race in the product. `restore` returned as soon as the leader was ready. A ledger node takes a dismissal only while it waits for that witness, and the other two began to wait later. It now goes on dismissing for up to 5 s while any ledger node is joining. The test is unchanged.

## A backup that died of a signal

In `a_first_backup_that_was_killed_as_it_began_can_be_repeated`, `backup` once printed its right refusal and then ended by a signal. The kernel logged no segmentation fault, and nothing more was printed. I guessed that another test had signalled a stale process id. That was wrong.

It came back in a test of `stream`, and a loop then showed it: 298 of 15,590 runs of a release build with empty input ended by SIGABRT, on a saturated machine. A command left its runtime without waiting, so a task could begin a TLS handshake during the exit.
aws-lc destroys its generator's lock in a destructor, and aborts if that is then taken. Leaving without waiting also detaches threads as they end, which a race in glibc 2.36 turned into one segmentation fault under large stacks.
A command now waits up to 500 ms for its threads. Only a hung name lookup takes that long. `backup` was not seen to fail again, so that it had this cause is inferred.

## A rejection whose answer was lost

Seed 85 of `search --members` began to fail when other changes shifted it: a batch was saved 4.7 s late. A cut of 98 ms had dropped the body of an answer that rejected a batch. The client took an answer for lost once the leader had saved its id, and a rejection saves none, so it waited out the attempt's 20 s. That code had not changed since `76499c28`. The client now also compares the leader's ticket with the one that the status line announced. The seed is its test.

## A harmed batch between two runs

Seed 11 of `search --history` began to fail when other changes shifted it: the object of batch 46 was "not mended". A restore had brought batches 0 to 36 back from a backup, below a run that goes on from 68. So 46 was in neither run, and the check, which knew only the lowest floor, demanded an object that nothing keeps. It now passes over the object of a batch that the policy does not keep. Every kept batch must still be mended and rebuilt.

## A restore that was given a replaced file

Seed 64 of `search` began to fail when other changes shifted it: `restore` said "these are not the rows of batch 9". The product was right. The spool's file for that id had been rejected and replaced twice, and the third was anchored but never answered.
The simulated operator gave the first of the three, since the record has no answer for any. It now gives the file that is in the spool, as the manual says. No check changed.

## A leader that changed in the OpenAPI suite

It failed in all three runs of CI that had a rule for leaving slow cores sooner, on a saturated machine, and the rule is out again. It has also failed twice on a saturated machine outside CI, so **that rule may not be the only cause.**

## A ledger that was lost before its batch was stored

`a_record_reaches_far_nodes…` failed once, when `restore` rightly asked for the rows of batch 1. The test loses every server just after that batch is saved, and did not wait for the store to have it. It now does, and checks the same.
