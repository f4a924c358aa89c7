# `status` missed wrong bytes in old signed spends

**Found by** a review (a model) of the known issues.

**How it showed.** With a bit flipped in an old object of `spends/`, the archive stayed `current` for good. Only `archive check` found it.

**Cause.** Replicas read each run's spends back once, and after that only listed them.

**Fix.** Another lane reads them all, over and over, from a random round on. A damaged object is reported until it is put back, or `spends-from.txt` passes it.

**Test.** `TestWrongBytesInOldSignedSpendsAreReportedUntilTheyArePutBack` fails without it.

**Cost.** The replica that writes the shard's runs reads 4 MiB a second more. That is about 25,000 spends a second, so a pass over a billion takes 11 hours. A busier shard outran the lane: five seconds of 50,000 spends took 9.7 s to reread. So a run's rest is now at most two thirds of a round (`TestTheRereadingGainsOnFiftyThousandSpendsASecond`).
