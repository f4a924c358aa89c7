# A follower with an old roster no longer counted

**Found by** the tester (a model) of [the fix that caused it](any-replica-can-speak-as-leader.md), on real processes.

**How it showed.** A follower missed a rotation, and so the roster that replaced a certifier. The newcomer granted the next term. When the
other follower died, the shard stopped for 12 s or more with two of three replicas up.

**Cause.** The follower could not verify the newcomer's grant, and dropped all that its leader sent.

**Fix.** To follow a leader, three of its five grants must verify, [by present keys](retired-key-helps-to-make-up-a-mandate.md). One of them is then an honest certifier's, so liars cannot make a mandate
up. A vote still needs all five, and so does a mark, so no election or commitment has changed.

**Tests.** `TestAFollowerWhoseRosterLacksNewCertifiersStillCounts` fails without it. `TestTwoLiarsCannotMakeAMandate` holds the bound. The tester's script shows no pause.

**Cost.** A lying replica, with two lying certifiers and one honest grant, can be followed in a term that it lost. It could already
[win a term and do the same harm](any-replica-can-speak-as-leader.md#still-open).

## After three replacements

**How it showed.** The same script, with three certifiers replaced, stopped the shard for the whole 30 s watched. Only two grants verified.

**Fix.** Such a follower takes no new roster, but it learns each handover from the seats that it still knows. So the newest committee's keys count as former keys do, towards a mandate whose five grants all verify.

**Test.** `TestAFollowerTakesTheKeysThatItsRosterLacksFromTheRounds` fails without it. The script shows no pause, also with two old certifiers down.

**What remains.** It learns a handover only while three seats that it knows are up. And it votes for no candidate that has a newcomer's grant, as before. It says that it is not ready, until it is given the operator's new key.

That is open: `TestOpenAFollowerWhoseRosterLacksThreeCertifiersStillVotes`. The newest committee's keys could count for a vote too, but during a replacement that committee has a key which the roster has shut out. It was not tried.
