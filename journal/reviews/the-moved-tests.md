# Review of the tests that moved to a simulated clock

About a hundred tests moved from real processes to [goroutines in one process](../simulated-networks.md). A model that moved none of them read the
changes without their indentation, the simulated host, and what a node does as it ends. It then planted bugs in a scratch copy.

No assertion, count, seed or limit had changed. But the same words tested less in two ways, and both are mended.

## A kill left a node's folder as a clean stop does

A goroutine cannot be killed, so the host closes a node's listeners, and the node fails. It does not yield or flush, but it does run its deferred calls. It was known
that one removes the pid file. Another renews a certifier's stamp, by which a copy is told from the original. So about ten tests that restart killed nodes no longer showed that a *crashed* node comes back.

| Planted bug | As moved | Now |
|---|---|---|
| A certifier that did not stop cleanly takes its data for a copy | Passed | Fails |
| A pid file that is left behind keeps the node from starting | Passed | Fails |

Each was tried once on `TestShardZeroIsNotRecoveredPastASilentReplicaAfterAFullStop` and `TestANetworkMovesWithItsDefaultArchive`. Tests on real processes also restart killed nodes, so the suite as a whole would probably have caught both.

Now every sync in a killed node's folder fails until it has ended, and the host puts a pid file back (`TestAKilledNodeLeavesItsFolderAsACrashWould`). A file is synced before it takes
another's name, so this also covers a deferred write that is added later. The other options were not built:

- **Real processes for those tests** would bring back their cost, and their failures on a busy machine.
- **A sync that never returns** is closer to a kill, but the node would wait a second for its stamp, and hold its folder meanwhile.
- **A flag that tells the node to skip its deferred calls** would be a branch for tests in the product.

## Twenty rivals no longer raced

The host gives each command 5 ms to start, and logging a spend takes less of its time than that. So in `TestOneOfTwentyRivalsWinsAndTheRestGetItsProof` the first spend was always safe before the second was sent.
With a panic planted where a rival meets an entry that is not yet marked, it passed three simulated runs of three. On real processes it failed one run of four, with its shard down.
It has real processes again. The gate's races start goroutines, not commands, so they still meet.

## Planted bugs that the moved tests caught as they were

| Bug | Test |
|---|---|
| No data is taken for a copy | `TestCopiesWaitForALateHolderAndResumeFromIt` |
| A certifier votes for a committee that its operator did not approve | `TestOnlyACertifiersOwnSignatureIsConsent` |
| A node takes a roster without five seats' word | `TestANodeThatIsCutOffWithThreeCertifiersObeysNoStolenKey` |
| A node starts on another's data | `TestANodeRefusesAnothersDataAndChangesNothing` |
| A retired key is kept | `TestARetiredKeyIsErasedOnceItsSuccessorsHaveCertified` |
| A rival of a pending spend stops the leader | `TestOneOfTwentyRivalsWinsAndTheRestGetItsProof` |
| A scan that loses the race for a receipt opens the gate too | `TestEachTicketIsAdmittedOnce` |

Two plants showed nothing, as they passed on real processes too. A gate's `Take` that two scans can both win admits nobody twice in that test, since the receipt decides.
And a rival that the shard refuses still ended as a conflict. Neither is evidence for or against the move.

## The quicker simulations

These were read, and not planted in.

- **Remembered signatures** are keyed by a digest of the key, signature and message, and only once the real check has passed. No verdict can change.
- **The memory disk** reuses only pages that a sync has replaced, which no power cut can bring back.
- **The tests of a full link** now play one seed, where each run drew its own. Their limits are the same, but a miss on another seed shows only with `-seed`.

## Still looser than real processes

- No simulated write is cut short. A real kill seldom cut one in these tests, whose networks are mostly idle. The memory disk's tests and the fault harness do it on purpose.
- Work takes no simulated time, so a race that needs one node to be slow does not arise by chance.
- A replica's round and lead are read through a gateway, since the nodes share their metrics.
- The gate's and the example's cases no longer share a network, so none is load for another.
