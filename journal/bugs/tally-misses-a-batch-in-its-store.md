# A tally missed a batch that was in its store

**Found by** reading, in [a review](../reviews/links-and-passes.md) (by a model).

**How it showed.** `Unredeemed` lacked a batch until the device's next `Sync`: if the batch's writer had died, if TypeScript had restored it, or if it came to a backup that an office used as its own store.

**Cause.** `Tally` listed the store only when a stamp had changed, and the stamp was a second write that each writer had to remember, and live to make.

| Option | Verdict |
|---|---|
| Restamp in the two places that forgot | Leaves the writer that dies |
| Write an "in progress" stamp first | A second writer's last stamp hides it |
| **Delete the stamp** | Chosen. Only this was built |

**Cost.** One listing for each `Tally` and `Books`, as in TypeScript. `Check` and `Sign` still need none. The test that allowed a tally no listing now allows it exactly one.

**Test.** `aTallyHasEveryBatchInItsStore`, which failed before in both of its cases.
