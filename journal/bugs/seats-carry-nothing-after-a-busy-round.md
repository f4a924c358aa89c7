# The seats carried no proof through a busy round

**Found by** a tester (a model) of the [carried proofs](dead-shard-leaves-accepted-spend-unsettled.md), which brought the bug.

**How it showed.** A shard at 1,500 to 3,000 spends a second was killed. Up to half of its waiting, accepted spends ended *unknown*, though nearly all were certified.

**Cause.** A step's witness leaves out the leaves of the slice's earlier steps. A seat kept those only for the subtrees that the gateway asked about. A part can hold several subtrees, so the walk failed at an unwanted one, and the wanted ones after it were dropped. The test had one subtree in each part, and wanted both.

**Fix.** A seat keeps the earlier leaves of every subtree, also from parts that it need not walk, as the next step may be cut into other parts. It stops walking a part after its last wanted subtree.

**Test.** `TestAProofIsCarriedPastTheStepsOfASubtreeThatNobodyWants`.

**Cost.** Each job copies the kept leaves of all subtrees, once for each step.
