# A sound replica finished a base on a damaged one's parts

**Found by** `TestABaseIsNotWrittenFromLeavesThatMissTheirRoot`, by accident. It failed only in a full run, where a parallel test had made the parts small.

**Cause.** A base's parts are written as the leaves are read, and the root is known only at the end. A leader with a wrong leaf left a wrong part, and stepped down. Its successor wrote the base of the same round, took the part that was there for its own, and added the end. The read-back found that, and the next round's base replaced it. Until then the subtree's newest base was wrong.

**Fix.** A writer compares a part that is already there with its own. If they differ it writes no end, and tries at a later round. Overwriting the part was rejected: the damaged replica may come second, and would spoil a whole base.

**Test.** That test now always has small parts, and no parallel test changes their size.
