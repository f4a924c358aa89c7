# One replica's false mark or cut stopped its shard

**Found by** models, in two reviews, and left as a limit: see [signed cuts](../signed-cuts.md) and [former keys](../former-keys-and-terms.md).

**How it showed.** A script on real processes had one replica of three tell one lie, and then killed it. The lies were a mark beyond every
log, a cut beyond every log, and a true cut with its spends left out, from followers and leaders, in shard 0 and shard 1. In all eight cases the
shard certified nothing more, and its accepted spends were never proved. With the fix all eight go on, and every accepted spend is certified.

**Cause.** Certifiers see no log, and took one replica's word for its shard's. They did not even check a mark's signature, and
candidates ignore a grant that carries a bad one, so a spoiled signature would have stopped a shard too.

## The fix

**Marks.** A follower signs the acknowledgement that it sends anyway. The leader counts none that does not verify, and passes them on
with the mark. A certifier notes a mark only with one that reaches it. There is no new round trip, and the stored mark is unchanged.

**Cuts.** A true position is not enough, since roots that leave a spend out also stop the shard. Having followers build each round
was rejected on paper: it doubles the wait, and a follower that is loading its tree could not sign, so one dead replica and one restart would
stop a shard that goes on today. Instead an attestation now names the new leaves, by a digest for each log entry. A follower works out the same
digest from its marked log alone, while the seats check the step, and signs it with the cut. A voter wants both to agree.

## Wrong guesses

| Guess | What showed it wrong |
|---|---|
| Ask for a majority's signatures | `TestMajoritiesThatDoNotMeetKeepOneLog`. While a shard grows, nodes differ on its size, and a leader with the old roster got no mark. So one follower is enough, at any size |
| Hash each entry's bytes | `TestABadSpendSpoilsOnlyItself`. Any replica can send a seat an entry, and one with a spend added would have spoiled the honest leader's attestations. Only the spends that are used count now |
| Every logged spend makes a leaf | `TestALoggedSpendThatLostIsNotArchived`. No honest leader logs a loser, but the tree's rule allows it, and the shard stalled until its deadline. If the leader says that some lose, a follower now looks them up in its tree |
| The leader can wait for the cosignature before it offers | The load scenario `far-quiet-shard`, whose followers are further from their leader than the seats are: spends were refused, or took 7.9 s against a target of 7. Counting the followers' distance in the leader's timetable changed nothing. A follower now tells the sequencer too, which joins the two halves |

The simulation's first liar also told lies about its own lies, and never ended.

## Tests

`TestOneReplicaCannotMarkWhatNoOtherHolds`, `TestOneReplicaCannotChooseItsShardsCut`, and the simulation's theme of lying replicas, with three
planted bugs. Tests that play a replica now sign as a follower too (`shardtest`), so the older checks still stand alone.

## Cost

- A follower signs each acknowledgement and its leader verifies it. A certifier verifies two signatures for each new mark, and one more for each cut.
- Each follower parses its log twice, and leaders, followers and seats hash each spend's leaf once more.
- The sequencer gets a message from each follower for each step, and a step counts only with one of them. A leader that has lost every follower can no longer have its last accepted spends certified by itself.
- Four seeds of the simulation took 9.1 s of processor time, and 6.8 s before, though their storms differ. Peak load was not measured.
- The load scenario `weak-certifiers` allows a wait of 5.5 s. Its first five seeds gave 3.6 to 5.7 s with the fix, and 3.9 to 7.4 s without. But the one that misses is now the first, which CI runs.

## What cannot be fixed

In a shard of one replica, the certifiers get from a liar exactly the messages that an honest replica with another log would send. They must
accept those from the honest one, so they accept them from the liar, who then withholds that log. The same holds for two liars of three: they
send what an honest pair sends while the third replica is down, and the shard must go on then.

Two liars of five or seven can do it too. That is a choice, made for growth, and not a necessity.

What one liar can still do is in [the next entry](lying-leader-logs-an-unsigned-spend.md).

**A second reader,** a model, checked the argument about one replica or two liars. It holds, on the premise that certifiers keep no log:
that is why accepted spends are lost with the shard.
