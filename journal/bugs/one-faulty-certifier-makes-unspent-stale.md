# One faulty certifier made an honest gateway's *unspent* stale

**Found by** a tester of the fixes, a model. The second cause was found by reading during the fix, and on real processes by the core's tester, a model.

**How it showed.** A gateway, a follower and three certifiers were cut off. One of the three was also started at the other site from a copy of its
folder, and rounds went on there. For the 8 s that it was asked, the gateway gave a verified *unspent* as of round 2, of a state that was certified in round 6.

**Cause.** `ruleOut` took the word of any three certifiers, as five lock a round and so one of any three has. That one may be the faulty one.

The sequencer's word had a hole too, which needed no liar. Its followers show that no other was elected, but a recovery of shard 0 asks none of them.
So a site that was cut off with its sequencer went on saying *unspent* after the operator had recovered shard 0 elsewhere.

**Fix.** A gateway needs five certifiers. They share three seats with the five that locked a round, and one of the three is honest.
A sequencer rules out a round only while five certifiers have noted a mark that it sent in the last 20 rounds. Three of those are honest and
agree to no recovery, which leaves four. After that it answers as a follower does. No message is new.

Liars cannot get a round certified behind a sitting sequencer: a certifier votes only when the ballot's owner asks, and sends its vote only there.
A mirror asks no certifier, and goes by the dates of certified rounds, so it did not have this bug.

**Tests.** Three cases of `TestARoundThatMayBeCertifiedElsewhereKeepsAGatewayFromSayingUnspent` failed before, and so did
`TestASequencerWhoseShardMayHaveBeenRestartedRulesOutNoRound`. The former, and `TestOnlyAGatewayThatIsInTouchSaysUnspentOrNotCertified`, wanted *unspent*
on three seats' word, which was this bug. They now want a refusal there, and an answer with five. Both testers' scripts get refusals.

**Cost.** With three certifiers down, *unspent* rests on the sequencer alone. It is refused after 20 rounds, where the SDKs took it for 30 s,
and at once if the sequencer is lost too or has taken over an unfinished round. A round that does not exist is then `unavailable`, and not `not_found`.
The brief promises no lookups in a pause. Nothing cheaper is safe: four certifiers and silence look the same whether the other three are
down, or are certifying with two of the four.

**Kept.** The newest round is still given out on three certifiers' word (`LikelyInTouch`), as `refresh` and `archive check` need it in a long pause.
That round is certified, and the answer denies nothing. With five or more down for 20 rounds, it is now refused. `CutOff` is unchanged, as it only steers balancers:
a recovered shard's old site cannot tell its state from a pause, in which `/health` must pass.
