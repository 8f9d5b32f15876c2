# The simulator held a lost ledger's status against the restored one

**Found by** the simulator, at seed 16 of 29482c70.

**How it showed.** "ledger-3: batch 1 has another root". Two of three disks were lost with a batch that nobody had been told of, and `restore` rightly went back to genesis.

**Cause.** The fault was the simulator's. At a restore it forgets the later roots in every status so far. This one was answered by ledger-3 before the restore, and recorded after it, since a dead node kept the command waiting.

**Fix.** A status that was asked for before a restore is treated like those that were recorded before it. Any that is asked for later is judged as before.

**Test.** That seed, at that commit with this change.
