# A Kubernetes drain could take a whole shard, or every checker

**Found by** the tester of outside contracts, a model, with a real API server and disruption controller.

**How it showed.** While rounds were paused, the evictions of all three replicas and both gateways were granted. On a healthy network, so
were those of all seven seats' checkers, which stopped the rounds.

**Cause.** The budgets exempted unready pods, and in a pause every replica and gateway is unready. And each seat's checkers had a budget
of their own, though a seat without its checkers is as good as down.

**Fix.** Unready pods are not exempt. Certifiers and checkers share one budget, and prefer different machines.

**Test.** `deploy/kubernetes/validate.sh` checks both on what the server holds. It runs no controller: the testers' scripts did, and were
rerun. The one for the pause took "nothing was evicted" for a broken run, so it was changed to take that as right when rounds are paused.
No budget can let one unready pod go and keep the others.

**Cost.** A drain waits while rounds are paused, and takes checkers one at a time.
