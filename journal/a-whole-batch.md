# A whole batch, and the leader's link

## The problem

At full size a whole batch took 56/102 ms, against a target of 35/60. The leader had its close after 22 ms, half of the nodes after 33, and their results came at 45.
That looked as if nodes hashed only once they had everything. They do not: a whole batch takes the same way as an open one, and is tagged and stepped as it comes.
But bare machines took 22 ms to carry the same bytes to a majority, since the leader sends each byte four times.

## How it was measured

`bench/cluster/one_site.sh` has five ledger nodes of 5 cores and an etcd of three, 2.4 ms apart, with links of 90 MB/s. A batch is 31,250 skewed rows, on 8 million entries. That is five eighths of the
full size in cores, rows and links, on 32 AMD EPYC cores without AVX-512. Marks and a switch for each change were patched in, and the variants took turns in one cluster. No answer was wrong.

## The quickest majority first

A root needs two followers of the four. So when entries come faster than 24 MB/s, the leader sends them to the two with the least round trip and work. The others get them once the burst is committed, or after 20 ms.
Nothing but the time of a message changes. An open batch is never that fast, even at a million rows a second.

| Median, in ms | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Root, with all four at once | 52.9 | 47.2 | 45.3 |
| **Root, with two first** | 48.0 | 42.2 | 43.8 |
| The close at the second follower, before; now | 27.1; 20.3 | 27.0; 19.0 | 27.0; 19.5 |
| Batches of each | 4 and 5 | 14 and 13 | 14 and 13 |
