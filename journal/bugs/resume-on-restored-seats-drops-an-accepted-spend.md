# `resume` on restored seats dropped an accepted spend whose only copy was running

**Found by** the tester of the operator's tools (a model).

**How it showed.** After a power cut only the old leader had an accepted spend, and every certifier was restored from a backup. The operators ran `resume --last-state`, truthfully, while that leader stalled for 3 s. The other two replicas elected one of themselves, which overwrote the spend, and a rival was certified.

**Cause.** A seat that may have forgotten marks grants a term only to the longest of all its shard's logs. Any word from its operator turned that rule off, though the word is about rounds, and had not named that replica.

**Fix.** The rule stays on. It passes over a replica only if the word named it, and it is silent. Where the word also stands in for four intact seats, it gets 5 s more. A seat that waits for another names it, and asks again. A replica that answered once, and has then been silent for 5 s, is now named too. Before, only a restart of the seat forgot it.

**A first fix that failed** took the word at once. The tester's script repeats `resume` until rounds go on, and the second word named the holder just as that was starting. Giving every word those 5 s then kept a wiped seat beside two dead ones doubtful for too long, as `TestAWipedSeatBesideTwoDeadOnesNeedsEveryReplicaOrTheWord` showed.

**The fix's own tester** (a model) found two regressions, and a loss that was left.

| Find | Fix |
|---|---|
| With one shard down, no resumed seat became intact, so the other two never followed, and one restart stopped every shard | The seat becomes intact, and stores the shards that it still doubts. It keeps that doubt through restarts, whatever its peers say |
| The longest log answered, but was cut off from its fellows. Rounds stood, and nothing said why | After 5 s the seat names it. No word gives up a replica that runs: its operator mends the link, or stops it |
| A holder that ran, and awaited its own word, was called silent. A second word on the seats then lost its spend | A replica that waits at its start says so, and is treated in the same way |

**A stale *unspent*** showed in 2 of 24 further seeds of theme 69, 21 and 32. The power went just as a round was certified, so no node showed it to the operators. The resumed seats confirmed the round before it, until the sequencer's record brought it back. Such a seat now confirms nothing until it has locked a recorded round: `TestTheOperatorsWordLetsAWipedSeatConfirmNothing`.

**Tests.** `TestResumedSeatsBecomeIntactBesideADeadShardAndGoOnDoubtingIt`, `TestNoWordOnTheSeatsGivesUpAReplicaThatAwaitsItsOwn`, `TestTheWordOnCopiedSeatsGivesUpNoReplicaThatItDoesNotName` and `TestARegistryInDoubtGoesWithoutAReplicaOnlyIfThatIsNamedAndSilent`. The simulation's theme 69 plays the story, and loses a spend on the old rule.

**Cost.** A shard with a dead replica resumes 5 s later beside such seats. A replica that dies after the word holds its shard until the seats get a second, and one that awaits its own until it has that. One optional field in the ballot file, and one new message. That was first a field of the log's tail, which is encoded as an array, so an upgraded seat could not read an older replica's.

**One more way,** found by reading. Seats that still doubt a dead shard count as intact, so a seat that was wiped later ended its own doubt on their word. Once five had none, that shard's longest log was no longer protected. Each seat now tells its peers which shards it doubts, in an optional field, and a wiped one takes that on. `TestSeatsThatAreWipedInTurnTakeOnTheirPeersDoubtOfADeadShard` failed before. A liar can thus keep a wiped seat from a shard that has a silent replica, until that replica or the operator answers.

## The runbook's table was wrong too

The same tester gave the word to most candidates of four shards, as the table offered, and rounds stayed paused. No round is certified until some shard has a leader, which takes most of that shard's replicas. The table now says every replica, as the command's help did. Letting replicas start on the candidates' word was not built: each has its own reading of the archive to answer for.
