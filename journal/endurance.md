# Two hours at the brief's rate

## The question

No run of hours exists. Do memory, disks and times stay flat while every size of block is packed, snapshots are made, history expires, a backup follows and statements are made?
One machine cannot answer it: nothing else may load the machines, and each role's disk and memory must be its own. It is asked of both anchors, each on a ledger of its own.
