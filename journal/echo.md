# The echo: a folder anchor's newest slot, in memory

**Status:** designed, and checked by a model. No node runs it yet, so every bug named here is still open.

## The problem

A folder anchor goes back with the machine's disks. After a start, "off for an hour" and "put back by an hour" then look the same on every disk, and only witnesses can tell them apart. That has two costs:

- If the witnesses went back too, or were refilled, a batch is signed twice or a rejected one is saved.
- If one is dead, emptied or has never run, a plain restart waits for an operator.

Earlier entries said that every byte which the ledger can read is the same. That is true of disks. A disk's snapshot cannot put back the machine's memory: either that survives and knows the newest slot, or it is gone, and its absence shows.

## The rule

The *echo* is one empty file in a memory file system, in a directory of the anchor's own. Its name has a random id, a slot's number, and the hash of that slot's bytes. Every slot names the id of its echo.

**Before a node releases anything of a slot,** whether it wrote it, read it or heard of it, it raises the echo:

1. It lists the directory.
2. It reads the slot of every echo there from the folder. If one is missing or differs, the folder was put back, and the node halts.
3. If its slot's echo is not among them, it waits. It never makes one.
4. It reads its own slot from the folder again, and halts if that is missing or differs.
5. If its slot is later than the echo's, it renames the file. If that name has gone, it begins again.

It writes no results after a slot for which it has not done so.

**At a start,** an echo that passes stands in for silent and empty servers after 3 s, as a bucket does. The check for copies, the guard on skipped ids, condition 4 and every objection by a witness all stay, so `is_outside` stays false.

**With no echo,** as after a reboot, today's whole rule of witnesses applies. The ledger also waits for the operator's *word*: one command with the last saved id, which must come from the exchange. Proofs go on meanwhile.

1. It is refused while any ledger node finds the echo that the last slot names, or one that the folder lacks.
2. It is refused unless the folder has that id.
3. It makes a new echo at the last slot, and then claims the next with a marker that names it. If that slot is taken it begins again, and does not move up.
4. The marker ends all old tickets, as a restore does. A rejection has no id for the word to name.

`init` and `demo` make the first echo. An operator can say once that the folder is outside every snapshot, and it then starts as today.

## Options

| Option | Verdict |
|---|---|
| A file for each slot, made if absent, with old ones dropped | The first design. A slow node can make a dropped name again, and one that lags can refill a directory that was cleaned, with too low a slot. Each needs one more check after the write. Reasoned, and not modelled. |
| **One file that is renamed** | A rename fails unless the old name is there. So it compares and sets in one call, makes nothing again, and leaves nothing to drop. Chosen. |
| One file under a lock | A node that is paused with the lock would stop roots. |
| An echo for each node | A node that was down knows too little, and starts alone on the old folder. |
| Today's rule alone when the echo is missing | No command after a reboot, but a snapshot that is put back with a reboot signs twice, as it mostly would be. |

## The model

`crates/ledger/tests/model/echo` has two nodes, the folder, the memory and what the exchange was told. Each call to the folder or the memory is a step, and a node may be killed or paused between any two.
The faults are reboots, an echo that is removed under running nodes, and put-backs. It has no Raft and no witnesses, and the operator's word is true.

Its promises are:

- No batch that the exchange was told of gets a second header, nor any that was signed since the boot.
- A submit that was called rejected is never saved.
- No node waits unless memory was lost, and none halts unless the folder was put back.

Six settings keep them: a plain one, rejections, lost answers, nodes with separate memory, a folder that goes back under running nodes, and one that returns to what it had before a put-back.
The suite runs each with three slots and two faults, in 1.3 million states. An ignored test has a fault or a slot more, and any answer lost: 14.4 million states, in two minutes.

Each of these mistakes must break a promise, and does:

| Mistake | How |
|---|---|
| A missing echo lets a start go on, or a node makes it again | It is removed, and the folder put back. |
| Releasing first, or only a writer raises | A kill, and a put-back. |
| Raising before the write | A plain kill halts the ledger. |
| Setting the echo without comparing | A paused node lowers it. |
| Comparing numbers only, or not reading one's own slot again | The folder goes back under two nodes, and one writes the slot again. |
| Ignoring an echo that the folder does not name | It is put back to before the last word, and a batch whose answer was lost is signed twice. |
| An echo with no id, or a word that asks one node | With separate memory there are then two echoes, and one falls behind. |
| **Writing results with no echo** | After a put-back and a reboot, a node anchors the last saved id again, and so makes the word true. The keeper writes before the rollback check today, so this needs care. |
| A word with no id | A put-back and a reboot. |
| Tickets outlive the word | The same, and the rejected submit arrives late. |

## What it cannot stop

The model shows each, so only witnesses help here.

| History | Why |
|---|---|
| A machine is resumed with its memory | The echo is in the snapshot. Its memory, disks and input are those of a machine that was only paused. |
| The answer `saved` is lost, and then the machine is put back and reboots | The exchange's last id is then the older one. |
| The folder goes back under running nodes, one anchors the same id again before it notices, and the machine reboots | The word has the right id, and the folder another header. |
| A disk returns to what it had before a put-back, and the machine reboots | The same. |

The last two were not foreseen: the first run of the model found the third. Both end if the word names the header, and the model's two settings for them assume that. So the command should also show `exchange/seen`, where that is at hand.

## For whoever builds it

- **The format.** The echo's id and the marker need [slot 3](one-format.md#the-log-chooses-the-format). In a rolling upgrade the running leader writes the first marker once the log has risen, with no word. A last slot that names no echo counts as one whose echo is missing, so old data asks once.
- **The word's id.** A folder may be up to a few results ahead of what the exchange heard, so the id need not be the newest. Accept only one of the last few, or a 0 in a boot script would always pass. `status` and `up` print the command without the id.
- **Tickets.** A marker is not an entry, so the log needs a command that raises `Fences::restored`, before any other after the marker. Old tickets must lie below it, though an old log uses its indexes again. A new anchor needs the same.
- **The place.** `/dev/shm` is emptied by `RemoveIPC`, which the units set and logind does at a logout. Use `/run/rootbook` from `tmpfiles.d` under the units, and share one memory mount among containers. For a user who logs out, no place has been tried. Refuse a place that is not a memory file system.
- **A listing beside a rename** may miss the file. That is only a wait, so list again. The word must not go by one listing either. The model's listings are atomic.
- **The code.** A wrapper of `Slots` in `crates/objects/src/folder/` sees writes and reads. Slots from peers pass `KnownAnchor::learn`, and must wait for the echo too. `restore` and `anchor found` write markers, and must compare first.
- **The scripts** of a snapshot, a refilled witness and a forgotten rejection each need a twin that clears the echo. `later_life` in `testing/known/frozen.py` must give the later life a copy of the echo, or the resumed machines will pass falsely.
- **Not modelled:** a ledger node that is dismissed while it has an echo in separate memory, an echo that is removed while the folder also goes back under running nodes, and a bucket on the ledger's own machine.
