# A copy that first started on a full disk forgot its archive

**Found by** a tester, a model, of [the fix for `recover` of an old copy](recover-of-an-old-copy-spends-twice.md).

**How it showed.** An old copy first started on a full disk. After `archive stop` and a restart it served with no `resume`, and certified a state twice.

**Cause.** The replicas could not write `data/copied-archive`. At their next start they took themselves for a copy with no archive, which needed no word.

**Fix.** [Such a copy now needs it](old-copy-with-no-archive-spends-twice.md), and so does [one whose bucket is empty](old-copy-goes-by-a-bucket-that-was-left.md).
The failed write is still not tried again.

**Test.** The tester's script now passes. `TestACopyWithNoArchiveNeedsTheOperatorsWord` starts from the same state, but no test fills the disk.
