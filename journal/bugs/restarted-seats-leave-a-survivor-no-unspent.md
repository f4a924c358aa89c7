# A lone survivor gives no *unspent* once three seats restart

**Found by** a tester (a model), on real processes. It is still open, and no fix has been tried yet.

**How it shows.** A follower misses an accepted spend, and returns after the other two replicas have died. After the deadline it says *unspent*, as promised. Three certifiers then restart one at a time, and every lookup of an unspent state is refused.

**Cause.** `lastDue` in `internal/consensus/fence/hold.go` has its greatest value from a seat's start until the shard's leader sends its dues.

**Test.** `restarted-seats-leave-a-survivor-no-unspent`, in `test/known`, is expected to fail.
