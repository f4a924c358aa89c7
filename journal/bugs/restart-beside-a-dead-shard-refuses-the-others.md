# A certifier's restart beside a dead shard got sound shards' spends refused

**Found by** a tester (a model) of the [hold at a start](starting-certifier-ends-a-hold.md), which brought the bug.

**How it showed.** Two certifiers were down, shard 1 had been dead for 15 s, and a third certifier was restarted. The rounds resumed after 5.3 s, where they had taken 0.7 s. Shard 0 refused spends for the last 1 to 2 s.

**Cause.** `presumeDues` took every shard to be up, and every marked entry to be due. The certifier waited 5 s for the shard, and after 5 s with no round the other shards count as paused.

**Fix.** The four peers that a starting certifier asks already list the shards whose leaders they have just heard, for `recover`. If each of them hears some shard, and none hears this one, the certifier takes it for down.
Those peers were running first, so they hold the rounds themselves if the shard is only electing. Its next claim or mark makes the newcomer hold them too. After a full restart nobody hears any shard, so all wait as before.

**Test.** `TestAStartingCertifierWaitsForNoShardThatItsPeersDoNotHear` fails without it. In the tester's script the rounds now stop for 0.4 to 1.1 s in three runs, against 5.5 s.

**Cost.** A hold can end up to 3.5 s early if a shard sends no claim or mark, and five certifiers are restarted one after another in that time, or three beside two liars.

**What remains.** A peer that lies, or is itself starting, can still make the certifier wait its 5 s.

**Not taken.** A stored mark has no deadline, and to store one changes a format. The peers' list of *silent* shards is firmer, but names a shard only after 20 s.

`TestOpenTwoPeersCannotMakeAStartingCertifierWaitForADeadShard` shows what remains.
