# A rotation did not wait for the nodes that a thief had retired

**Found by** a tester of the recent changes, a model. The fix that keeps unseen keys shut out caused it.

**How it showed.** The operator took 25 s to copy the new key to every machine, and then started a retired gateway. It stayed removed. A checker did so however fast the copying was.

**Cause.** The 20 s ran from the command's start, when no node could have the key. And checkers were not waited for, which had done no harm while every key came back.

**Fix.** The 20 s begin when nothing else is awaited, and checkers count.

**Test.** `TestARotationWaitsForRemovedNodesOnceTheOthersHaveTheNewKey`, which failed before for both.

**Cost.** A rotation takes up to 20 s longer if such a node never starts.
