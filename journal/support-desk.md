# The support desk

Answering for any account took `exchange/`, which submits, and `issuer/`. A desk needs proof keys with certificates, a way to read the store, and a signature on its lists. These options were argued, and only the last was built.

| Option | |
|---|---|
| Give it `issuer/` and a key that reads | It could certify a false proof key and sign as the exchange. The secret can never be taken back. |
| Have the customer bring their link | A customer who has lost it is the one who calls. |
| **Ledger nodes issue its credentials and its mandate** | Its folder has one key, and the roster ends that. It costs a ledger node one signature for each account, at most 128 in a call. |

Ledger nodes have only signing keys, and the published trust file drops those when they retire. A certificate under the newest key would fail for an old batch under the file of its day, and one under an old key for a new batch. So the desk names the key of its closing batch, and the opening receipt carries the handovers up to it.

`split-keys` does not add a desk. It is a step of upgrades, and a server of an earlier release would take a member with the role `exchange` and an unknown name for the exchange.

## Rare cases and details

These held at 0.4.0, when [the manual](manual.md) was cut down to the usual cases. Each heading names the section that had them.

### The support desk

`statement --accounts`, `totals --follow`, `pins`, `rebuild` and [`trust`](../docs/user.md#check-an-old-receipt) take `--desk` too. Its machine must reach the members' ports of the ledger nodes and relays, and for `--follow` those of the proof servers.

### What its key can do

| It can | It cannot |
|---|---|
| Get any account's proof key from a ledger node, and read every balance in the store | Submit, pin, set retention, or change members or keys |
| Sign statements as [the exchange's delegate](../docs/exchange.md#statements), up to the newest batch | Certify a proof key, sign a header, cosign, or vouch for totals |
| See the nodes' status | Read the secret, metrics, or auditors' evidence |

A proof key never changes. So a desk that is removed can still ask the public port about accounts whose keys it saved, as can anyone with their links, unless [links expire](../docs/exchange.md#make-links-expire).

### Adding and removing it

Upgrade every ledger node, relay and proof server before `desk add`. It refuses until `rootbook upgrade -c` has moved the history, but does not ask each server for its release. The roster gives the desk the role `exchange`, so that auditors of 0.3.0 can read it, and an earlier server would give it the exchange's rights.
