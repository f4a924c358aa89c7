# Giving up a change of committee never ends

**Found by** the tester of [giving up rounds](recover-refuses-an-archive-that-ends-within-a-round.md), a model, on real processes. The bug is open, and no fix has been tried. Nothing is certified wrongly.

**How it shows.** A certifier was replaced in the rounds that the archive lacks, and the operator's folder was backed up afterwards. `recover --give-up-after` then waits for ever. It works with an older backup, which `recover` does not advise.

**Cause.** That folder knows the handover, so the command waits for its round, which the copy of the archive cannot have.

**Test.** `test/known/giving-up-a-change-of-committee-never-ends.py`, which is expected to fail.
