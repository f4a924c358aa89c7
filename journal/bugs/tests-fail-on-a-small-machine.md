# The README's tests failed on 2 cores without root

**Found by** running the README's two commands that way, on a busy machine. CI has 32 cores and root, and saw none of this.

| How it showed | Cause | Fix |
|---|---|---|
| `TestANetworkRunsFromReadOnlyFoldersAndNeverRestartsOnEmptyVolumes` waited in vain for a new roster | A bug in the product. `gateway add` edits the `network.json` in every node's folder that it can see, and stopped half done at a read-only one, which the manual allows. Root ignores the permission | Such a folder keeps its copy, as one on another machine does |
| The shard's tests took 52 GB | Each life of each replica was kept until its test ended, and some tests have hundreds | Only the newest is kept. One test fell from 2.7 to 0.5 GB |
| `cmd/keelstone` ran out of time | Its tests run two at a time there, and together take over 20 minutes | The command allows each package an hour. No test's own limit changed |

**Test.** The first is that test, run without root. **Cost.** The copy in a read-only folder lists the old gateways.

**Wrong guess.** I first looked for a leak between tests, and a profile showed none.

## What remains

A second run, on 13697da3 and again beside heavy work on the other cores and the disk, took 78 minutes. The three faults above were gone, but two tests ran out of their own time:

- `TestRotationUndoesARosterThatNothingCanFollow`, whose command was making steady progress at its limit of two minutes.
- The upgrade from the first release, whose `grow` had one replica left to copy after a minute.

`TestRotationTakesBackShardsThatOnlyAThiefHolds` failed three times on a loaded machine. In one log, a copy of 128 nearly empty subtrees took 40 s. A copy syncs once for each subtree, which is the likely cause of all three tests' failures. No limit was changed, and no run was made on two quiet cores.

The syncs for each subtree [are gone](../batched-copies.md).

Those rotations, and the upgrades from all but the newest release, now [run on a simulated clock](../simulated-networks.md).
