# Load scenarios allowed expiries

**Found by** a model that read the tests' history.

**How it showed.** `very-slow-disks` allowed 1% of spends to end expired or unknown, `silent-certifiers` 8.5%, and `quiet-shard-hangs` any number. `slow-committee` was given 730 MiB after it had failed with 400 (6b1569e).

**Cause.** The bounds were what the product did, and not what it promises.

**Fix.** All three now ask that nothing is lost, and `slow-committee-in-400-mib` is the first form again. All four are [expected to fail](load-scenarios-left-out.md). On five seeds they lose 0 to 0.7%, 7 to 8% and 9 to 13%, and the last refuses 27 to 33% in its slow spell. The two old bounds stay as ceilings, so that the losses cannot grow, and planted bugs are still caught by them.

**Why they fail.** In the first three, rounds go on without a shard that is up, and use up its deadlines. In the fourth, the slow spell's backlog really fills its room. After the failing spell there is room, but one refusal counts as a flood, in which a queue that the committee caused is taken for an overload.

**Test.** `TestTargets`. **Cost.** None to the product.
