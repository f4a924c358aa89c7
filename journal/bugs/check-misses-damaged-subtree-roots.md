# `check` passed damaged subtree roots

**Found by** the tester (a model) of [the work on failed reads](../failed-reads.md), which caused it. With `history/roots` all random bytes, `check` said that the subtrees "match their certified roots" and that the replica was intact. It had compared only the genesis leaves. The fourth release exits with 1.

**Cause.** The history calls a round thin whether its roots are damaged or were never stored. To stop calling a sound replica damaged, `check` had come to fall back on the last round with roots, and still counted the subtree as a match.

**Fix.** For each thin round that leaves are stored at, `check` looks at the slot. One that is neither blank, nor another round's, nor right is damage. Subtrees that could not be compared are counted (`uncompared`), and the text then says neither "match" nor "intact".

**Tests.** `TestDamagedRootsOfTheLeavesRoundAreNamed`, and `TestLeavesAtARoundWithoutRootsAreNotDamage` for the count.

**Cost.** One more pass over the rounds for each such round.

**Left.** Roots that are zeroed, cut off or deleted look like those never stored, so they show only as `uncompared`: the exit code is 0 and the JSON verdict `intact`, as for a sound replica that took its rounds from certifiers. Damaged roots of other rounds are not named, as in the fourth release.
