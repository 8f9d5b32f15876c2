# The control record

This is a design. Nothing of it runs yet.

## The problem

Members, trust and pins each have several homes, and a hand-made quorum or a guard for each pair. They caused a quarter of all bugs so far. Changing certificates took 101 copied files, and enrolling one auditor 22.

## The record

One numbered record holds the roster, the trust file with its retired keys, the names of former ledger nodes, and the *signers* who may make the next. Limits and the store's address join it later.
It names the digest of the one before, and its signatures are on its exact text, so no release has to serialise it alike. One pure function says whether it may follow, for ledger nodes, followers and users alike.

| Rule | Why |
|---|---|
| It is signed by a signer of the record before. | The record says who did what, and an old copy of a folder can sign only a rival that is refused. |
| A new ledger key is also signed for by a signing key in force. | Otherwise the thief of an administrator's key could have every node believe his headers. |
| No retirement or revocation is undone, and no ledger node's name is given again. | These are today's guards against old copies, once and without I/O. |
| If the record before says so, two people sign a lower demand, a new cosigner, or a change of signers. | A new cosigner counts, since enough auditors of one's own meet any demand. Revoking needs one person, since it may be urgent. |

## The log decides, and then the anchor

A change is a command. Its result must follow from the log alone, since limits will decide batches, and a log must replay alike under a new anchor.
But some changes are needed while the ledger is down: revoking, moving a voter to regain a majority, enrolling before the first start. So a *forced* record goes straight into the anchor, as a marker. It ends no term.

The two can race, and nobody can know that the ledger is really down. So there are two notions, which differ only briefly:

1. **The log's record** is the last that the log accepted. Results go by it.
2. **The record in force** is the one that the last slot names. A logged record moves that only if it follows it, and is otherwise *overruled*. A marker always follows it, since it takes the very next slot.
3. Only the record in force is handed out or confirmed.
4. A leader with nothing undecided, whose log's record is not the one in force, logs that one. The log takes it unconditionally.

An overruled record's limits may hold for the few batches before step 4. Its author signed them, and is told to repeat the change.

| Option | Why not |
|---|---|
| The anchor alone decides | A batch's result would then depend on the anchor, which can be lost. |
| A forced record may only shut keys out, and so merges with any other | It is the simplest, but cannot move a voter or enrol before the start. |
| The marker ends every term, as a start's does | A sealed command survives that, so the race is still there, and roots would pause. |

## Open

- **Revoking while the anchor is away** works today, and must go on working. The plan: a signed record that follows the one in force shuts its removed keys out as soon as a node is shown it, and all else in it waits for the anchor.
- **`anchor found --lost`** must found the new anchor on the newest record that any node or folder has, or a forced record could get a rival.
- **A marker that is not validly signed** must not become the record in force. The node that writes the next slot has the record before it, and so can judge.
- **Exports.** Auditors of earlier releases fetch `roster.toml` signed by the authority, with its ancestors. So the record must carry that signature and those ids, and a node renders the file.
