# With rounds paused and one gateway cut off, new spends ended unknown

**Found by** the tester of the refusals' first fixes (a model).

**How it showed.** Half of the new spends were *unknown*, where *refused* is promised. Both SDKs.

**Cause.** Retries took the gateways in turn. Only one could pass on the shard's word that the spend was not logged, and that word holds for a second.

**Fix.** Once a request has had that word, a refusal without it is followed at once by the next gateway. So a pause, and the end, come just after the word. The pause is also under a second then. Letting the word last longer would have weakened *refused*.

**Test.** The trace "a pause follows the shard's word, not the refusal of a gateway that is cut off", which both SDKs follow.

**Cost.** Retries in a pause come every 0.8 s or so, not every 1.1 s.
