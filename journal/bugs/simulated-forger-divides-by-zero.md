# The simulation's forger divided by zero

**Found by** a run of the planted bugs: seed 12000000012 failed without its bug too.

**Cause.** In the simulation, and not in the product. The lying sequencer asked for a follower's signature in a shard that it had made up, which has no replicas.

**Fix.** Such a move goes without one. **Test.** That seed, which is now among the regressions. **Cost.** None.
