# The simulated load ran one seed

**Found by** a model that played more.

**How it showed.** On five seeds, six required runs failed: `gateway-surge-2x` on 3 and 4, `weak-certifiers` on 2 and 4, `stalls` on 4, and `quiet-shard-hangs` on 5. The planted bugs' run dropped any seed that failed with no bug, and said nothing.

**Cause.** Five seeds take eleven minutes of one core, so only the first was ever played.

**Fix.** `.ci/run known` plays five, and names each miss with its seed. Those six are listed by seed, so the same targets stay required on the others. The planted bugs' run ignores only listed targets, and stops if the sound build misses another.

**Why `stalls` fails.** A freeze of the committee for 1 s empties the leader's bucket, which counts as a flood. The gateways are then told to refuse down to a flood's rate, though the load has not risen.

**Test.** `go test ./test/sim/load -v -seeds 5`. **Cost.** None by default.
