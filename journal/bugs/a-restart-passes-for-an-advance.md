# A restarted replica kept a client waiting past its deadline

**Found by** the simulation, on seed 13000000040.

**Cause.** A replica reports round 0 until its tree is loaded, and then its stored round. The gateway took that for an advance, and went on waiting for a shard that stood still.

**Fix.** A step from round 0 is no advance.

**A wrong guess.** We first thought that the simulation's check needed a wider exception. That would have hidden the fault.

**Test.** `TestAReplicaThatRestartsAndStandsStillKeepsNoClientWaiting` failed before. **Cost.** None.
