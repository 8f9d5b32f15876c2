# A lost majority

## The problem

Three ledger nodes of five are lost for good. The other two still run, with sound trees. Tried on separate folders with MinIO, the restore of the time took these steps:

1. Stop whatever submits.
2. Stop both survivors, since `restore` refused beside them.
3. Copy their disks to the operator's machine, for batches that were not stored, and `seen` from the submitter's.
4. Run `restore`, which reads and hashes every entry.
5. Find a third machine, and `move` a node to it. Two new nodes of five took no batch.
6. Empty each machine's `data/`.
7. Copy out the folders.
8. Start them. Each reads its whole tree from the store.
9. Copy out `exchange/`, `monitor/` and `backup/`.
10. Submit again, with a new ticket for any `PUT`.

At 300 million entries, steps 4 and 8 each read 13 to 120 GB, to make again what two machines had in memory.

## The design

The anchor already lets one node recover from any log that reaches its last slot. A majority was needed there only so that old and new voters meet. So an operator's order may change the voters, if a marker stops the old ones.

1. `restore` asks each ledger node how far its log reaches. The newest is the *heir*. It goes on only if too few voters have a log, and none knows of a leader.
2. It hears the witnesses, as any restore does. A refusal up to here changes nothing.
3. It takes the silent nodes off the roster. Every survivor, and every proof server that answers, must take that.
4. It writes a marker, which names the heir and the new members.
5. The heir reads that marker itself, stops Raft, appends the new members in the marker's term, and recovers as at any start. The others copy its log, since no other is as new.

| Danger | Why it does no harm |
|---|---|
| A saved batch or a rejection is in no survivor's log | The heir refuses unless its log reaches the entry that the marker names. |
| A lost leader's write lands late | The marker has its slot. |
| The lost nodes were only cut off, and elect a leader | A node takes slots in order, and halts at one that has it as removed. |
| The heir's log is from before some of them joined | The marker has as removed every other name that a roster has given a ledger node. |
| They answer a proof server's question for the newest seal | Its roster no longer lists them. For a silent one, `restore` asks for the operator's word. It also outwaits [their leases](freshness.md#across-a-restore). |
| Two entries get one log id | A marker's term is given out once, and this marker names who may use it. |
| `restore` is killed | Until step 5 the heir's log still lacks a majority, so the next run starts again, with a new marker. |
| The exchange's key is stolen | The order only points at a slot, and writing that takes the store's keys. |

If the heir's log is too short, the usual restore puts the history together and gives the store what it lacks. The heir reads those batches into its cache, and begins a new log at a checkpoint.
Its tree replays them as after a restart. The fences are lost then, so the exchange gets a new key, as in any restore.

| Set aside | Why |
|---|---|
| Always beginning a new log | One path fewer, but the exchange's new key must be copied out. And a batch that is only in a survivor's log would have to pass through the operator's machine, with a pass over every entry. |
| A restore's usual marker | It halts every old log, the survivors' too. |
| A start's marker | It only ends terms. A majority that was cut off would elect a leader, and race the survivors for the next slot. |
| Keeping the lost names in the roster, for their replacements | Commands count a majority of the roster, and with a folder every start would wait for them. |
| Survivors that shrink the voters by themselves | Either side of a cut could do it, and the other would be lost for good. |

## Times

Two million entries, a stream of 20,000 rows twice a second, MinIO, and a development build on 32 cores with a load average over 100. Each is one run, from the kill until a survivor led and took batches.

| The survivors | Seconds |
|---|--:|
| Were level | 3.6 |
| Had been paused for the last 12 s | 4.6 |

Both include the wait until the survivors give up on their dead leader. Neither reads the entries, unless `--batch` must make a delta again.

## Limits

- Survivors that are stopped, with their disks in the cluster folder, take the old way: their trees are not used.
- An heir that is behind the retention cannot catch up. `restore` refuses before it changes anything, and makes new nodes once the survivors are stopped.
- The rule has scenarios in the simulator, and is not in [the anchor's model](anchor.md#the-model) or the random search.
