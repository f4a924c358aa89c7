# A crash could make a wiped seat forget its peers' doubt

**Found by** [a second reader](../reviews/changes-since-the-sixth-release.md) (a model) of [the change that added it](resume-on-restored-seats-drops-an-accepted-spend.md). It was shown on simulated nodes only.

**How it showed.** Five seats were wiped in turn beside a dead shard that all doubted. Each heard its fifth intact peer late, and crashed as soon as it was called intact. Two of the shard's replicas then elected a leader without the third, which may have had the only copy of an accepted spend.

**Cause.** A seat that has already locked a round lacks nothing else when it takes on that doubt. So it was stamped intact at once, while the doubt reached its disk only with its next vote.

**Fix.** It is called intact only once the ballot file has the doubt.

**Test.** `TestAWipedSeatStoresItsPeersDoubtBeforeItIsCalledIntact`, which failed before.

**Cost.** Such a seat becomes intact one vote later.
