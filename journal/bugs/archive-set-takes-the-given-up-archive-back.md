# `archive set` takes the given-up archive back

**Found by** the tester of [giving up rounds](recover-refuses-an-archive-that-ends-within-a-round.md), a model, on real processes. The bug is open, and no fix has been tried. Nothing is certified wrongly.

**How it shows.** After `recover --give-up-after`, `archive set` to the old place exits with 0. If no certifier has been replaced yet, all seven stop for a fork. Otherwise rounds go on, and the archive stays damaged.

**Cause.** The command checks that a place has this network's archive, but not that its last round belongs to this history.

**Test.** `test/known/archive-set-takes-the-given-up-archive-back.py`, which is expected to fail.
