# Monitoring

## Where Prometheus scrapes

Auditors listen on no port, the layout of ports is documented, and every port but one takes only mutual TLS.
Metrics had to fit in without moving any of that.

| Option | Against |
|---|---|
| One more port for every node, after the documented ones | A default cluster would take 50 ports, not 11, and run into whatever the operator put next. |
| A port that the system picks | It changes at each start, and can be one that a node is about to bind. |
| Prometheus as a member, with a key | A new role in the roster, which released nodes refuse to parse. The exchange's own key can submit batches. |
| Push | Another service to run, and a dead node looks like a quiet one. |
| **On the members' port, passed on by `rootbook monitor`** | One more process, whose death hides every node. An alert covers that. |

The monitor also answers what no node can: who is down, and how far behind. Most alerts rest on that, so they work
for outside auditors too, whose machines the exchange will never scrape. `monitor.listen` is for those auditors'
own operators, and for probes that have no certificate.

## What a metric may cost

The `prometheus` and `metrics` crates lean on a registry for the whole process, and the simulator runs a cluster in
one. `prometheus-client` has none, so each `Host` carries its own.

- Position and state are read from the role at each scrape.
- Cosignatures are timed by a task that reads the board as a proof server's stream does. Nothing waits for it.
- A proof costs two clock readings, one histogram and one counter, through handles made at start-up. A loop of just
  that took 85 ns of CPU a turn on one thread, and 93 ns on eight. The machine was so busy that the eight seldom ran
  together, so the histogram's lock was not really contended. A sharded histogram is the next step if a profile shows it.

## A late root that no histogram saw

The first rule for late roots used the leader's time from first byte to root. Planning how to cause the fault showed
that it would miss the commonest one: when a leader goes, the attempt is rejected, and the retry is quick. The
ledger does not know when a batch was due, but it knows when the last one came. So the rule also looks at the gap
between consecutive headers.

Ages of batches from before a node started are dropped. Otherwise each restart replays its backlog into the
histograms, and an auditor's repost of 100 old cosignatures looks like 100 slow ones.

## Start-up time under `cargo install --git`

That command does not read `.cargo/config.toml`, so aws-lc is built with its CPU-jitter entropy. The switch is an
environment variable of its build script, and it has no Cargo feature. The one way round that we found was to keep
aws-lc's ciphers and take everything that draws random numbers from `ring`. It compiled, with a deprecation warning
from rustls: that provider has no post-quantum key exchange. Members agree on X25519MLKEM768 today, and their
traffic holds every balance. That is worth more than some milliseconds a command, so the change was dropped, and
the install line sets the variable.
Without it `status` took 42 to 71 ms of CPU, in six runs of a build installed that way.

## What the tests found

- Two faults in `[public]` named their field and not their file. The test asks for both.
- On a phone, one figure's label wrapped and pushed its number out of line with its neighbour's.
