# The archive was `current` and intact without a round's signed spends

**Found by** the core's tester (a model).

**How it showed.** One object in `spends/` was lost after the logs were trimmed. `status` said `current`, `archive check` said intact, and no new mirror could pass that round. Recovery was not affected.

**Cause.** Replicas read signed spends back only while their logs could mend them, and `archive check` never read them.

**Fix.** A run's spends are written before it, so a run that is there without them has lost them.
- `archive check` reads the spends of every run, and names each that is missing or damaged. An operator who deletes old ones says so with `--spends-from`.
- Replicas list `spends/` against `leaves/`, and `status` says `damaged`. This does not stop the seats from letting go: nothing can mend such a hole, and they would fill their disks and refuse spends.

**Tests.** `TestACheckNamesSignedSpendsThatAreLostOrDamagedUnlessTheyWereDeletedOnPurpose` and `TestSignedSpendsThatAreLostForGoodAreReportedUntilTheyArePutBack`.

**Cost.** The check reads 162 to 170 more bytes for each spend ever archived, which about triples it. Each replica makes up to five listings a second.

**The oldest spends.** The first fix started at the oldest object that was there, as the manual lets an operator delete older ones. So their loss was never reported, as its author noted. A deletion and a loss leave the same bucket, so the operator must now say which it is, in `spends-from.txt`. The second test required the silence, and now requires the report, which failed without this. It costs those who delete spends one more step, and each replica one read a second.

**What is left, and why.**
- `status` does not read old spends for flipped bits, as the check does. At the peak they grow by 25 MB a second, and a replica reads back old objects at 4 MiB a second, so a pass would never end.
- Neither reports old runs that are gone from `leaves/` once bases are past them, which the manual also allows.
- `current` cannot cover damage that nobody has read. Take two archives that have answered every read alike, one of which has since had a bit flipped. Whatever a replica says of one, it says of the other. Only reading faster shortens that time, and `archive check` reads everything on demand.
- Spends that the archive loses after the logs are trimmed had no other copy. Only a second copy, such as a bucket's versions, prevents that.
