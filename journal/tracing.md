# Tracing every batch

## The problem

With the only relay paused for 3 s, the status page said that a batch was cosigned "after 3 ms", under "All is well". It counted from the batch's arrival at a feed server.
Ledger nodes kept timings of 64 batches, followers had histograms and debug lines, and nothing joined them. The full-size table needed a patch of 110 lines, 600 lines of scripts, and a clock sampler on each of 50 machines.

## The design

Each node keeps two things for 65 minutes, in memory (`crates/io/src/trace/`):

- **Marks:** when a batch reached a stage. A mark is only a time.
- **Meters:** running totals of CPU time, log syncs, replay, waits for a majority or the anchor, standing still, stalls for a core or a disk, and stolen cores.

They meet when a note is read, so the path of a root pays for no file, and a wait that began before the batch had a number can still be found.
`crates/trace` follows the one path that a batch waited for. That path only moves forward, so stages may overlap or come in any order.

| Question | Option | Against |
|---|---|---|
| Who keeps the hour? | The monitor | `trace` and the benchmark would need one running. |
| | Each node, on disk | One more writer beside the log. |
| | **Each node, in memory** | A restart loses that node's notes. The others' still give most of the trace. |
| Auditors, which listen on no port | Only time their cosignatures at the relay | A slow link looks like a slow replay. That is still what an auditor of an earlier release gets. |
| | **Notes ride on their reports** | They are only the auditor's word, so they may divide its part and never change the total. |
| Clocks | Trust NTP | Clocks differed by 50 ms at full size, which is twice a root. |
| | Measure them when asked | At 10 parts in a million, that is wrong by 36 ms for a batch an hour old. |
| | **Followers keep what they measured at the time** | None: they already timed a round trip to each source, and its answer now has the clock. |
| Spans | The OpenTelemetry SDK on every node | Outside auditors would need a collector, and skew would be left in the spans. |
| | **The monitor sends finished traces as OTLP's JSON** | It sends no header, so a vendor's endpoint needs a local collector between. |

Spans are off by default, since few have a collector. `monitor --otlp URL` turns them on.

## What it costs

On 32 cores, with 2 million entries, 50,000 streamed and skewed changes every 500 ms, five auditors and a folder as the anchor:

| | Result |
|---|---|
| A leader's 8 marks, 5 spells and their filing, each on a thread that has just woken (`trace_cost`, an example of `rootbook-io`), three runs | p50 37, 68 and 42 µs; p99 98 to 139 |
| The median root in the run just after each of those | 9.6, 10.6 and 8.9 ms, so **0.4 to 0.65%** |
| The thread that watches the process | 0.7 ms of CPU a second |
| Median root, seven runs of 20 s each in turn: before; after | 10.5 (9.3 to 14.6); 10.4 (8.9 to 14.7) |

The host's own noise is far above 1%, so the last row shows only that nothing large was missed. The first leaves out the ledger's table of commands, which it had before.

With nine nodes whose clocks were set from -200 to +200 ms by libfaketime, the table's medians for published, delta at relays and cosignature back were 13.2, 15.8 and 27.6 ms. With no skew they were 13.7, 17.0 and 28.3.
That was a debug build on a busy machine, one run each. Drift is tested only on made-up notes.

## Wrong guesses

- **That a phase is the time between two marks.** With both followers paused, the exchange gets no ticket, so the whole delay lies before the close and reads as `submit`. A paused auditor gets its header late, which reads as `relay`. Hence the meters.
- **That such a hold-up always comes before the close.** With streamed batches the leader had read the close and could not log it, and 1.7 s went to `compute`.
- **That any wait for a majority counts.** The next batch's ticket is asked for at this one's close, and swallowed the whole of a normal `submit`. Waits under 50 ms are now left out.
- **That a node marks a batch once.** A start goes through the log again, and gave an old batch new times.

## Left open

- The exchange's clock is judged from one side, by the least of its last 16 submits. A difference of -1 to 5 ms is taken for the trip, and one over 500 ms for a delay. Between those, `submit` lacks the quickest one-way trip.
  Only Rootbook's own client sends its clock. The table's phases do not depend on any of this.
- Stalls and stolen cores are the whole machine's, sampled twice a second and around each replay. On one shared machine they say little about one node.
- A split node's workers and an auditor's ranges make no steps of their own.
- The floors are the best seen in the run, under load. The anchor's write includes the ledger's checks around it, and hashing is timed on the exchange's machine.
- Packing, compaction and rounds of freshness have no marks.
