# `archive set` dropped spends in a short outage, or never ended

**Found by** the tester of its new copying of signed spends (a model), by reading. Both of its scripts then showed the bug on real processes. No release had either.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| S3 failed one object for a few seconds. The command exited with 0, and the new place lacked those spends | An object that could not be read was passed over like a missing one | Only a missing one is. Anything else fails the command, with the old place still in use | `TestACopyDoesNotGoOnWithoutSpendsThatCannotBeRead`, which failed before |
| With four shards and requests of 30 ms, each pass took longer than the last | A run takes about nine requests in turn, and the shards were taken in turn too | Shards are copied side by side, and a pass that gains nothing ends the command with an error | `TestACopyGoesOnOnlyWhileItGainsOnTheOriginal`. Only the tester's script shows the first half |

**Cost.** A damaged object among the newest stops the move until it is mended or deleted. With requests of over about 100 ms, an archive cannot be moved from that machine while rounds of a second go on.

The same tester deleted a subfolder as the manual said, and lost a run that reached into the rounds that it kept. The manual now says to keep one more.
