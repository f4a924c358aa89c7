# `status` missed wrong bytes in old signed spends

**Found by** a review (a model) of the known issues.

**How it showed.** With a bit flipped in an old object of `spends/`, the archive stayed `current` for good. Only `archive check` found it.

**Cause.** Replicas read each run's spends back once, and after that only listed them.

**Fix.** Another lane reads them all, over and over, from a random round on. A damaged object is reported until it is put back, or `spends-from.txt` passes it.

**Test.** `TestWrongBytesInOldSignedSpendsAreReportedUntilTheyArePutBack` fails without it.

**Cost.** Each replica reads up to 4 MiB a second more, with a rest of 30 s between passes. That is about 25,000 spends a second, so a pass over a billion
takes 11 hours.

## A busy shard outran it

**Found by** the fix's author, a model. At 50,000 spends a second, five seconds of spends took 9.7 s to reread. So the lane never came back to the oldest,
while `status` said *current*. A run's rest is now at most two thirds of a round. `TestTheRereadingGainsOnFiftyThousandSpendsASecond` failed before.

**Cost.** Each replica rereads up to one and a half times what its shard writes: 36 MB a second at 150,000 spends a second. The reads' own time comes
on top of the rests, so a store that takes over a third of a round for one round's spends is still outrun.
