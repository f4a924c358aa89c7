# A node that had missed a rotation obeyed the stolen key until it heard otherwise

**Found by** the tester of the fixes to the operator's commands (a model). A review (a model) had suspected it of a node that starts with few certifiers in reach.

**How it showed.** A replica was suspended during a rotation. As it woke it took the thief's `archive set`, and wrote the tree to the thief's place.

**Cause.** It asked the certifiers only at its start, and took their silence for "the key stands".

**Fix.** It asks them before it takes each roster, and three must answer that the key stands. A rotation reaches five, so only two can have missed it. A node that has been down through many replacements knows too few certifiers, so a new one counts if it shows the handovers that seat it. No answer is needed for a roster that only retires the node, as the certifiers no longer talk to it, or for the first under a key that it was just handed.

**Tests.** `TestANodeThatReachesNoCertifierTakesNoRoster` and `TestOnlyHandoversGiveAnUnlistedCertifierASay`.

The tester's script did not win its race in four runs before the fix, on a quieter machine, so its passing shows little. The first test takes the race out, and fails without the rule.

**Cost.** Seven calls by each node for each new roster. With fewer than three certifiers in reach, a node keeps the roster that it has.

**Not covered.** A thief who cuts a node off from the honest certifiers succeeds if three others lie or have missed the rotation. To ask for five would close that, but would stop a stalled replacement from being called off. A thief can still make a node that is cut off stop.

A lying replica with a former key can also still have a rotation list a split of its own shard. An honest leader may have logged a thief's split that no other node has yet seen in a roster, and gives the same answer, so dropping the split could strand a shard. It costs an unwanted shard on the operator's own machines, and no data.

A later fixer (a model) weighed asking for five except for a roster that changes only certifiers, and built nothing. A thief would use that exception to list five certifiers of their own. And with two certifiers down, one that is late for a replacement's roster finds only four seated ones left to ask, so the handover that needs its vote would never come.
