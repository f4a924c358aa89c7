# A slow sequencer excused itself as leader

**Found by** the simulated load `sick-processor`, once every spend had an absence proof. It then missed its targets on seven seeds of eight, and before on two of 32.

**How it showed.** A leader with 0.4 cores kept the lead, and a quarter of the spends were refused.

**Cause.** It was the sequencer too, so a round came late. That counted as an outage, after which a leader is allowed a second of slowness.

**Fix.** From a second after the outage, the excuse holds only while the leader gets five sixths of its usual load through. Setting the excuse to zero let a new leader count as proven, and `far-shard` then moved the lead on two seeds of four.

**Test.** That scenario.

**Cost.** The lead can move once with no need, if a shard is slow after an outage for a reason that all its replicas share.
