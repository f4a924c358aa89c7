# After 40 s with three certifiers down, *refused* turned into *unknown*

**Found by** reading (a model), for the fix of [a restart in a pause](restart-in-a-pause-ends-refusals.md).

**How it showed.** In a test of a shard, three certifiers were killed and nothing else happened. From 40 s on, the leader no longer vouched for its refusals, so a wallet that had not said that its spends were new would hear *unknown*.

**Cause.** A leader vouches while four certifiers have answered a mark within 20 rounds. A certifier answered only under its lease, which takes four others. So all four lost theirs after 20 s.

**Fix.** A certifier with no lease answers a mark with `Heard`, which notes nothing, and promises only to agree to no recovery for 20 rounds. It needs intact data, and grants from three other seats. Without those grants, the old instance of a certifier that has moved would vouch for ever, as a liar does.

**Tests.** `TestALeaderVouchesForRefusalsForAsLongAsThreeCertifiersAreDown` failed before. `TestAMarkThatIsOnlyHeardPutsOffARestartUnlessTheShardIsGivenUp` covers the promise.

**Cost.** One new kind of message, which an earlier release ignores.
