# `rotate` could never end if a seat's checkers had a gap

**Found by** the tester of the operator's changes (a model).

**How it showed.** Another copy of the keys had added checker 0 of a seat, and the operator checker 1. The new key's first roster could not be signed, and by then every other command was refused.

**Cause.** A roster numbers each group from 0. The rotation filled the gaps that strangers left among replicas and gateways, and was written before there were checkers.

**Fix.** Any number that is missing below a gateway's or a checker's is listed as removed, whether or not some roster shows who had it.

**Test.** `TestARotationFillsTheGapsThatOthersLeftAmongCheckers` failed before. **Cost.** None.
