# `status` missed wrong bytes in old signed spends

**Found by** a review (a model) of the known issues.

**How it showed.** With a bit flipped in an old object of `spends/`, the archive stayed `current` for good. Only `archive check` found it.

**Cause.** Replicas read each run's spends back once, and after that only listed them.

**Fix.** Another lane reads them all, over and over, from a random round on. A damaged object is reported until it is put back, or `spends-from.txt` passes it.

**Test.** `TestWrongBytesInOldSignedSpendsAreReportedUntilTheyArePutBack` fails without it.

**Cost.** Each replica reads up to 4 MiB a second more, with a rest of 30 s between passes. That is about 25,000 spends a second, so a pass over a billion
takes 11 hours. A shard that adds spends faster than that, day and night, outruns the lane, and then only `archive check` reads them all.
`TestOpenTheRereadingGainsOnFiftyThousandSpendsASecond` shows that, and is expected to fail: five seconds of spends take 9.7 s to reread.
