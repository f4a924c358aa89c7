# A zeroed header of a term's first entry cut the log

**Found by** reading, by the fixer (a model) of [headers in a segment's last batch](zeroed-header-in-a-segments-last-batch.md).

**How it showed.** One sector of a stopped replica's log was zeroed, and `keelstone check` counted none of the entries after it, though they were whole.

**Cause.** Only that header said which entry the new term follows. To guess could join a term to a stale tail.

**Fix.** Each header also has a checksum of the term two entries back, in five bytes that its slot had to spare. So the next record identifies the lost one and its
place. That entry is always empty, so the replica mends it with no peer. Earlier releases do not read those bytes, so the format's version is unchanged.

**Tests.** `TestAZeroedHeaderOfATermsFirstEntryCostsOneEntry` fails without it, as does `TestALoneReplicaMendsTheLostHeaderOfATermsFirstEntry`. Two older tests no longer spare a term's first entry.
`TestALostBlockLeavesAnOldLogNeverAMixedOne` now wants the whole log back after one lost block, and the old log after two. Two tests that need a log to end at an unreadable header now spoil two.

**Cost.** None known.

**Left.** Records that an earlier release wrote lack the checksum, until they are trimmed. The log still ends at a zeroed header in its very last batch, which
[one sync cannot tell from a tear](../failed-reads.md#a-cost-that-was-not-paid). That was [fixed later](zeroed-last-header-cuts-the-log.md).
