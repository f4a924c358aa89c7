# A wiped node went on after `resume`, and the others waited for it for ever

**Found by** `TestARestoredCommitteeLearnsOfItsHandoverFromTheShard`, once, on a busy machine.

**Cause.** `resume` takes two steps: it records the word, and then takes off the mark of wiped data. A node that started between them never
read its folder again, and kept telling its peers that its disk was empty. [Dating the word](old-word-in-a-snapshot-spends-twice.md)
had put two syncs between the steps.

**Fix.** The word alone ends that answer. **Test.** `TestAWipedNodeThatStartsOnTheWordHoldsNoOther`. **Cost.** None.

**Beside it,** the tests of real nodes started 32 networks at once on 32 cores, and drove the load average to 300. Nodes were held up for
most of a second, in rounds of 200 ms, and a test's first spend timed out. This round's extra syncs and signatures had used up the margin.
Those two packages now run one test for every three cores. No test's limits or timing changed.
