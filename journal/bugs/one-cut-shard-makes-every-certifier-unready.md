# One cut-off shard made every certifier unready

**Found by** a tester of the fixes (a model), on real processes. [The fix to readiness](certifier-cut-from-the-replicas-stays-ready.md) caused it. No release had it.

**How it showed.** A firewall parted one shard of three from the certifiers, but not from the other replicas. The other shards' spends were certified. Yet all seven certifiers failed `/readyz`, `status` gave no reason, and `certifier replace` refused.

**Cause.** A seat took any shard that the sequencer reached to be up, and blamed itself for not hearing it.

**Fix.** Each seat tells the sequencer which shards it does not hear. A shard that three miss cannot get five attestations, so the heartbeat calls it down. A seat that loses a shard that is up now names it in `status`.

**Not chosen.** Letting `certifier replace` count seats that have only caught up. It could then take out the fifth that votes.

**Test.** `TestSeatsThatAreCutFromAShardAreUnreadyOnlyWhileItCanServe` failed before.

**Cost.** An optional field in the heartbeat and one in its answer, both left out while all is well. Two lying seats can make a third that is cut from a shard look ready, as they can make themselves. They cannot make one unready.
