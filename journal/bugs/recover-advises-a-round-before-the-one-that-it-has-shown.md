# `recover` advises a round before the one that it has shown

**Found by** the tester of [giving up rounds](recover-refuses-an-archive-that-ends-within-a-round.md), a model, on real processes. The bug is open, and no fix has been tried. Nothing is certified wrongly.

**How it shows.** The archive has a shard's signed spends without their leaves, and a later round without its certificate. The advised `--give-up-after` fails with a missing round. Restoring the certifiers again, and giving the flag at once, works.

**Cause.** `LastToRebuild` counts a round whose spends give its leaves, and shows it to the certifiers. `LastWhole` counts only leaves, so the copy ends before that round.

**Test.** `test/known/recover-advises-a-round-before-the-one-that-it-has-shown.py`, which is expected to fail.
