# One transport for everything

## The problem

Six kinds of member talk to each other, and one of them, the auditor, is written by strangers in
any language. A blind auditor must not be able to read the open feed, and none may submit. A batch
is 2.5 MB and crosses the wire several times on the way to its root. All of it has to run inside a
deterministic simulator too.

## HTTP/1.1, one port a node

| Option | Why not, or why |
|---|---|
| gRPC or HTTP/2 | Streams share one TCP connection, so a heartbeat queues behind a batch, and flow-control windows need tuning for 2.5 MB over a long round trip. Not built. |
| A framing of our own | An outside auditor could not use `curl`, a cache or its standard library. Not built. |
| HTTP/1.1 with a connection for each call under way | Chosen. Nothing waits behind anything else. Raft upgrades a connection to a raw stream, so it needs no second port. |

The cost is a connection for each request in flight, which shows at the proof server: see
[freshness](freshness.md).

## Identity is a key in the roster, not a certificate chain

The first idea was the usual one: the cluster's authority signs every certificate and writes the
role into it. That makes an outside auditor wait for a signature, needs revocation lists, and lets
a wrong clock expire a cluster. Instead the handshake proves only that the caller holds a key, and
the roster says who that is. An auditor is enrolled with one line, and the same key cosigns.

Servers do carry the authority's signature, so that stock clients can verify them with `ca.pem`.
Our own client also compares the server's key with the roster, since that is the only revocation.

Each connection waits on the roster as well as its socket. Checking at each request would have
missed exactly the connections that matter: a feed is one request that never ends.

A stranger's handshake is completed and answered with a fixed 403, without parsing its request.
Refusing inside the handshake is tidier, but in TLS 1.3 the client has by then sent its request, and
sees only a broken connection. `submit` would have to call that "unknown".

## ring against aws-lc

`cargo bench -p rootbook-wire`: 500 calls in turn over mutual TLS on loopback, both ends in one
process. Medians of three alternating runs, on a 32-core machine that was busy with builds.

| Provider | 8 bytes | 8 bytes, new connection | 2.5 MB |
|---|---|---|---|
| ring | 50, 82, 67 µs | 3,073, 2,804, 3,065 µs | 2,513, 1,637, 1,681 µs |
| aws-lc | 25, 62, 57 µs | 1,145, 743, 1,008 µs | 1,290, 722, 1,928 µs |

We began with ring because it builds faster. rustls has deprecated it for lacking post-quantum key
exchange, and its handshake took three times as long, which five million users would each pay. The
2.5 MB figures overlap, and either is small beside the 12 ms that a real network takes.

aws-lc has a cost that this benchmark hides: it gathers entropy from CPU jitter when a process first
uses it, which a profile showed to be most of the 30 to 50 ms of CPU in `rootbook status`. A build
variable turns that off. We left it on at first, since it changes where keys' randomness comes from, and
[turned it off](key-ranges.md#every-interface) once every command had been timed.

## The first seconds were always slow

Proof latency was worst whenever the load generator was opening connections, and the profile showed
nothing, because the time was spent asleep. A script that only calls `dup` beside one idle thread
found it: the 256th, 512th, 1,024th, 2,048th and 4,096th descriptors each took 24 to 40 ms, on a
busy machine. Linux doubles the descriptor table there, and in a process with threads it first waits
for every processor to pass a quiet point. A rush of users would stall the accept loop just when it
matters. The command now grows the table once, before it has threads. In the script that took
0.04 ms, and no later call took over 1 ms.

## Details that are easy to lose

- **Lingering close.** A server that refuses a large body and closes makes the kernel send a reset,
  which can destroy the refusal before the caller reads it. The server reads on for up to 2 s.
- **A flush is not progress.** The stall time-out restarts only when bytes are taken. A socket's
  flush succeeds at once, so counting it would keep a stuck reader for ever.
- **One dead connection condemns the pool.** A machine that loses power closes nothing, and each
  idle connection to it would cost another time-out.
- **Three failures, not one.** `Unreachable` means never sent; `Broken` and `TimedOut` mean unknown.
  Only requests marked repeatable are ever sent twice.
- **The simulator skips TLS,** whose randomness would keep a seed from replaying. It uses the same
  HTTP, pool and rights over a handshake in which the caller states its name. So TLS itself is
  covered only by tests on real sockets.
