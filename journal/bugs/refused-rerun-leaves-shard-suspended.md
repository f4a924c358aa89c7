# A refused second run of `recover` left an intact shard suspended

**Found by** the tester of the first fixes to `recover` (a model). The suspension was one of those fixes.

**How it showed.** The command was killed once the certifiers had suspended the shard, which then came back. Run again while the archive was away, it refused, and the network stayed stopped. `roster publish` did not help.

**Cause.** Only a look at the certifiers found a suspension, and the archive is opened before any look.

**Fix.** Before it asks for a suspension, the command leaves a file in `operator/recovery` that is named for the roster's version. Any refusal that finds it publishes the next version, and so does `roster publish`. I first thought of asking the certifiers at each refusal, but they may be why it refuses.

**Test.** `TestARerunThatIsRefusedAtOnceLetsASuspendedShardGoOn`. With the old command the shard never became ready.

**Cost.** One sync.

## Still open

Between the kill and the next command the shard is still suspended, and only the certifiers' logs say so: `TestOpenAShardThatReturnsAfterAKilledRecoveryTakesSpends`.

A timer would cure it, and was not built. To a certifier, a killed command looks like one that is paused or cut off with its roster signed. If the suspension lapsed, the shard could accept spends, which that roster would drop when it came. A safe fix needs the committee to refuse such a roster before any node takes it.
