# Called-off splits, switches and packs, read a second time

A model that wrote none of them read the changes to [a split's calling off](../bugs/late-cancel-revives-a-moved-certifier.md), to [a switch's grounds](../switching-programs.md), and to [the archive's packs](../one-kind-of-pack.md) and sweeps.

## Found and fixed

**A prune that hung could delete the only copy.** It read a pack back, and deleted the loose runs at any later time. If the pack was damaged or lost between the two, so were the runs, even those that someone had just put back. Every replica runs that step on a folder, which may be a share that hangs.

| Option | Verdict |
|---|---|
| Look at the pack just before deleting | The call that hangs is the deletion |
| Delete on a condition | Neither S3 nor a folder can make one object's deletion depend on another |
| **Read the pack again afterwards, and write back what it lacks** | Chosen. The runs are still in memory. It costs one read for each folder that is pruned |

A prune that is killed just then, or whose deletion goes on after it has timed out, still leaves the hole to the sweeps. `TestAPackThatIsHarmedWhileAPruneHangsCostsNoRun` lost a round before the fix.

**A sweep could skip a lost folder until its replica restarted.** It noted a sound folder by its listing in a walk from the start of the pass. A folder that was written after that walk was noted as empty, and so matched once it was lost whole. Nothing else looks for old spends whose leaves have gone too. A folder now counts only if the chain had passed it before the walk (`TestAFolderThatWasWrittenAfterTheWalkIsLookedThroughAgain`). Asking for two sound passes would also have done, at twice the requests after each start.

One such case stays: an object that is put back between a walk and the look at its folder, and is lost again before the next walk. The slower sweeps, which read every round and all spends, still find it.

## Cleared

| Doubt | Why it does not hold |
|---|---|
| Rounds stop in a split, now that its replicas do not sequence | The candidates from before the split all stay, and the record never needed the new ones |
| A resumed seat waits for shards that do not exist, so neither the split nor its calling off can end | This was a wrong guess, from a doubling of one shard to four. One roster splits each shard once, and none is planned while another waits, so the shards that exist are always a quorum. With three shards becoming six, two seats dead and a third wiped, `resume` and then `split --cancel` both ended |
| A dropped replica takes itself for shard 0, and answers about moves | It never uses a roster that has no place for it |
| A switched node vouches for a snapshot | By reading: its word passes only through memory, lasts 10 s, needs whole data at its round, and ends at any sleep |
| The jump to `spends-from.txt` lets a log go before it is archived | By reading: the cursor never reports more than the writer has reached |
| Fewer candidates release kept rounds than can lose them | Each has read them back from the one archive, so their number adds no copy |

While a split to three or five shards waits, a resumed seat beside two dead ones needs more of the old shards than rounds do: both of two, or all of three. The seventh release had the same limit.

## Tests that were changed

| Change | Verdict |
|---|---|
| Three cases of `TestACallingOffIsFinal...`, a planted bug, and the check of candidates in `TestTheCutDecides...` are gone | As strict. They tested a wait that is deleted. Its purpose is now the simulation's `dropped-replica-needed`, which looks at the whole run, and two planted bugs |
| `TestAKilledSwitchThatNoNodeTook...OnceASeatIsDown` | As strict. It still requires the calling off, a spend, and a fresh switch |
| `archive-overstated` asks only candidates whose word is of the rounds | Sound. The gateway and the seats count no other word on rounds |
| The tests of the zip's writer, and of mending its index | They went with their code. Those of reading stay, and a zip with no index still gives every member. But nothing now reports such an index, so a later bad sector in that zip would cost more than one member |
