# The test of following the record no longer caught its planted bug

**Found by** a tester of the core (a model), who ran `successor-reads-its-own-candidates`.

**How it showed.** `TestASuccessorFollowsTheRecordToOtherHolders` passed with that bug, ever since [the record's quorums](../the-records-quorums.md) changed. The product was right.

**Cause.** The test gave the successor an outdated list of candidates. Ballots had stopped taking their first holders from that list.

**Fix.** The test now sets those holders in each of the successor's ballots, until a lock or a record names others. With the planted bug it certifies a round twice.

**Cost.** None.
