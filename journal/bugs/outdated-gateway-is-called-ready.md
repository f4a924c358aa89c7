# A gateway with an old roster was called ready

**Found by** the tester (a model) who was given the first fixes to rotations and splits.

**How it showed.** It had missed a rotation, and refused every spend of a shard split since. `status --require all` passed, and so did `/health`.

**Cause.** [The fix for such nodes](missed-rotation-stops-a-split-shard.md) reached a gateway's admin port only. I had seen that its status is made elsewhere, and left it.

**Fix.** Its status says so. `/health` fails only if its roster lacks a whole shard of the newest round: failing it for any missed node could take every gateway out of a balancer over one moved replica.

**Test.** `TestAGatewayThatCannotTakeTheRosterFailsItsHealthCheck` failed before. **Cost.** None.
