# Two seats' disks from an earlier release were adopted if they were swapped

**Found by** the fixer (a model) who gave `data/` an owner.

**How it showed.** Two certifiers whose disks named no owner ran on each other's. Each may then forget a promise that only it had made.

**Cause.** Unnamed data was judged by its role and network alone.

**A wrong argument.** This file said that no fix was possible, as two certifiers that heard the same messages store the same bytes. A second model listed the stored fields to confirm that, and found one that differs: the seal of the tip is an HMAC under the certifier's own key.

**Fix.** Unnamed data whose seal was made with another key is refused.

**Test.** `TestANodeRefusesAnothersDataAndChangesNothing` now has that case, which failed without the fix. The upgrade tests adopt every release's own disks.

**Cost.** The first start on unnamed data reads two small files once more.

**What remains.** The first two releases stored no seal, as `unnamed-disks-of-two-seats-are-adopted` now shows, and for them the argument holds: no rule can refuse the swapped pair and accept the right one. Each of the two counts as one of the two faults until it has heard its peers. The same goes for two replicas of one shard, where a tester found the swap harmless. Disks are named at their first start, so this can happen once.

**Closed.** Those releases left no stamp either, so neither disk [counts as intact](../four-intact-seats.md) until it has seen a round certified. `TestSwappedDisksOfAnEarlyReleaseAreDoubtful` shows it.
