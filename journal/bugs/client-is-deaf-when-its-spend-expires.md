# A client is deaf at the moment when its spend expires

**Who found it.** `TestShardsThatLoseEveryDiskUnderLoadComeBackWithEveryProof`, in about one run of ten, by the checker's rule
`unanswered`. The released client has the same code.

**How it showed.** One accepted spend in about ten thousand missed its deadline, was never told so, and ended *certified* a round later.

**Cause.** A gateway tells of an expiry once, to the request that it holds. The client closed that request after "4 s and nine rounds",
paused, and sent the spend again. That limit stands for the deadline, but is in seconds. With shard 0 down the rounds pause, so the deadline
can come at any time, and in the failing run it came in the 220 ms between the two tries. The second try was then logged afresh.
The cause was seen by logging each request's events, in a variant of the test with seven more recoveries:
closed at 12.70 s, sent again at 12.92 s, certified one round after the deadline.

**Fix.** The try that brought the acceptance is never closed by that limit. The request goes on as if it had been, so a proxy
can still hand the spend to another gateway, but its answer is taken. Both SDKs have the change.

**Test.** `TestTheGatewayThatAcceptedASpendIsHeardHoweverLongRoundsPause`, which failed without it, and a new trace for both SDKs.

**Cost.** One more open call or socket for a spend that has waited over 13 s.

**Wrong guesses.** That the retry reached the new replicas just *before* the deadline; that a gateway which had lost touch let the spend go;
that the pause after a refusal was too long; and that the checker asked too much of a lost log. None was so, and the checker is unchanged.

**What remains.** A client that really loses its gateway while the shard is down may still get a new deadline. Only a retry that carries
its first deadline would end that.
