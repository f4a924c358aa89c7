# The simulated load ran one seed

**Found by** a model that played more.

**How it showed.** On five seeds, six required runs failed: `gateway-surge-2x` on 3 and 4, `weak-certifiers` on 2 and 4, `stalls` on 4, and `quiet-shard-hangs` on 5. The planted bugs' run dropped any seed that failed with no bug, and said nothing.

**Cause.** Five seeds take eleven minutes of one core, so only the first was ever played.

**Fix.** `.ci/run known` plays five, and names each miss with its seed. Those six are listed by seed, so the same targets stay required on the others. The planted bugs' run ignores only listed targets, and stops if the sound build misses another.

**Why `stalls` fails.** In a freeze of the committee, the leader's steps in flight go back to its queue, which grows 2.5 times at once. The rate is 0 for 25 ms. The bucket holds a second of the rate, so it is emptied, and that counts as a flood, though the load has not risen. I first blamed the gateways' resending, which comes only after 2 s.

**Test.** `go test ./test/sim/load -v -seeds 5`. **Cost.** None by default.
