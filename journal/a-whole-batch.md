# A whole batch, and the leader's link

## The problem

At full size a whole batch took 56/102 ms, against a target of 35/60. The leader had its close after 22 ms, half of the nodes after 33, and their results came at 45.
That looked as if nodes hashed only once they had everything. They do not: a whole batch takes the same way as an open one, and is tagged and stepped as it comes.
But bare machines took 22 ms to carry the same bytes to a majority, since the leader sends each byte four times.

## How it was measured

`bench/cluster/one_site.sh` has five ledger nodes of 5 cores and an etcd of three, 2.4 ms apart, with links of 90 MB/s. A batch is 31,250 skewed rows, on 8 million entries. That is five eighths of the
full size in cores, rows and links, on 32 AMD EPYC cores without AVX-512. Marks and a switch for each change were patched in, and the variants took turns in one cluster. No answer was wrong.
Times are medians in ms. No run is long enough for a p99.

## The quickest majority first

A root needs two followers of the four. So when entries come faster than 24 MB/s, the leader sends them to the two with the least round trip and work. The others get them once the burst is committed, or after 20 ms.
Nothing but the time of a message changes. By arithmetic an open batch of short names is never that fast, even at a million rows a second.

| | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Root, as before | 53.3 | 47.0 | 45.6 |
| With steps on every thread | 52.9 | 47.2 | 45.3 |
| **With that, and two followers first** | 48.0 | 42.2 | 43.8 |
| The close at the second follower, before; now | 27.1; 20.3 | 27.0; 19.0 | 27.0; 19.5 |
| Batches of each | 4 or 5 | 13 or 14 | 13 or 14 |

Three more runs lost their figures to a fault of the script that sorted the marks. These runs let 64 KiB through before a burst began, and the product lets 32. Runs 2 and 3 also had the first two changes that [were left out](#tried-and-left-out), in every variant.

**Steps on every thread** apply while a batch has had over 1,300 rows a millisecond. Alone they gain nothing, since the link is then the limit. A slower build had all four variants, twice:

| Root | As before | Steps on every thread | Two followers first | Both |
|---|--:|--:|--:|--:|
| 14 or 15 batches of each | 57.4, 58.3 | 55.9, 55.3 | 58.2, 54.9 | 55.0, 53.5 |

Sending to two first has two costs. The other two followers had their results at 45 to 50 ms, which is just after the root. And a chosen follower that stops just then holds a root up by 20 ms, where it would have cost nothing.
One that stays slow is no longer chosen. On a link that is not the limit it gains nothing, and what it loses there was not timed.

| Other ways | Why not |
|---|---|
| A small window for every follower but the first two to answer | A batch is about three round trips of bytes, so a third is sent before any answer. By arithmetic only. |
| One follower passes the rows to the next | The leader would send each byte once, and by arithmetic gain 3 ms more. But a root then hangs on two machines in a row. |
| Fewer bytes | A row is [12 bytes already](row-bytes.md). Longer chunks might save 2, and would change the digest of the same rows. |

## What stands in the way of 35 ms

This is run 2, with two followers first.

| Until | At | What bounds it |
|---|--:|---|
| The rows are encoded | 1.8 | One core of the exchange |
| The leader has the first; the last | 5.2; 11.5 | The exchange's link |
| The second follower has the close | 19.0 | The leader's link, twice over |
| Its result | 29.3 | Its cores. It had tagged and stepped for 11 ms of the 11.4 since its first rows, and 19,500 rows were left. |
| The leader has that | 30.6 | A trip |
| The slot is written | 38.7 | Two round trips and etcd's sync, behind the other followers' bytes |
| The exchange has synced `seen` | 42.2 | A trip and a sync |

So a follower's cores are busy from its first rows to its result, and the 13 ms after that are those of any root. Only a cheaper change in the tree would meet the target on such machines. An open batch avoids all of it.

## The streamed close

Nothing was changed here. On the same rig a streamed root took 18.0, 18.4 and 19.1, in a build without link-time optimisation, which computes more slowly. The middle run:

| Step | Takes | Of which on the wire |
|---|--:|--:|
| To the leader, and into its log | 1.8 | 1.2 |
| To the second follower's log | 1.7 | 1.2 |
| Its result | 3.3 | |
| Back to the leader, which begins the slot | 1.7 | 1.2 |
| The slot's write | 7.0 | 4.8 |
| Signing, and to the exchange | 1.9 | 1.2 |
| `seen` | 1.0 | |

**Eight trips are 9.6 ms, and etcd and `seen` add 3.2, so 12 ms is out of reach at this distance with no hashing at all.** The slot is one transaction, with no read or compaction before it.
Its time fits two round trips and not three, so it goes through etcd's leader. A repeat through another member would meet the same leader, so it cannot cut that tail. What delays the slowest 5% at full size was not found, and needs etcd's own metrics from such a run.

Over three sites two of the round trips take 24 ms, and the same work then leaves 33. That was not run again.

On one machine, with three nodes of 8 cores, a folder and 50,000 rows, a release build took 6.8, 7.4 and 9.1 against a target of 5. In the quickest:

| Step | Takes |
|---|--:|
| Until the second node has the close | 0.8 |
| It ends the step under way, tags the last rows and wakes its threads | 0.9 |
| Last steps, drafts and digests: 4.2, 4.5 and 2.8 ms of processor | 1.7 |
| The leader hears, and begins the slot | 0.6 |
| The folder's two syncs | 1.6 |
| Signing and answering | 0.5 |
| `seen` | 0.9 |

No step is a quarter of it, and about a dozen changes of thread take 0.1 to 0.3 each.

## Tried, and left out

| Change | Result |
|---|---|
| Merging a draft where it lies | Drafts fell from 4.3, 4.5 and 4.0 ms of processor to 3.5, 4.1 and 3.4. But the feed then needs its own copy of each delta, which added 1.1 to 1.5. |
| One unit of code generation for the engine's crates | The last steps took 4.4, 5.1 and 4.3 ms, against 4.5, 4.2 and 4.2. |
| Taking the rows' digest off the close | Not built. It would save about 0.3 ms, and clients' manual gives its formula, so every header would have to say which it has. |

The first is `experiments/drafts-in-place.patch`.

## Wrong guesses

- That stepping left cores idle, and more threads would be the larger gain. The link was.
- That the drafts' time was their copying.
- The first runs were built with `lto = "off"` to save time. That also stops inlining within a crate. A whole batch took 57 ms so, and 46 to 53 in a release build on other machines.

## Next, in order

1. Take etcd's histograms of syncs and of its peers' round trips in a run at full size, to place the tail.
2. Have the exchange send its last rows and its close to the followers too. They would compute a trip sooner, which is 1.2 ms by arithmetic, at the price of work on a hint.
3. Time a whole batch with one of the chosen followers slowed, and on quick links.
