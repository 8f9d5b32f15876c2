# A reading of the early slot

A model that wrote none of it read `957c1eab`, which [writes a batch's slot while its seal commits](../anchor-beside-the-seal.md), and then the fixes for its finds.
It looked for histories that `76499c28` survives. It ran copies of the early slot's model, and no node, test or simulation. All else here comes from reading.

## The finds

### 1. A seal that commits in a later term was released too soon

With three nodes and a bucket:

1. A leads term 1, and X's close (1, 10) is committed. A logs the seal (1, 11) alone, and the early slot lands.
2. C elects B in term 2. B logs (2, 11) alone, and goes down.
3. C elects A in term 3, and they commit (1, 11) and (3, 12). That seal is the very entry that the slot names, so X is signed and no further slot is written.
4. A goes down, C's disk is put back, and B and C start. B's log reaches the slot's commit, but does not end there, so the marker adds no seal.

A running majority now lacks a released seal. A follower's header can halt it for good, and if the anchor is lost next, X is cancelled and its number is signed again.
No old disk is needed if A and C are lost and B is the heir. At `76499c28` the slot named (3, 12), which B's log does not reach.

The model passed because a leader could never step down and win again with its own log. With that one step added:

| Besides one batch and two elections | As it was | If the seal must commit in its own term |
|---|---|---|
| An heir | A majority lacks the seal after 10 steps | Holds in 90,206 states |
| An old disk and a marker | The same after 12 | Holds in 1,403,704 |
| Those, and a new anchor | Not searched | Holds in 3,857,095 |
| Those, with a change of voters in place of the anchor | Not searched | Holds in 6,403,980 |
| An old disk, a restart and two markers | Not searched | Holds in 12,307,926 |
| 27 steps of given kinds, with a lost anchor, four elections and a second batch | **Two chains are released** | One chain |

The fix's own model remembers each node's last commit in its own term. It holds with a new anchor (3,651,734 states), a change of voters (6,785,326), and an heir after three
elections (498,392), and does not fork in those 27 steps. Three searches did not end in time: five nodes with an heir, two batches with an old disk, and three elections with an old disk.

### 2. The fix let a leader hold a batch alone

C has signed X, B has missed its commit, and A dies. B wins the next term, and cannot reach the anchor. It holds X and so takes no request, while C has nothing to write.
Roots stopped for as long as B was cut off. Such a leader now gives up the lead. A unit test checks the flag for that, and no scenario has the history.

### 3. An excuse for forks was renewed for ever

`4afec2b5` excused a ledger disk that came after the rollback check, until it had had time to speak. But each later pause or kill of that node began that time again. It no longer does.

## Checked, with no find

| Area | Why it holds |
|---|---|
| Freshness | An answer is the larger of the log's seal and the anchor's batch. An early slot only raises that bound, and its seal counts among the two that may wait. A look that waits for a write takes whatever the slot then holds. |
| Several writes in flight | All are to one number, each is made anew from the node's standing, and only one lands. |
| A cancel against a late slot | Only a slot of the canceller's term lets it cancel, and a deposed leader writes nothing early behind that. |
| Fences and rejections | They are never written early, and are sealed after the batch before them. |
| Checkpoints | They pass only what has taken effect. One that is made just after a held batch starts again at the slot that ended the hold. |
| Two waiting seals | A held batch is not counted as anchored by a leader, and is allowed for by a node that others have gone past. |
| A moved anchor | The founding slot repeats the early seal, and a node that holds it halts at the closing marker like any other. |
| Changes of voters | The seal's entry counts as anchored, but the members' entry is at or before the slot's commit. |
| Handovers of the key | `restore` takes the next key from the state after the seal that it adds. |
| Split nodes | A head borrows only what is admitted, and sealing on the slot's word needs no worker. |
| Nodes of `76499c28` | They halt at the close of any batch that is written early, before their own first entry lets them cancel. |
| Changed tests | Two unit tests now demand a slot before the cancel, and the model allows more changes of voters. None is weaker. |

## Left

- Every node of the model sees the last slot at once. It has no limit on waiting seals, and no node that alone cannot reach the anchor. The second find lay there, and so would others like it.
- It does not let a node skip the hold because its archive has the header, as the code does.
- No scenario of the simulator had the first history when this was written, and 600 seeds had not met it.
- A node leaves out its header when it copies a log that ends just before an early seal, however late that header is. Its poll still shows it, so the holder halts later instead of at once.
- Nodes that get a new anchor one at a time were only reasoned about. `anchor.rs` too has no leader that wins again with its own log.
