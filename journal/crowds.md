# Serving a crowd

## The problem

`bench cluster` had users who hung up at once, over loopback. With users who are far away and make the page's calls, it shows three faults. The page took ten round trips.
Each check counted and encoded its root's cosignatures again. And a surge made everybody wait for seconds, because a refusal cost as much as an answer.

## Measured

`ENTRIES=1000000 bench/cluster/crowd.sh`, on an otherwise idle EPYC virtual machine of 32 cores, on a shared host. The server had two cores and a P-256 certificate. There were 30 auditors, 2,000 changes every 500 ms and skewed keys.
The builds took turns, three times each, under one generator. No answer was wrong.

| | `2124f31e`, with `--two-calls` | `657ab740` |
|---|---|---|
| Library checks a second | 4,357, 3,661, 3,190 | 3,435, 4,121, 4,160 |
| The server's µs for each | 455, 542, 620 | 567, 478, 477 |
| The same in two calls | | 565, 421, 442 |
| Page checks a second | 2,192, 1,455, 1,806 | 2,603, 3,298, 2,700 |
| The server's µs for each | 902, 1,330, 1,095 | 759, 600, 733 |
| Round trips: library; page | 4; 10 | 3; 6 |
| The page's kB | 111 | 62 |
| **From 2,500 a second to 12,500, for 5 s** | | |
| p50 of those served in its last three seconds, ms | 1,942 to 2,961 | 357 to 574 |
| The same in its second second | 1,084 to 1,272 | 897 to 1,163 |
| Served in its last second | 1,483, 727, 1,285 | 3,007, 2,785, 2,919 |
| Seconds after it with any failure | 6 | 1 |
| Slow phones served over the run; all users | 28 to 30%; 39 to 46% | 42 to 46%; 43 to 46% |

Users were 100 ms away and tried once. A tenth had 400 ms and 400 kbit/s. The generator plays distance and slow start itself, and counts the round trips by that model.

## What each change gains

| Change | By itself |
|---|---|
| One call | A round trip. No CPU that these runs could show, which was a wrong guess: two calls were no dearer in any of the three. |
| Each root encoded once, one watcher for all who await it, and 250 rounds a second in place of 1,000 | Together, 542 µs to 442 at the median of two calls. That is within the noise, so they were not timed apart. A test counts about two wakes for each waiter, however many cosignatures come. |
| gzip, one connection and direct hex | Together, three round trips and about 300 µs of the page's 1,095. |
| Refusing before the handshake, 3 s for a handshake that has begun, and closing after a check on a crowded port | Together, the rows of the surge. |
| Large requests count by size | A test fits ten requests of 100 tags where one did. Not timed. |

## The miss

The targets were 3,000 library checks a core and 1,700 of the page, which is 333 and 588 µs. The medians are 2,060 and 1,350. A server that only makes the handshake and sends as many bytes took 203 to 238 µs in an earlier study, so that is the floor.

The profile of a library check is flat. It is of a build without LTO, on a loaded machine, at 100,000 entries.

| Part | Share |
|---|--:|
| TLS, with ML-KEM | 19% |
| The kernel, under the event loops | 18% |
| Proving, and checking the proof | 15% |
| Allocating and copying | 8% |
| HTTP, tasks and admission | 6% |
| The rest of the event loops, in functions of about 1% or less | 14% |
| Accepting, with the feed's streams | 10% |
| Freshness rounds | 9% |
| Applying batches | 5% |

## Not built

- **Accepting on each loop** could save at most that 10%. But a busy loop would leave its callers in the kernel's queue, where nobody sees how long they wait or can turn them away.
- **Registering each socket only once** would save about 1%. Tokio has deprecated its safe way to wrap a plain listener as unsound, and that gain is not worth `unsafe`.

## The sign of overload

A count of waiting connections means a different delay on each size of machine, and a count of open ones punishes slow phones. So the port goes by how long the oldest has waited for its first turn.
A burst may wait 200 ms. After that the limit is 15 ms, until nobody has been turned away for half a second. What gets in during those 200 ms is probably why the surge's second second is slow. No other values were tried.

## Copies of one server

Freshness needs nothing shared: each copy asks a majority itself, after each request arrives. A server now slows its rounds from 500 requests a second on, so twenty copies stay near the cap for a whole roster.
Only the copy at the roster's address is a witness. Another may hold a later header, but no receipt rests on that alone, since a restart also hears the auditors.
