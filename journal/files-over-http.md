# A file over HTTP, in one call

## The problem

Submitting without our libraries took a binary encoder, a search for the leader, a ticket and a stopwatch. The aim was one curl command that keeps
every promise, with no second parser and no second path through the ledger.

## "Rejected" with no ticket

A request can stall in the network across an `outcome`, or be a copy that a retry left behind. The ledger cannot tell it from a new one.

| Option | Outcome |
|---|---|
| The leader takes a ticket when the call arrives | Wrong. The stalled call arrives after the fence, and is saved. |
| Demand a ticket | Safe, but two calls and a JSON parser for every batch. |
| Judge by the caller's clock | Not built. A wrong clock would break a promise. |
| Let other rows pass a rejection's fence | Wrong after two rejections, since only the last one's rows are remembered. |
| Ticket 0 for every call | Safe, but once 1,024 fences have merged into a floor, no such call ever works again. |
| **The current ticket if no fence can stand on the id, and else 0** | Chosen. |

So the usual case is one call. The price is that a rejected id cannot simply be sent again: the rejection carries the ticket that allows it. A fault in the file
raises no fence, since that call made no close, so a mended file goes to the same URL.

## Other choices

- **The status is the outcome.** `/v1/submit` answers 200 before it knows, for pipelining. A script sees only curl's exit code, so here 200 is saved, 422 rejected and 504 unknown,
  which `--retry` sends again.
- **`after` is required, and unknown parameters are refused.** A typing mistake would otherwise lift the check.
- **PUT,** since `curl -T` streams a file with its length and a pipe without, which is the difference that `submit` makes about a last line with no break. `curl --data` strips
  line breaks, and a header with a spare column then swallows every row and is a valid empty batch. Its content type gives it away, and it is held to the pipe's rule.
- **A follower redirects.** Passing the call on would give ledger nodes the right to submit. A 503 would need a loop over the nodes. What is left is that curl with no `-L` exits with 0 on a redirect. The body says "not saved".
- **The reader's own blocks.** The leader fills the same 1 MiB blocks that `submit` reads, so the first fault and the decimal mark cannot depend on how the bytes were split. Parsing each
  packet would need a second set of rules for both.

## Checks

We saved one CSV file and one of JSON Lines in 81 other ways, sent each by curl, and then gave it to `submit` under the same id. All agreed: the same rows, or the same message and line.

Nine files of 50,000 rows and 3.9 MB went to three nodes on one busy machine, in turn by each. The whole command took 57 to 305 ms by curl, with a median of 107, and 60 to 143 by `submit`, with 111.
