# The support desk

Answering for any account took `exchange/`, which submits, and `issuer/`. A desk needs proof keys with certificates, a way to read the store, and a signature on its lists. These options were argued, and only the last was built.

| Option | |
|---|---|
| Give it `issuer/` and a key that reads | It could certify a false proof key and sign as the exchange. The secret can never be taken back. |
| Have the customer bring their link | A customer who has lost it is the one who calls. |
| **Ledger nodes issue its credentials and its mandate** | Its folder has one key, and the roster ends that. It costs a ledger node one signature for each account, at most 128 in a call. |

Ledger nodes have only signing keys, and the published trust file drops those when they retire. A certificate under the newest key would fail for an old batch under the file of its day, and one under an old key for a new batch. So the desk names the key of its closing batch, and the opening receipt carries the handovers up to it.

`split-keys` does not add a desk. It is a step of upgrades, and a server of an earlier release would take a member with the role `exchange` and an unknown name for the exchange.
