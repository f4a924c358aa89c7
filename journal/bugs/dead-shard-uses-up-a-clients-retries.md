# A dead shard used up a client's retries for the sound ones

**Found by** the core's tester (a model), on real processes.

**How it showed.** One shard of three was down, and certification failed for 3 s. Of a busy client's spends at the sound shards in that spell, 27% ended *unknown*.

**Cause.** All retries share one budget. The dead shard's refusals kept it empty, so the others were sent again only just before their timeout.

**Fix.** A client does not know the shards' ranges, so it keeps one bit for each 32nd of the states, and one for each 256th. A spend that is served sets it, and a failure clears it. A request that was refused for want of a quorum needs no credit while either of its bits is set. With only the first, the part that straddled two shards still waited 14 s. Both SDKs have the rule.

**Test.** The trace "a dead shard holds up no retry at one that is back" failed before.

**Cost.** A few more retries reach a dead shard in a part that it shares with a sound one. Retries after overload or a lost connection still share the one budget.
