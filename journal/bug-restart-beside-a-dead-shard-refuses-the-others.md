# A certifier's restart beside a dead shard gets sound shards' spends refused

**Open. Found by** a tester (a model) of the [hold at a start](bug-starting-certifier-ends-a-hold.md), which brought the bug.

**How it showed.** Two certifiers were down, shard 1 had been dead for 15 s, and a third certifier was restarted. The rounds resumed after 5.3 s, where they had taken 0.7 s. Shard 0 refused spends for the last 1 to 2 s.

**Cause.** `presumeDues` takes every marked entry to be due, even if its deadline is long past. The certifier waits 5 s for the shard, and after 5 s with no round the other shards count as paused.

**Not fixed,** and not tried. A stored mark has neither a deadline nor a round, so a starting certifier cannot tell an old entry from one that is due. It would have to store that, or learn it from its peers. A shorter wait would give a live shard less time to elect a leader. The earlier fix stays, since accepted spends expired without it.

**Test.** `restart-beside-a-dead-shard-refuses-the-others`, expected to fail. A first version, which sent only three spends, missed the bug in one run of two.
