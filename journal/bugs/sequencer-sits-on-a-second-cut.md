# A sequencer keeps the lease through a second cut

**Open. Found by** [a review](../reviews/the-lease-and-sites-on-real-processes.md#what-was-found) (a model), by reading.

**How it shows.** A sequencer yields because it does not reach a shard. If it is elected and cut off again within 30 s, it keeps the lease until an attempt times out.

**Cause.** Each replica rests after it yields, so that a shard which nobody reaches does not move the lease round and round.

**Not tried.** The rest could end once a round has moved that shard's cut.

**Test.** `TestOpenASequencerThatIsCutFromAShardAgainYieldsAgain` is expected to fail.
